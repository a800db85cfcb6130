package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/api/apitest"
	"github.com/kernwick/kernwick/internal/config"
	"github.com/kernwick/kernwick/internal/fleet"
)

const publishClosureCommand = "publish - --sender s00/closures --priority safety --subject z01 --to site=s00,class=robot --require zone=z01"

// operator runs commands against a fleet in this process.
type operator struct {
	*testing.T
	*apitest.Fleet
}

func startOperator(t *testing.T) operator {
	running := apitest.StartFleet(t)
	t.Setenv(apiVariable, strings.Join(running.URLs, ", "))
	t.Setenv(tokenVariable, running.AdminToken+"\r\n")
	return operator{t, running}
}

// run returns the standard output, after checking the exit code and that the output or the errors have each of expectedTexts.
func (o operator) run(commandLine string, expectedCode int, expectedTexts ...string) string {
	o.Helper()
	var output, errorOutput strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetIn(strings.NewReader("payload"))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	code := executeCommand(o.Context(), root)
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

func (o operator) publish(commandLine string, expectedCode int) (report statusReport) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.run(commandLine+" --json", expectedCode)), &report); err != nil {
		o.Fatal(err)
	}
	return report
}

func TestPublishStatusAndClearanceExitCodes(t *testing.T) {
	o := startOperator(t)
	o.run(publishClosureCommand, 0, "accepted: s00~closures~", "complete: delivered to 2 of 2 required")
	o.run(publishClosureCommand+" --level applied --wait 200ms", exitCodePending, "pending: applied to 0 of 2 required")
	o.run("status "+o.publish(publishClosureCommand, 0).ID+" --level applied --wait 200ms", exitCodePending, "not applied yet")
	o.run(publishClosureCommand+" --min-format 2", exitCodeFailed, "failed", "refused", "version")

	o.StopNode("s00-robot-0001")
	id := o.publish(publishClosureCommand+" --wait 0", exitCodePending).ID
	o.run("status "+id+" --wait 1100ms", exitCodePending, "s00-robot-0001", "Follow it with")
	o.run("clearance "+id+" --zone z01", exitCodePending, "NOT clear", "s00-robot-0001")
	o.run("members immobilize s00-robot-0001 --for 1h --reason parked", 0)
	o.run("clearance "+id+" --zone z01 --wait 30s", 0, "counts as immobilized")
	o.run("members immobilize s00-robot-0001 --withdraw", 0)
	o.run("clearance "+id+" --zone z01", exitCodePending)
	o.run("members move s00-robot-0001 --zone z02,z03", 0)
	o.run("clearance "+id+" --zone z01 --json", 0, `"clear":true`)
	o.run("clearance "+id+" --zone z02 --watch", exitCodeFailed, "subject_mismatch")

	o.run("messages list --outcome pending --peer s00-robot-0001", 0, id)
	o.run("messages expire "+id, 0)
	if missing := o.publish("status "+id, exitCodeFailed).Missing; len(missing) != 1 || missing[0].Reason != "expired" {
		t.Errorf("missing devices are %+v, expected one with the reason expired", missing)
	}
}

func TestOperatorErrorsNameTheCause(t *testing.T) {
	o := startOperator(t)
	o.run("publish - --sender s00/a", exitCodeUsage, `"to"`)
	o.run("publish - --sender s00/a --to site --priority high", exitCodeUsage, `priority "high"`)
	o.run("publish - --sender s00/a --to site --if-latest=", exitCodeUsage, "--if-latest is empty")
	o.run("publish - --sender s00/a --to class=drone", exitCodeError, "class=drone", "kernwick members list")
	o.run("publish absent.json --sender s00/a --to site", exitCodeError, "absent.json")
	o.run("status nonsense", exitCodeError, `"nonsense"`)
	o.run("sites --token nonsense", exitCodeError, "kernwick tokens")
	o.run("sites --api "+apitest.ReserveAddress(t), exitCodeError, "connection refused", apiVariable)
	o.run("sites recover s00", exitCodeUsage, "--accept-data-loss")
	o.run("members nonsense", exitCodeUsage)
	o.run("tokens create door --action read --site= --dir "+o.Directory, exitCodeUsage, "--site is empty")
}

func TestTokenLifecycle(t *testing.T) {
	o := startOperator(t)
	text := strings.TrimSpace(o.run("tokens create door --action publish --site s00 --dir "+o.Directory, 0, "has the ID"))
	o.run("tokens inspect "+text, 0, "door", "publish")
	o.run(publishClosureCommand+" --token "+text, 0)
	o.run("members list --token "+text, exitCodeError, "403")
	o.run("tokens revoke "+text+" --api "+o.URLs[1], 0)
	o.run(publishClosureCommand+" --token "+text+" --api "+o.URLs[1], exitCodeError, "is revoked")
}

func TestADeviceWithItsOwnKeyJoinsAndLeaves(t *testing.T) {
	o := startOperator(t)
	keyPath := filepath.Join(t.TempDir(), "device.key")
	publicKey := o.run("members keygen "+keyPath, 0)
	o.run("members keygen "+keyPath, exitCodeError, "exists")
	enroll := "members enroll forklift --class robot --zone z01 --label team=red --dir " + o.Directory + " --public-key " + publicKey
	o.run(enroll+" --site s01", 0, "append the device's key file")
	o.run(enroll+" --site s00 --output-directory "+t.TempDir(), exitCodeError, "already a member of site s01")

	credentialsPath := filepath.Join(fleet.GetNodeDirectory(o.Directory, "forklift"), config.CredentialsFileName)
	credentials, _ := os.ReadFile(credentialsPath)
	key, _ := os.ReadFile(keyPath)
	if err := os.WriteFile(credentialsPath, append(credentials, key...), 0o600); err != nil {
		t.Fatal(err)
	}
	o.StartNode("forklift")
	o.run("publish - --sender s01/a --to team=red", 0, "1 of 1 targets")
	o.run("members label forklift team- shift=night", 0, "[shift=night]")
	o.run("members list -l shift=night", 0, "forklift")
	o.run("members remove forklift", 0)
	o.run("publish - --sender s01/a --to name=forklift", exitCodeError)
}

func TestAddASite(t *testing.T) {
	o := startOperator(t)
	path := apitest.WriteFleetFile(t, "sites: [{name: s02, zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]")
	o.run("sites add s02 "+path+" --dir "+o.Directory, 0, "added site s02")
	o.StartNode("s02-gateway-0000")
	o.StartNode("s02-robot-0000")
	o.run("publish - --sender s00/a --to site=s02", 0, "2 of 2 targets")
	o.run("publish - --sender s02/a --to class=robot", 0, "5 of 5 targets")
	o.run("sites add-zones s02 z02", 0)
	o.run("sites --json", 0, `"zones":["z01","z02"]`)
}

func (o operator) addGateway(name string) {
	o.Helper()
	o.run("gateways add "+name+" --site s00 --address "+apitest.ReserveAddress(o.T)+" --dir "+o.Directory, 0)
	o.run("gateways replace s00-gateway-0002 "+name, exitCodeError, "is not connected")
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
	o.run("gateways replace s00-gateway-0002 spare", 0)
	o.StopNode("s00-gateway-0001")
	o.run(publishClosureCommand, 0)
	o.run("gateways", 0, "spare")
}

func TestRecoverALedger(t *testing.T) {
	o := startOperator(t)
	o.run(publishClosureCommand, 0)
	o.StopNode("s00-gateway-0001")
	o.StopNode("s00-gateway-0002")
	o.run("sites", 0, "kernwick sites recover")
	o.run("sites recover s00 --accept-data-loss", 0)
	id := o.publish("publish - --sender s00/closures --priority safety --subject z01 --to site=s00,class=robot", 0).ID
	o.run("clearance "+id+" --zone z01", exitCodePending)
	o.run("sites set-voters s00 s00-gateway-0000 s01-gateway-0000 s01-gateway-0001", 0)
}
