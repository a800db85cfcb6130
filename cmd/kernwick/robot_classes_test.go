package main

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestNewClassNeedsADecisionAboutClearance(t *testing.T) {
	o := startOperator(t)
	enroll := " --site s00 --class agv --zone z01 --formats 1 --rate 1Mbit --buffer 64KiB --dir " + o.Directory
	o.runCommand("members enroll agv-0"+enroll, 1, `clearance would not wait for class "agv"`, "--not-robot")
	o.runCommand("members enroll agv-0"+enroll+" --not-robot", 0)
	o.runCommand("members enroll agv-1"+enroll, 0)

	id := o.publishMessage(publishClosureCommand, 0).ID
	o.runCommand("clearance "+id+" --zone z01", 0)
	o.runCommand("sites settings s00 --class agv --robot --json", 0, `"robot_classes":["robot","agv"]`)
	o.runCommand("clearance "+id+" --zone z01", exitCodePending, "agv-0")
	o.runCommand("members enroll agv-2"+strings.Replace(enroll, "s00", "s01", 1), 1, "kernwick sites settings s01 --class agv --robot")

	path := apitest.WriteFleetFile(t, `
classes: {tugger: {formats: [1], rate: 1Mbit, buffer: 64KiB, zone_state: true}}
limits: {robot_classes: [robot, tugger]}
sites: [{name: added, gateways: [{address: ADDRESS}], devices: [{class: tugger}]}]`)
	o.runCommand("sites add added "+path+" --dir "+o.Directory, 0)
	o.startAddedSite("added", "added-gateway-0000")
	o.runCommand("sites settings added --json", 0, `"robot_classes":["agv","robot","tugger"]`, `"tugger":{"zone_state":true}`)
}

func TestClassDeclarationsAreShownAndChanged(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, `
classes: {robot: {zone_state: true, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}}
sites: [{name: s00, gateways: [{address: ADDRESS}], devices: [{class: robot}]}]`))
	const change = "sites settings s00 --class robot "
	o.runCommand("sites settings s00", 0, "2s + 1s")
	o.runCommand(change+"--max-staleness 3s --braking-time 500ms", 0, "3s + 500ms")
	o.runCommand("sites settings s00 --history 1h", 0, "3s + 500ms", "1h0m0s")
	o.runCommand(change+"--zone-state=false", cli.ExitCodeError, "stop_guarantee requires zone_state")
	o.runCommand(change+"--no-stop-guarantee --json", 0, `"robot":{"zone_state":true}`)
	o.runCommand(change+"--reports-position --json", 0, `"robot":{"zone_state":true,"reports_position":true}`)
	o.runCommand(change+"--reports-position=false --json", 0, `"robot":{"zone_state":true}`)
	o.runCommand("sites settings s00 --class scanner --robot", 0)
	o.runCommand(change+"--robot=false", cli.ExitCodeError, "would not wait for s00-robot-0000")
	o.runCommand("sites settings s00 --robot", cli.ExitCodeUsage, "--class")
}
