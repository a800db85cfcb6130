package main

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
)

func TestBareNameOfATransferredRobotIsAmbiguous(t *testing.T) {
	const name = "s00-robot-0002"
	o := startOperator(t)
	o.runCommand("members remove "+name, 0)
	o.runCommand("members enroll "+name+" --site s01 --class robot --dir "+o.Directory+" --output-directory "+t.TempDir(), 0)
	for _, commandLine := range []string{"move %s --zone z01", "remove %s", "label %s team=red", "immobilize %s --for 1h --reason parked"} {
		o.runCommand("members "+strings.Replace(commandLine, "%s", name, 1), cli.ExitCodeError, "of the sites s00 and s01;", "SITE/NAME")
	}
	siteToken := o.runCommand("tokens create feed --action read,position --site s00 --dir "+o.Directory, 0)
	o.runCommand("members move "+name+" --zone z01 --token "+siteToken, 0, "of site s00")
	if member, err := o.Client.GetMember(t.Context(), "s01/"+name); err != nil || member.Removed || len(member.Zones) > 0 {
		t.Errorf("the robot of s01 is %+v with error %v, expected it unchanged", member, err)
	}

	id := o.publishMessage(publishClosureCommand, 0).ID
	o.runCommand("clearance "+id+" --zone z01", exitCodePending, name, "--off-site")
	o.runCommand("members list --removed -l site=s00", 0, name, "removed")
	o.runCommand("members remove s00/"+name+" --off-site", 0)
	o.runCommand("clearance "+id+" --zone z01 --wait 30s", 0)
	o.runCommand("members list --removed -l site=s00", 0, "removed,off_site")
}
