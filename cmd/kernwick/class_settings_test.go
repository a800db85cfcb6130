package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/node/config"
)

const fleetWithClassSettings = `
classes:
  robot: {rate: 256Kbit, buffer: 32KiB, mtu: 1280, socket_decoders: [application/json]}
  gateway: {rate: 100Mbit, mtu: 1400}
  scanner: {content_types: [text/plain]}
sites: [{name: s00, zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]`

func (o operator) loadNode(name string) *config.Node {
	o.Helper()
	node, err := config.Load(fleet.GetConfigPath(o.Directory, name))
	fleettest.RequireSuccess(o.T, err)
	return node
}

func (o operator) checkSameSettings(expectedName, actualName string) {
	o.Helper()
	expected, actual := o.loadNode(expectedName), o.loadNode(actualName)
	if difference := cmp.Diff(expected.Capabilities, actual.Capabilities) + cmp.Diff(expected.SocketDecoders, actual.SocketDecoders); difference != "" {
		o.Errorf("settings (-%s +%s):\n%s", expectedName, actualName, difference)
	}
}

func (o operator) addSite(name, header string) {
	o.Helper()
	path := apitest.WriteFleetFile(o.T, header+"\nsites: [{name: "+name+", zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]")
	o.runCommand("sites add "+name+" "+path+" --dir "+o.Directory, 0)
}

func (o operator) checkLaterMembersGetClassSettings() {
	o.Helper()
	o.runCommand("members enroll r9 --site s00 --class robot --zone z01 --dir "+o.Directory, 0)
	o.runCommand("gateways add spare --site s00 --address "+testlock.ReserveAddress(o.T)+" --dir "+o.Directory, 0)
	o.addSite("s01", "")
	o.checkSameSettings("s00-robot-0000", "r9")
	o.checkSameSettings("s00-robot-0000", "s01-robot-0000")
	o.checkSameSettings("s00-gateway-0000", "spare")
	o.checkSameSettings("s00-gateway-0000", "s01-gateway-0000")
}

func TestLaterMembersGetClassSettings(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, fleetWithClassSettings))
	o.checkLaterMembersGetClassSettings()

	o.addSite("s02", "classes: {robot: {rate: 1Mbit}}")
	o.StartNode("spare")
	o.StartNode("s02-gateway-0000")
	o.StartNode("s01-gateway-0000")
	o.runCommand("sites start --dir "+o.Directory, 0, "started the ledgers of s01, s02")
	o.runCommand("members enroll r10 --site s02 --class Robot --zone z01 --dir "+o.Directory, 0)
	o.runCommand("members enroll r11 --site s00 --class robot --zone z01 --rate 1Mbit --dir "+o.Directory, 0)
	o.checkSameSettings("s02-robot-0000", "r10")
	o.checkSameSettings("s02-robot-0000", "r11")
	if node := o.loadNode("r10"); node.Capabilities.BytesPerSecond != 125_000 || !slices.Equal(node.SocketDecoders, []string{"application/json"}) {
		t.Errorf("r10 has %+v and the decoders %v, expected the rate of its site and the decoder of the fleet", node.Capabilities, node.SocketDecoders)
	}
}

func TestFleetDirectoryWithoutClassesFileNeverYieldsDefaults(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, fleetWithClassSettings))
	classesPath := filepath.Join(o.Directory, "classes.yaml")
	fleettest.RequireSuccess(t, os.RemoveAll(classesPath))
	o.runCommand("members enroll r8 --site s00 --class robot --zone z01 --rate 10Mbit --dir "+o.Directory, 0)
	o.checkLaterMembersGetClassSettings()

	for _, name := range []string{"monitor-0", "monitor-1"} {
		o.runCommand("members enroll "+name+" --site s00 --class monitor --not-robot --formats 1 --rate 1Mbit --buffer 64KiB --dir "+o.Directory, 0, "only the flags")
	}
	enrollScanner := "members enroll handheld --site s00 --class scanner --dir " + o.Directory
	o.runCommand(enrollScanner, cli.ExitCodeError, `class "scanner" are unknown`, classesPath)
	fleettest.RequireSuccess(t, os.Rename(apitest.WriteFleetFile(t, fleetWithClassSettings), classesPath))
	o.runCommand(enrollScanner, 0)
	if actual := o.loadNode("handheld").Capabilities.ContentTypes; !slices.Equal(actual, []string{"text/plain"}) {
		t.Errorf("content types are %v, expected those of the fleet file", actual)
	}
}

func TestInitNeedsAnExplicitChoiceForASingleVoter(t *testing.T) {
	path, directory := apitest.WriteFleetFile(t, "sites: [{name: s00, gateways: [{address: ADDRESS}, {address: ADDRESS}]}]"), t.TempDir()
	o := operator{T: t}
	o.runCommand("init "+path+" --dir "+directory, cli.ExitCodeError, "2 of the 3 gateways", "--allow-single-voter")
	o.runCommand("init "+path+" --dir "+directory+" --allow-single-voter", 0, "Warning")
}

func TestWithdrawalForAnUnknownClassFails(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, fleetWithClassSettings))
	for _, flag := range []string{"--no-stop-guarantee", "--zone-state=false", "--robot=false"} {
		o.runCommand("sites settings s00 --class robots "+flag, cli.ExitCodeError, `--class "robots" is unknown in s00`)
	}
	for _, arguments := range []string{"robot --no-stop-guarantee", "gateway --no-stop-guarantee", "agv --robot", "agv --robot=false"} {
		o.runCommand("sites settings s00 --class "+arguments, 0)
	}
}

func TestNewSiteRefusesZonesThatDifferOnlyInLetterCase(t *testing.T) {
	path := apitest.WriteFleetFile(t, "sites: [{name: s00, zones: [dock, Dock], gateways: [{address: ADDRESS}]}]")
	if _, err := fleet.LoadSpec(path); err == nil || !strings.Contains(err.Error(), "letter case") {
		t.Errorf("the error is %v, expected one about the letter case", err)
	}
}
