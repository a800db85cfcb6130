package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/buildinfo"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

func TestResendReachesOnlyTheDevicesThatMissedAPatch(t *testing.T) {
	const publishPatch = "publish - --sender s00/maps --to class=robot --priority bulk --subject map --content-type text/plain"
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	o.StopNode("s00-robot-0002")
	o.StopNode("s01-robot-0000")
	id := o.publishMessage(publishPatch+" --threshold 1", 0).ID
	o.waitForConnection("s00-robot-0001", client.Unreachable)
	o.runCommand("messages list --peer s00-robot-0001", 0, "complete", "pending (unreachable)")
	o.runCommand(publishPatch+" --resend-of "+id, cli.ExitCodeError, "pending targets still get the message itself")
	o.runCommand("messages expire "+id, 0)
	o.runCommand("members remove s00-robot-0002 --off-site", 0)
	o.runCommand("messages list --peer s01-robot-0000", 0, "refused (expired)")
	o.runCommand("messages resend "+id+" "+os.DevNull, cli.ExitCodeError, "the payload has 0 bytes")
	o.runCommand(strings.Replace(publishPatch, "class=robot", "zone=z01", 1)+" --resend-of "+id, cli.ExitCodeError, "uses zone")

	o.StartNode("s00-robot-0001")
	o.StartNode("s01-robot-0000")
	resent := o.publishMessage("messages resend "+id+" - --resend-to undelivered --threshold all", 0)
	if resent.Targets != (client.Counts{Total: 2, Delivered: 2}) || resent.Priority != "bulk" || resent.Subject != "map" || resent.ContentType != "text/plain" {
		t.Errorf("the copy is %+v, expected the original's parameters and 2 of 2 deliveries", resent.Status)
	}
	o.runCommand("audit export --kind receipt --member s01-robot-0000 --message "+id, 0, `"state":"refused"`)
	o.runCommand("audit export --kind publish --message "+resent.ID, 0, `"detail":"`+id)
	o.runCommand("messages resend "+id+" - --resend-to undelivered --threshold all", 0, "already accepted: "+resent.ID)
	o.runCommand("messages list --peer s01-robot-0000 --limit 1", 0, resent.ID, "delivered")
	o.runCommand("messages list --peer s00-robot-0000 --limit 1", 0, id, "delivered")
}

func TestResendNeverFollowsANewerVersionOrReplacesAClosure(t *testing.T) {
	const publishPatch = "publish - --sender s00/maps --to site=s00,class!=gateway --subject map"
	o := startOperator(t)
	// Only the scanner speaks the wire format that attributes need.
	id := o.publishMessage(publishPatch+" --attribute version=2", exitCodeFailed).ID
	apitest.WaitUntil(t, "no target is pending", func() bool { return o.publishMessage("status "+id, exitCodeFailed).Targets.Pending == 0 })
	o.runCommand(publishPatch+" --resend-of "+id, 0, "delivered to 3 of 3")
	o.runCommand(strings.Replace(publishPatch, "-", os.DevNull, 1), 0)
	o.runCommand("messages resend "+id+" -", cli.ExitCodeError, "(412 Precondition Failed)", `later messages on subject "map"`)

	id = o.publishMessage(publishClosureCommand+" --min-format 2", exitCodeFailed).ID
	o.runCommand("messages resend "+id+" -", cli.ExitCodeError, "publish it to all again")
	otherToken := o.runCommand("tokens create maps --action publish --sender s00/maps --dir "+o.Directory, 0)
	o.runCommand(publishPatch+" --resend-of "+id+" --token "+otherToken, cli.ExitCodeError, "(403 Forbidden)")
}

func (o operator) fetchMetrics(url string) string {
	request, err := http.NewRequestWithContext(o.Context(), http.MethodGet, url+"/metrics", nil)
	o.requireNoError(err)
	response, err := http.DefaultClient.Do(request)
	o.requireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	o.requireNoError(err)
	return string(body)
}

func TestMembersGatewaysAndMetricsShowSoftwareVersions(t *testing.T) {
	o, version := startOperator(t), buildinfo.GetVersion()
	o.runCommand("members enroll r9 --site s00 --class scanner --dir "+o.Directory, 0)
	o.runCommand("members list -l class=robot", 0, "VERSION", version)
	o.runCommand("gateways", 0, "VERSION", version)
	if member, err := o.Client.GetMember(t.Context(), "r9"); err != nil || member.Version != "" {
		t.Errorf("a member that never started is %+v with error %v, expected no version", member, err)
	}
	metrics := o.fetchMetrics(o.URLs[0])
	for _, line := range []string{`kernwick_build_info{version="` + version + `"} 1`, `kernwick_members_by_version{version="` + version + `"} 7`} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestAuditOfOneMemberHasItsOutage(t *testing.T) {
	const name = "s00-robot-0002"
	o := startOperator(t)
	waitForEvent := func(text string) {
		apitest.WaitUntil(t, "the audit log has "+text, func() bool {
			for event, err := range o.Client.ExportAudit(t.Context(), client.AuditFilter{Member: name}) {
				if err == nil && event.Kind+" "+event.State == text {
					return true
				}
			}
			return false
		})
	}
	o.runCommand("publish - --sender s01/alarms --priority safety --to class=robot", 0)
	o.runCommand("members move s00-robot-0000 --zone z03", 0)
	o.StopNode(name)
	waitForEvent("connection unreachable")
	o.StartNode(name)
	waitForEvent("connection connected")
	var events []string
	for line := range strings.Lines(o.runCommand("audit export --member s00/"+name, 0)) {
		var event client.AuditEvent
		o.requireNoError(json.Unmarshal([]byte(line), &event))
		if !slices.Equal(event.Members, []string{name}) {
			t.Errorf("event is %+v, expected only the member %s", event, name)
		}
		events = append(events, event.Site+" "+event.Kind)
	}
	slices.Sort(events)
	if expected := []string{"s00 connection", "s00 connection", "s00 lease", "s00 position", "s00 register", "s00 register", "s01 receipt"}; !slices.Equal(events, expected) {
		t.Errorf("the events are %q, expected %q", events, expected)
	}
	o.runCommand("audit export --member s01/"+name, cli.ExitCodeError, "is not a current or removed member")
}

func TestSitesNamesAStaleAddressWhileTheQuorumHolds(t *testing.T) {
	const name = "s00-gateway-0002"
	o := startOperator(t)
	if output := o.runCommand("sites", 0); strings.Contains(output, "sends from") {
		t.Errorf("a healthy fleet has a stale address:\n%s", output)
	}
	path, oldAddress, newAddress := fleet.GetConfigPath(o.Directory, name), o.loadNode(name).Listen.String(), testlock.ReserveAddress(t)
	text, err := os.ReadFile(path)
	o.requireNoError(err)
	o.StopNode(name)
	o.requireNoError(os.WriteFile(path, []byte(strings.Replace(string(text), oldAddress, newAddress, 1)), 0o600))
	o.StartNode(name)
	o.WaitUntilReady(name)
	apitest.WaitUntil(t, "the metrics have the mismatch", func() bool { return strings.Contains(o.fetchMetrics(o.URLs[0]), "kernwick_address_mismatches 1\n") })
	o.runCommand("sites --api "+o.URLs[0], 0, name+" sends from "+newAddress+", but other nodes dial "+oldAddress)
}

func TestSitesNamesTheVoterThatAColdStartLacks(t *testing.T) {
	o := startOperator(t)
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	for _, name := range gateways {
		o.StopNode(name)
	}
	o.StartNode(gateways[0])
	o.StartNode(gateways[1])
	apitest.WaitUntil(t, "sites names the missing voter", func() bool {
		output := o.runCommand("sites", 0, "no quorum", gateways[2]+" is unreachable")
		return strings.Contains(output, gateways[0]+" is reachable") && strings.Contains(output, gateways[1]+" is reachable")
	})
}

func TestWatchOfAnExpiringClosureReportsNoSilence(t *testing.T) {
	o := startOperator(t)
	id := o.publishMessage(publishClosureCommand+" --retention 6s", 0).ID
	lines := strings.Split(strings.TrimSpace(o.runCommand("clearance "+id+" --zone z01 --watch --json", exitCodeFailed, "expired")), "\n")
	if previous := lines[max(len(lines)-2, 0)]; strings.Contains(previous, client.CauseSilence) {
		t.Errorf("the state before the expiry is %s, expected no silence", previous)
	}
}
