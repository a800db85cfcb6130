package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

// formatImportCommand writes text to a device file.
func (o operator) formatImportCommand(text string) string {
	path := filepath.Join(o.TempDir(), "devices.csv")
	o.requireNoError(os.WriteFile(path, []byte(text), 0o600))
	return "members import " + path + " --dir " + o.Directory
}

func (o operator) requireNoError(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o operator) checkMemberCount(selector string, expected int) {
	o.Helper()
	list, err := o.Client.ListMembers(o.Context(), selector)
	o.requireNoError(err)
	if len(list.Members) != expected {
		o.Errorf("%d members match %s, expected %d", len(list.Members), selector, expected)
	}
}

func TestImportEnrollsASpreadsheetAndSkipsExistingRows(t *testing.T) {
	const sheet = "\ufeffNew devices\r\n\r\nName;Class;Site;Zone;label:vendor\r\nn1;Robot;;Z01;acme\r\nn2;scanner;S01;;acme\r\n"
	o := startOperator(t)
	o.runCommand(o.formatImportCommand(sheet)+" --site s00 --dry-run", 0, "2 members are new")
	o.checkMemberCount("vendor", 0)
	o.runCommand(o.formatImportCommand(sheet)+" --site s00", 0, "enrolled 2 members")
	o.runCommand(o.formatImportCommand(strings.NewReplacer("Z01;acme", "Z01;other", "vendor", "VENDOR").Replace(sheet)+"n3;robot;s01;z01;acme\r\n")+" --site s00", 0,
		"enrolled 1 members; 2 existed", "n1 keeps its labels [vendor=acme]")
	o.checkSameSettings("s00-robot-0000", "n1")
	for _, name := range []string{"n1", "n2", "n3"} {
		o.StartNode(name)
		o.WaitUntilReady(name)
	}
	o.checkMemberCount("vendor=acme,zone=z01", 2)
	o.runCommand("audit export --member n3 --kind enroll", 0, `"members":["n3"]`)
	if _, err := os.Stat(filepath.Join(o.Directory, "staging")); !os.IsNotExist(err) {
		t.Errorf("the error for the directory with the seed is %v, expected that it does not exist", err)
	}
}

func TestImportListsEveryErrorAndEnrollsNothing(t *testing.T) {
	o := startOperator(t)
	o.runCommand("members remove s00-robot-0002", 0)
	o.runCommand(o.formatImportCommand(`name,class,site,zone,label:vendor
valid,robot,s00,z01,acme
n3,agv,s00,z01,acme
n4,robot,s09,z01,acme
n5,robot,s00,z09,KUKA AG
valid,robot,s01,z01,acme
s01-robot-0000,robot,s00,z01,acme
s00-robot-0002,robot,s00,z01,acme
,robot,s00,z01,acme
`), cli.ExitCodeError, `line 3: class "agv"`, `line 4: site "s09"`, `line 5: label "vendor"`, `line 5: zone "z09"`, `line 6: name "valid" appears twice`,
		"line 7: name", "line 8: ", "line 9: name is empty")
	o.checkMemberCount("vendor", 0)
}

func TestRepeatedImportRecoversTheKeysOfAnInterruptedOne(t *testing.T) {
	o := startOperator(t)
	// This directory makes the import fail after the enrollment, and after the directory of n1 is written.
	conflictingPath := fleet.GetNodeDirectory(o.Directory, "n2")
	o.requireNoError(os.MkdirAll(filepath.Join(conflictingPath, "node.yaml"), 0o700))
	commandLine := o.formatImportCommand("name,class\nn1,scanner\nn2,scanner\nn3,scanner\n") + " --site s00"
	o.runCommand(commandLine, cli.ExitCodeError, "repeating the command continues it")
	o.requireNoError(os.RemoveAll(conflictingPath))
	o.runCommand(o.formatImportCommand("name,class\nn4,scanner\n")+" --site s00", 0, "enrolled 1 members")
	o.runCommand("members renew --all --dir "+o.Directory, 0)
	o.runCommand(commandLine, 0, "enrolled 2 members; 1 existed")
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		o.StartNode(name)
		o.WaitUntilReady(name)
	}
}

func TestImportThatExceedsTheRosterLimitNamesIt(t *testing.T) {
	o := startOperator(t)
	var sheet strings.Builder
	sheet.WriteString("name,class")
	for column := range 30 {
		fmt.Fprintf(&sheet, ",label:key%d", column)
	}
	for row := range 600 {
		fmt.Fprintf(&sheet, "\nn%d,scanner%s", row, strings.Repeat(fmt.Sprintf(",%063d", row), 30))
	}
	o.runCommand(o.formatImportCommand(sheet.String())+" --site s00", cli.ExitCodeError, "the roster of site s00 would have 607 members")
	o.checkMemberCount("key0", 0)
}

func TestNoCommandAddsASecondSpellingOfALabel(t *testing.T) {
	const cause = "differs only in letter case"
	o := startOperator(t)
	o.runCommand("members label s00-robot-0000 vendor=acme", 0)
	o.runCommand("members label s00-robot-0001 Vendor=acme", cli.ExitCodeError, cause)
	o.runCommand("members enroll n1 --site s00 --class scanner --label vendor=ACME --dir "+o.Directory, cli.ExitCodeError, cause)
	o.runCommand(o.formatImportCommand("name,class,site,label:vendor\nn1,scanner,s00,Acme\n"), cli.ExitCodeError, cause)
	o.runCommand("members label s00/s00-robot-0000 vendor- Vendor=acme", 0, "[Vendor=acme]")
}

func TestEnrollmentOfARobotWithoutAZoneWarnsThatItIsParked(t *testing.T) {
	const warning = "is parked, and is not ready"
	o := startOperator(t)
	o.runCommand("members enroll n1 --site s00 --class robot --dir "+o.Directory, 0, warning, "1 have none: s00/n1")
	o.runCommand(o.formatImportCommand("name,class,zone\nn2,robot,\nn3,robot,z01\nn4,scanner,\n")+" --site s00 --dry-run", 0, warning, "1 have none: s00/n2\n")
	o.runCommand("members transfer n1 --site s01 --dir "+o.Directory, 0, warning, "s01/n1")
}
