package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/config"
)

const publishClosureCommand = "publish - --sender s00/closures --priority safety --subject z01 --to site=s00,class=robot --require zone=z01"

// operator runs commands against a fleet in this process.
type operator struct {
	*testing.T
	*apitest.Fleet
}

func startOperator(t *testing.T) operator { return connectOperator(t, apitest.StartFleet(t)) }

func connectOperator(t *testing.T, testFleet *apitest.Fleet) operator {
	t.Setenv(apiVariable, strings.Join(testFleet.URLs, ", "))
	t.Setenv(tokenVariable, testFleet.AdminToken+"\r\n")
	return operator{t, testFleet}
}

// runCommand returns the standard output, after checking the exit code and that the output or the errors have each of expectedTexts.
func (o operator) runCommand(commandLine string, expectedCode int, expectedTexts ...string) string {
	o.Helper()
	var output, errorOutput strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetIn(strings.NewReader("payload"))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	code := cli.ExecuteCommand(o.Context(), root)
	printed := output.String() + errorOutput.String()
	if code != expectedCode {
		o.Fatalf("kernwick %s: exit code is %d, expected %d:\n%s", commandLine, code, expectedCode, printed)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(printed, text) {
			o.Errorf("kernwick %s: output lacks %q:\n%s", commandLine, text, printed)
		}
	}
	o.Logf("$ kernwick %s\n%s", commandLine, printed)
	return output.String()
}

func (o operator) publishMessage(commandLine string, expectedCode int) (report statusReport) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.runCommand(commandLine+" --json", expectedCode)), &report); err != nil {
		o.Fatal(err)
	}
	return report
}

func TestPublishStatusAndClearanceExitCodes(t *testing.T) {
	o := startOperator(t)
	o.runCommand(publishClosureCommand, 0, "accepted: s00~closures~", "complete: delivered to 2 of 2 required")
	o.runCommand(publishClosureCommand+" --level applied --wait 200ms", exitCodePending, "pending: applied to 0 of 2 required")
	o.runCommand("status "+o.publishMessage(publishClosureCommand, 0).ID+" --level applied --wait 200ms", exitCodePending, "not applied yet")
	o.runCommand(publishClosureCommand+" --min-format 2", exitCodeFailed, "failed", "refused", "version")

	o.StopNode("s00-robot-0001")
	id := o.publishMessage(publishClosureCommand+" --wait 0", exitCodePending).ID
	o.runCommand("status "+id+" --wait 1100ms", exitCodePending, "s00-robot-0001", "Follow it with")
	o.runCommand("clearance "+id+" --zone z01", exitCodePending, "NOT clear", "s00-robot-0001")
	o.runCommand("members immobilize s00-robot-0001 --for 1h --reason parked", 0)
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0, "counts as immobilized")
	o.runCommand("members immobilize s00-robot-0001 --withdraw", 0)
	o.runCommand("clearance "+id+" --zone z01", exitCodePending)
	o.runCommand("members park s00-robot-0001", cli.ExitCodeUsage, "reason")
	o.runCommand("members park s00-robot-0001 --reason weekend", 0, "is parked by", "weekend")
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0, "s00-robot-0001 has not confirmed, and is parked")
	o.runCommand("members list -l name=s00-robot-0001", 0, "parked")
	o.runCommand("audit export --member s00-robot-0001", 0, `"kind":"park"`, `"parked":[{"name":"s00-robot-0001","reason":"weekend"`)
	o.runCommand("members unpark ..", cli.ExitCodeUsage, `the name ".." after /v1/members/ is invalid`)
	o.runCommand("members unpark s00-robot-0001", 0, "is not parked")
	o.runCommand("clearance "+id+" --zone z01", exitCodePending)
	o.runCommand("members move s00-robot-0001 --zone z02,z03", 0)
	o.runCommand("clearance "+id+" --zone z01 --json", 0, `"clear":true`)
	o.runCommand("clearance "+id+" --zone z02 --watch", exitCodeFailed, "subject_mismatch")

	o.runCommand("messages list --outcome pending --peer s00-robot-0001", 0, id)
	o.runCommand("messages expire "+id, 0)
	if missing := o.publishMessage("status "+id, exitCodeFailed).Missing; len(missing) != 1 || missing[0].Reason != "expired" {
		t.Errorf("missing devices are %+v, expected one with the reason expired", missing)
	}
}

func TestOperatorErrorsNameTheCause(t *testing.T) {
	o := startOperator(t)
	o.runCommand("publish - --sender s00/a", cli.ExitCodeUsage, `"to"`)
	o.runCommand("publish - --sender s00/a --to site --priority high", cli.ExitCodeUsage, `priority "high"`)
	o.runCommand("publish - --sender s00/a --to site --if-latest=", cli.ExitCodeUsage, "--if-latest is empty")
	o.runCommand("publish - --sender s00/a --to site=s00,class=drone", cli.ExitCodeError, "class=drone", "kernwick members list")
	o.runCommand("publish absent.json --sender s00/a --to site", cli.ExitCodeError, "absent.json")
	o.runCommand("status nonsense", cli.ExitCodeError, `"nonsense"`)
	o.runCommand("sites --token nonsense", cli.ExitCodeError, "kernwick tokens")
	o.runCommand("sites --api "+testlock.ReserveAddress(t), cli.ExitCodeError, "connection refused", apiVariable)
	o.runCommand("sites recover s00", cli.ExitCodeUsage, "--accept-data-loss")
	o.runCommand("members nonsense", cli.ExitCodeUsage)
	o.runCommand("tokens create door --action read --site= --dir "+o.Directory, cli.ExitCodeUsage, "--site is empty")
}

func TestTokenLifecycle(t *testing.T) {
	o := startOperator(t)
	text := strings.TrimSpace(o.runCommand("tokens create door --action publish --site s00 --dir "+o.Directory, 0, "has the ID"))
	o.runCommand("tokens inspect "+text, 0, "door", "publish")
	o.runCommand(publishClosureCommand+" --token "+text, 0)
	o.runCommand("members list --token "+text, cli.ExitCodeError, "(403 Forbidden)")
	o.runCommand("tokens revoke "+text+" --api "+o.URLs[1], 0)
	o.runCommand(publishClosureCommand+" --token "+text+" --api "+o.URLs[1], cli.ExitCodeError, "is revoked")
}

func TestADeviceWithItsOwnKeyJoinsAndLeaves(t *testing.T) {
	o := startOperator(t)
	keyPath := filepath.Join(t.TempDir(), "device.key")
	publicKey := o.runCommand("members keygen "+keyPath, 0)
	o.runCommand("members keygen "+keyPath, cli.ExitCodeError, "exists")
	enroll := "members enroll forklift --class robot --zone z01 --label team=red --dir " + o.Directory + " --public-key " + publicKey
	o.runCommand(enroll+" --site s01", 0, "append the device's key file")
	o.runCommand(enroll+" --site s00 --output-directory "+t.TempDir(), cli.ExitCodeError, "already a member of site s01")

	credentialsPath := filepath.Join(fleet.GetNodeDirectory(o.Directory, "forklift"), config.CredentialsFileName)
	credentials, _ := os.ReadFile(credentialsPath)
	key, _ := os.ReadFile(keyPath)
	if err := os.WriteFile(credentialsPath, append(credentials, key...), 0o600); err != nil {
		t.Fatal(err)
	}
	o.StartNode("forklift")
	o.runCommand("publish - --sender s01/a --to team=red", 0, "1 of 1 targets")
	o.runCommand("members label forklift team- shift=night", 0, "[shift=night]")
	o.runCommand("members list -l shift=night", 0, "forklift")
	o.runCommand("members remove forklift", 0)
	o.runCommand("publish - --sender s01/a --to site=s01,name=forklift", cli.ExitCodeError)
}

func TestAddASite(t *testing.T) {
	o := startOperator(t)
	path := apitest.WriteFleetFile(t, "sites: [{name: s02, zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]")
	o.runCommand("sites add s02 "+path+" --dir "+o.Directory, 0, "added site s02")
	o.runCommand("sites start s02 --wait 300ms --dir "+o.Directory, cli.ExitCodeError, "s02")
	o.startAddedSite("s02", "s02-gateway-0000", "s02-robot-0000")
	o.runCommand("sites start s02 --dir "+o.Directory, cli.ExitCodeError, "sites recover")
	o.runCommand("publish - --sender s00/a --to site=s02", 0, "2 of 2 targets")
	o.runCommand("publish - --sender s02/a --to class=robot", 0, "5 of 5 targets")
	o.runCommand("sites add-zones s02 z02", 0)
	o.runCommand("sites --json", 0, `"zones":["z01","z02"]`)
}

func (o operator) addGateway(name string) {
	o.Helper()
	o.runCommand("gateways add "+name+" --site s00 --address "+testlock.ReserveAddress(o.T)+" --dir "+o.Directory, 0)
	o.runCommand("gateways replace s00-gateway-0002 "+name, cli.ExitCodeError, "is not connected")
	o.StartNode(name)
	apitest.WaitUntil(o.T, name+" is connected", func() bool {
		member, err := o.Client.GetMember(o.Context(), name)
		return err == nil && member.Connection == client.Connected
	})
}

func TestReplaceAGateway(t *testing.T) {
	o := startOperator(t)
	o.addGateway("spare")
	o.StopNode("s00-gateway-0002")
	o.runCommand("gateways replace s00-gateway-0002 spare", 0)
	o.StopNode("s00-gateway-0001")
	o.runCommand(publishClosureCommand, 0)
	o.runCommand("gateways", 0, "spare")
}

func TestRecoverALedger(t *testing.T) {
	o := startOperator(t)
	o.runCommand(publishClosureCommand, 0)
	o.StopNode("s00-gateway-0001")
	o.StopNode("s00-gateway-0002")
	o.runCommand("sites", 0, "kernwick sites recover")
	o.runCommand("sites recover s00", cli.ExitCodeUsage, "would begin history 2", "s00-gateway-0001, s00-gateway-0002", "--accept-data-loss")
	o.runCommand("sites recover s00 --accept-data-loss --source s00-gateway-0001", cli.ExitCodeError, "s00-gateway-0000 has history 1")
	// The directory knows of a history that no gateway does.
	o.requireNoError(os.WriteFile(filepath.Join(o.Directory, fleet.HistoriesDirectoryName, "s00", "7"), nil, 0o644))
	o.runCommand("sites recover s00 --accept-data-loss --dir "+o.Directory, 0, "began history 8", "kernwick sites resume s00")
	o.runCommand("sites recover s00 --accept-data-loss", cli.ExitCodeError, "has a quorum")
	id := o.publishMessage("publish - --sender s00/closures --priority safety --subject z01 --to site=s00,class=robot", 0).ID
	o.runCommand("clearance "+id+" --zone z01", exitCodePending)
	o.runCommand("sites set-voters s00 s00-gateway-0000 s01-gateway-0000 s01-gateway-0001", 0)
}

func TestGatewayCommandsRefuseSwappedArgumentsAndAUsedAddress(t *testing.T) {
	o := startOperator(t)
	o.addGateway("spare")
	o.runCommand("gateways replace spare s00-gateway-0002", cli.ExitCodeError, "swap the arguments")
	spare, err := o.Client.GetMember(o.Context(), "spare")
	o.requireNoError(err)
	o.runCommand("gateways add second --site s00 --address "+spare.Address+" --dir "+o.Directory, cli.ExitCodeError, "is that of spare")
}

func TestAuditCommandsTakeAGroupOfKindsAndNameTheZoneOfAClosure(t *testing.T) {
	o := startOperator(t)
	o.runCommand("audit export --kind member", 0, `"kind":"register"`)
	o.runCommand("audit explain 00000000000000ab", cli.ExitCodeUsage, "SITE/ZONE")
}
