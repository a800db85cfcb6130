package fleet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestLabelsThatDifferInLetterCaseNeverSplitAFleet(t *testing.T) {
	const header = "name,class,label:vendor\n"
	runningFleet := []*roster.Roster{{Site: "old", Members: []roster.Member{{Labels: map[string]string{"vendor": "acme"}}}}}
	for name, test := range map[string]struct {
		devices, firstFile, secondFile, expectedError string
		rosters                                       []*roster.Roster
	}{
		"columns of two files":  {firstFile: header + "a,robot,acme", secondFile: "Name,Class,Label:Vendor\nb,robot,acme"},
		"column and fleet file": {devices: "{class: robot, labels: {vendor: acme}}", firstFile: "name,class,LABEL:VENDOR\na,robot,acme"},
		"column and added site": {rosters: runningFleet, firstFile: "name,class,label:Vendor\na,robot,acme"},
		"columns of one file":   {firstFile: "name,class,label:vendor,label:Vendor\na,robot,acme,\nb,robot,,acme", expectedError: "appears twice"},
		"values of one file":    {firstFile: header + "a,robot,acme\nb,robot,Acme", expectedError: `line 3: label "vendor=Acme" differs`},
		"value and added site":  {rosters: runningFleet, firstFile: header + "a,robot,ACME", expectedError: `from "vendor=acme"`},
		"keys of the fleet file": {
			devices: "{class: robot, labels: {vendor: acme}}, {class: robot, labels: {Vendor: acme}}", expectedError: `label "Vendor" differs`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, fileNames := t.TempDir(), []string{}
			writeFile := func(name, text string) {
				if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			for index, text := range []string{test.firstFile, test.secondFile} {
				if name := []string{"first.csv", "second.csv"}[index]; text != "" {
					writeFile(name, text)
					fileNames = append(fileNames, name)
				}
			}
			writeFile("fleet.yaml", oneSiteText+"    devices: ["+test.devices+"]\ndevice_files: ["+strings.Join(fileNames, ",")+"]\n")
			spec, err := (&StoredClasses{Classes: builtinClasses}).LoadSpec(filepath.Join(directory, "fleet.yaml"), test.rosters)
			if test.expectedError != "" || err != nil {
				if test.expectedError == "" || err == nil || !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("error is %v, expected %q", err, test.expectedError)
				}
				return
			}
			for _, node := range spec.Sites[0].Nodes[1:] {
				if node.Labels["vendor"] != "acme" {
					t.Errorf("%s has the labels %v, expected vendor=acme", node.Name, node.Labels)
				}
			}
		})
	}
}
