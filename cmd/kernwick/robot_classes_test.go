package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNewClassNeedsADecisionAboutClearance(t *testing.T) {
	o := startOperator(t)
	enroll := " --site s00 --class agv --zone z01 --formats 1 --rate 1Mbit --buffer 64KiB --dir " + o.Directory
	o.runCommand("members enroll agv-0"+enroll, 1, `clearance would not wait for class "agv"`, "--not-robot")
	o.runCommand("members enroll agv-0"+enroll+" --not-robot", 0)
	o.runCommand("members enroll agv-1"+enroll, 0)

	path := filepath.Join(t.TempDir(), "site.yaml")
	const text = `
classes: {tugger: {formats: [1], rate: 1Mbit, buffer: 64KiB}}
limits: {robot_classes: [robot, tugger]}
sites: [{name: added, gateways: [{address: "127.0.0.1:1"}], devices: [{class: tugger}]}]`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	o.runCommand("sites add added "+path+" --dir "+o.Directory, 1, `clearance would not wait for class "tugger"`)
}
