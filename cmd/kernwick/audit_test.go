package main

import (
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
)

func (o operator) explainDecision(arguments string) (result auditreport.MessageExplanation) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.runCommand("audit explain --json "+arguments, 0)), &result); err != nil {
		o.Fatal(err)
	}
	return result
}

func (o operator) waitForAllPeers(id string) {
	o.Helper()
	for _, err := range o.Client.WatchPeers(o.Context(), id, client.WatchOptions{}) {
		o.requireNoError(err)
	}
}

func TestAuditExplainsAClearanceAfterTheLeaderIsLost(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	id := o.publishMessage(publishClosureCommand+" --threshold 1", 0).ID
	o.runCommand("clearance "+id+" --zone z01", exitCodePending)
	o.runCommand("members immobilize s00-robot-0001 --for 1h --reason =1+1", 0)
	o.runCommand("clearance "+id+" --zone z01", 0)
	o.StartNode("s00-robot-0001")
	o.runCommand("status "+id+" --wait 0", 0)
	o.waitForAllPeers(id)
	site, err := o.Client.GetSite(o.Context(), "s00")
	if err != nil {
		t.Fatal(err)
	}
	o.StopNode(site.Leader)

	o.runCommand("audit explain "+id, 0, "published by admin", "z01 was clear for admin", "declared immobilized by admin")
	result := o.explainDecision(id)
	if len(result.Decisions) < 2 || len(result.Robots) != 2 {
		t.Fatalf("explanation is %+v, expected at least 2 decisions and 2 robots", result)
	}
	if confirmed, immobilized := result.Robots[0], result.Robots[1]; confirmed.ConfirmedAt.IsZero() || confirmed.Status != "confirmed" ||
		!immobilized.ConfirmedAt.IsZero() || immobilized.ConfirmedLaterAt.IsZero() {
		t.Errorf("robots are %+v", result.Robots)
	}
	if earlier := o.explainDecision(id + " --at " + auditreport.FormatTime(result.Decisions[0].Time)); earlier.Robots[1].Status != "blocked: pending" {
		t.Errorf("robots at the first decision are %+v", earlier.Robots)
	}
	o.runCommand("audit explain "+id+"0", cli.ExitCodeError, "no message")

	// A gateway of another site has no replica of this ledger.
	rows, err := csv.NewReader(strings.NewReader(o.runCommand("audit export --format csv --since 1h --api "+o.URLs[3], 0))).ReadAll()
	if err != nil || !slices.ContainsFunc(rows, func(row []string) bool { return row[3] == "immobilize" && row[11] == "'=1+1" }) {
		t.Errorf("CSV lacks the escaped reason: %v", err)
	}
	if output := o.runCommand("audit export --until 1h", 0); output != "" {
		t.Errorf("export before the first event is %q", output)
	}
}

func TestAuditExplainCreditsNoReceiptToTheSuccessorOfAName(t *testing.T) {
	const name = "s00-robot-0001"
	o := startOperator(t)
	id := o.publishMessage(publishClosureCommand, 0).ID
	unchanged, err := config.Load(fleet.GetConfigPath(o.Directory, "s00-robot-0000"))
	o.requireNoError(err)
	o.runCommand("members enroll s00-robot-0000 --site s00 --class robot --zone z01 --dir "+o.Directory+
		" --output-directory "+filepath.Join(t.TempDir(), "repeated")+" --public-key "+base64.StdEncoding.EncodeToString(unchanged.Credentials.Certificate.PublicKey[:]), 0)
	o.StopNode(name)
	o.runCommand("members remove "+name+" --off-site", 0)
	o.runCommand("members enroll "+name+" --site s00 --class robot --zone z01 --dir "+o.Directory+" --output-directory "+filepath.Join(t.TempDir(), name), 0)
	o.runCommand("members immobilize "+name+" --for 1h --reason crated", 0)
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0)
	robots := o.explainDecision(id).Robots
	if len(robots) != 2 || robots[0].ConfirmedAt.IsZero() || robots[1].Name != name || !robots[1].ConfirmedAt.IsZero() {
		t.Errorf("robots are %+v, expected a receipt of the first and none of %s", robots, name)
	}
}

// transferConfirmedRobot returns the ID of a closure of s00 that name has confirmed in s01. The zone is clear after its transfer.
func (o operator) transferConfirmedRobot(name string) string {
	o.Helper()
	id := o.publishMessage("publish - --sender s00/closures --priority safety --subject z01 --to class=robot --require site=s00", 0).ID
	o.waitForAllPeers(id)
	o.runCommand("audit export --kind receipt --site s00 --member "+name, 0, id)
	o.StopNode(name)
	o.runCommand("members transfer "+name+" --site s00 --zone z01 --off-site --dir "+o.Directory, 0)
	o.runCommand("members immobilize s00/"+name+" --for 1h --reason crated", 0)
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0)
	return id
}

func TestAuditExplainCreditsNoReceiptFromTheFormerSiteOfARobot(t *testing.T) {
	const name = "s01-robot-0000"
	o := startOperator(t)
	robots := o.explainDecision(o.transferConfirmedRobot(name)).Robots
	if len(robots) != 3 || robots[0].ConfirmedAt.IsZero() || robots[2].Name != name || !robots[2].ConfirmedAt.IsZero() {
		t.Errorf("robots are %+v, expected a receipt of the first and none of %s", robots, name)
	}
}

func TestAuditExplainWithASenderTokenCreditsNoReceiptOfAPredecessor(t *testing.T) {
	const name = "s01-robot-0000"
	o := startOperator(t)
	claims := token.Claims{Actions: []token.Action{token.Read}, Senders: []message.Sender{"s00/closures"}}
	robots := o.explainDecision(o.transferConfirmedRobot(name) + " --token " + token.Issue(o.Authority.Key, claims)).Robots
	if len(robots) != 3 || robots[2].Name != name {
		t.Fatalf("robots are %+v, expected %s as the third", robots, name)
	}
	if robots[0].ConfirmedAt.IsZero() || !robots[2].ConfirmedAt.IsZero() {
		t.Errorf("robots are %+v, expected a receipt of the first and none of %s", robots, name)
	}
}

func TestAuditExportWithoutAQuorumReportsAGap(t *testing.T) {
	o := startOperator(t)
	id := o.publishMessage(publishClosureCommand, 0).ID
	o.runCommand("audit explain "+id, 0, "No clearance decision")
	o.StopNode("s00-gateway-0001")
	o.StopNode("s00-gateway-0002")
	time.Sleep(time.Second) // The remaining voter may still be the leader.
	o.runCommand("audit export --site s00 --kind publish --api "+o.URLs[0], exitCodePending, id, `"kind":"gap"`, "no quorum", "no answer from s00-gateway-0001")
}

func TestAuditExportChecksScopesAndParameters(t *testing.T) {
	o := startOperator(t)
	id := o.publishMessage(publishClosureCommand, 0).ID
	formatFlag := func(claims token.Claims) string { return " --token " + token.Issue(o.Authority.Key, claims) }
	read := []token.Action{token.Read}
	o.runCommand("audit export"+formatFlag(token.Claims{Actions: []token.Action{token.Publish}}), cli.ExitCodeError, "[read]")
	otherSite := formatFlag(token.Claims{Actions: read, Sites: []string{"s01"}})
	for line := range strings.Lines(o.runCommand("audit export"+otherSite, 0, `"site":"s01"`)) {
		var event client.AuditEvent
		if err := json.Unmarshal([]byte(line), &event); err != nil {
			t.Fatal(err)
		}
		// The position encodes a time with digits and letters, and can contain "s00".
		if event.Site != "s01" || strings.Contains(strings.Replace(line, `"position":"`+event.Position+`"`, "", 1), "s00") {
			t.Errorf("a token of s01 exported %s, expected only events of s01 that do not name s00", line)
		}
	}
	o.runCommand("audit explain "+id+otherSite, cli.ExitCodeError, "outside the sites")
	oneSender := formatFlag(token.Claims{Actions: read, Senders: []message.Sender{"s00/closures"}})
	o.runCommand("audit export"+oneSender, cli.ExitCodeError, "limited to the senders")
	o.runCommand("audit explain "+id+oneSender, 0)
	o.runCommand("audit export --kind door", cli.ExitCodeUsage, `kind "door"`)
	o.runCommand("audit export --since yesterday", cli.ExitCodeUsage, "yesterday")
	o.runCommand("audit export --since 1h --until 2h", cli.ExitCodeUsage, "before since")
	o.runCommand("audit export --format xml", cli.ExitCodeUsage, `"xml"`)
}
