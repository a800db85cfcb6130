package main

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/config"
)

func (o operator) waitForConnection(name string, expected client.Connection) {
	o.Helper()
	apitest.WaitUntil(o.T, name+" is "+string(expected), func() bool {
		member, err := o.Client.GetMember(o.Context(), name)
		return err == nil && member.Connection == expected
	})
}

func (o operator) restartWithEmptyData(name string) {
	o.StopNode(name)
	o.requireNoError(os.RemoveAll(filepath.Join(fleet.GetNodeDirectory(o.Directory, name), config.DataDirectoryName)))
	o.StartNode(name)
	o.WaitUntilReady(name)
}

func TestTransferMovesARobotToAnotherSiteAndBack(t *testing.T) {
	const name = "s00-robot-0001"
	o := startOperator(t)
	transfer := "members transfer " + name + " --dir " + o.Directory
	o.runCommand("members label "+name+" vendor=acme", 0)
	o.runCommand("members renew "+name+" --lifetime 100000h --dir "+o.Directory, 0)
	o.waitForConnection(name, client.Connected)
	o.runCommand(transfer+" --site s01", cli.ExitCodeError, "may still be connected")
	o.StopNode(name)
	o.waitForConnection(name, client.Unreachable)
	o.runCommand(transfer+" --site s01 --zone z02", cli.ExitCodeError, `zone "z02" is not declared in site s01`)
	o.runCommand(transfer+" --site s09", cli.ExitCodeError, "names no site")
	o.runCommand("members transfer s00-gateway-0000 --site s01 --off-site --dir "+o.Directory, cli.ExitCodeError, "is a gateway")
	id := o.publishMessage(publishClosureCommand+" --wait 0", exitCodePending).ID
	o.runCommand("clearance "+id+" --zone z01", exitCodePending, name)

	for range 2 {
		o.runCommand(transfer+" --site s01 --zone z01", 0, "from site s00 to site s01")
	}
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0)
	o.restartWithEmptyData(name)
	o.runCommand("publish - --sender s01/maps --to site=s01,vendor=acme,zone=z01", 0, "delivered to 1 of 1")

	o.runCommand(transfer+" --site s00 --zone z02 --off-site", 0, "from site s01 to site s00")
	o.restartWithEmptyData(name)
	o.runCommand("publish - --sender s00/maps --to site=s00,vendor=acme", 0, "delivered to 1 of 1")
	o.checkMemberCount("vendor=acme", 1)
	o.runCommand("audit export --kind remove --member "+name, 0, `"site":"s00"`, `"site":"s01"`)
}

func TestTransferKeepsTheSettingsOfADeviceWithItsOwnKey(t *testing.T) {
	o := startOperator(t)
	publicKey := o.runCommand("members keygen "+filepath.Join(t.TempDir(), "device.key"), 0)
	o.runCommand("members enroll r9 --site s00 --class robot --socket-decoder application/json --mtu 1280 --dir "+o.Directory+" --public-key "+publicKey, 0)
	before, err := config.LoadSettings(fleet.GetConfigPath(o.Directory, "r9"))
	o.requireNoError(err)
	o.runCommand("members transfer r9 --site s01 --dir "+o.Directory, 0, "append transfer.pem")
	after, err := config.LoadSettings(fleet.GetConfigPath(o.Directory, "r9"))
	o.requireNoError(err)
	if !slices.Equal(after.SocketDecoders, []string{"application/json"}) || after.Capabilities.DatagramBytes != before.Capabilities.DatagramBytes {
		t.Errorf("the settings are %+v, expected %+v", after, before)
	}
}

func TestTransferNeedsTheSettingsOfTheDevice(t *testing.T) {
	o, deviceDirectory := startOperator(t), filepath.Join(t.TempDir(), "r9")
	o.runCommand("members enroll r9 --site s00 --class robot --socket-decoder application/json --dir "+o.Directory+" --output-directory "+deviceDirectory, 0)
	transfer, configPath := "members transfer r9 --site s01 --dir "+o.Directory, fleet.GetConfigPath(o.Directory, "r9")
	o.runCommand(transfer, cli.ExitCodeError, "copy the device's node.yaml to "+configPath)
	o.checkMemberCount("site=s00,name=r9", 1)

	text, err := os.ReadFile(filepath.Join(deviceDirectory, config.FileName))
	o.requireNoError(errors.Join(err, os.MkdirAll(filepath.Dir(configPath), 0o700), os.WriteFile(configPath, text, 0o600)))
	o.runCommand(transfer, 0, "append transfer.pem")
	after, err := config.LoadSettings(configPath)
	o.requireNoError(err)
	if !slices.Equal(after.SocketDecoders, []string{"application/json"}) {
		t.Errorf("socket_decoders is %v, expected application/json", after.SocketDecoders)
	}
}

func TestTransferRefusesTheSettingsOfAPredecessor(t *testing.T) {
	o := startOperator(t)
	enroll := "members enroll r9 --site s00 --class robot --dir " + o.Directory
	o.runCommand(enroll+" --public-key "+o.runCommand("members keygen "+filepath.Join(t.TempDir(), "device.key"), 0), 0)
	o.runCommand("members remove r9 --off-site", 0)
	o.runCommand(enroll+" --socket-decoder application/json --output-directory "+filepath.Join(t.TempDir(), "r9"), 0)
	o.runCommand("members transfer r9 --site s01 --dir "+o.Directory, cli.ExitCodeError, "belongs to another node")
}

func TestTransferKeepsTheMachineIDFile(t *testing.T) {
	const name, machineIDPath = "s00-robot-0001", "/sys/class/net/eth0/address"
	o := startOperator(t)
	o.StopNode(name)
	configPath := fleet.GetConfigPath(o.Directory, name)
	text, err := os.ReadFile(configPath)
	o.requireNoError(err)
	o.requireNoError(os.WriteFile(configPath, append(text, "machine_id_file: "+machineIDPath+"\n"...), 0o600))
	o.runCommand("members transfer "+name+" --site s01 --off-site --dir "+o.Directory, 0)
	after, err := config.LoadSettings(configPath)
	o.requireNoError(err)
	if after.MachineIDPath != machineIDPath {
		t.Errorf("machine_id_file is %q, expected %q", after.MachineIDPath, machineIDPath)
	}
}

func TestRetiredRobotBlocksNoZoneAndIsTransferredOnlyByItsQualifiedName(t *testing.T) {
	const name = "s00-robot-0001"
	o := startOperator(t)
	o.StopNode(name)
	id := o.publishMessage(publishClosureCommand+" --wait 0", exitCodePending).ID
	o.runCommand("members remove "+name+" --off-site", 0)
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0)
	o.runCommand("members transfer "+name+" --site s01 --dir "+o.Directory, cli.ExitCodeError, "write it as s00/"+name)
	o.runCommand("members transfer s00/"+name+" --site s01 --dir "+o.Directory, 0)
	o.runCommand("members list -l site=s01", 0, "parked")
	o.runCommand("members move s01/"+name+" --zone z01", 0)
	o.restartWithEmptyData(name)
}

func TestTransferChangesNothingIfTheDestinationIsUnsuitable(t *testing.T) {
	const name = "s00-scanner-0000"
	o := startOperator(t)
	transfer := "members transfer " + name + " --site s01 --off-site --dir " + o.Directory + " --api " + o.URLs[0]
	o.runCommand("sites settings s00 --class scanner --robot --api "+o.URLs[0], 0)
	o.runCommand(transfer, cli.ExitCodeError, "lacks class scanner in robot_classes")
	o.runCommand("sites settings s01 --class scanner --robot --api "+o.URLs[0], 0)
	o.runCommand("sites settings s01 --class scanner --zone-state --api "+o.URLs[0], 0)
	o.runCommand(transfer, cli.ExitCodeError, "declares more for class scanner")
	o.runCommand("sites settings s00 --class scanner --zone-state --max-staleness 2s --braking-time 2s --api "+o.URLs[0], 0)
	o.runCommand("sites settings s01 --class scanner --max-staleness 2s --braking-time 1s --api "+o.URLs[0], 0)
	o.runCommand(transfer, cli.ExitCodeError, "declares more for class scanner")
	o.runCommand("sites settings s01 --class scanner --max-staleness 2s --braking-time 2s --api "+o.URLs[0], 0)
	o.StopNode("s01-gateway-0000")
	o.StopNode("s01-gateway-0001")
	o.runCommand(transfer+" --timeout 2s", cli.ExitCodeError)
	o.checkMemberCount("site=s00,name="+name, 1)
}

func TestTransferWorksThroughAGatewayOfTheLastRelease(t *testing.T) {
	o := startOperator(t)
	gatewayURL, err := url.Parse(o.URLs[0])
	o.requireNoError(err)
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	released := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte("unless_removed")) {
			proxy.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(writer, `{"status": 400, "detail": "body is not valid: unknown field \"unless_removed\""}`)
	}))
	defer released.Close()
	o.runCommand("members transfer s00-robot-0001 --site s01 --zone z01 --off-site --dir "+o.Directory+" --api "+released.URL, 0, "transferred")
}
