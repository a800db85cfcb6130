package fleet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/text/encoding/unicode"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	oneSiteText = "sites:\n  - name: s00\n    zones: [z00]\n    gateways:\n      - address: 127.0.0.1:7401\n"
	devicesText = "name,class,zone,label:vendor\nr1,robot,z00,acme\nr2,scanner,,\n"
)

var specOptions = []cmp.Option{cmpopts.IgnoreUnexported(Site{}, Node{}), cmpopts.EquateComparable(Node{}.Address)}

func loadTexts(t testing.TB, fleetText, csvText string) (*Spec, error) {
	t.Helper()
	directory := t.TempDir()
	for name, text := range map[string]string{"fleet.yaml": fleetText, "devices.csv": csvText} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return LoadSpec(filepath.Join(directory, "fleet.yaml"))
}

func TestExampleExpandsClassesCountsAndSpreadsheet(t *testing.T) {
	spec, err := LoadSpec("../../../examples/fleet.yaml")
	if err != nil {
		t.Fatal(err)
	}
	robot, tugger := spec.Sites[0].Nodes[6], spec.Sites[1].Nodes[2]
	expected := identity.Capabilities{MaxFormat: message.FormatV1, BufferBytes: 65536, BytesPerSecond: 125000, DatagramBytes: 1452}
	if robot.Name != "rotterdam-robot-0003" || !cmp.Equal(robot.Capabilities, expected) || robot.Zones[0] != "storage" {
		t.Errorf("robot = %+v", robot)
	}
	if tugger.Name != "tugger-02" || tugger.Labels["vendor"] != "initech" || tugger.Role != identity.Leaf {
		t.Errorf("tugger = %+v", tugger)
	}
}

func TestFilesAsPeopleSaveThemGiveTheSameFleet(t *testing.T) {
	const fleetText = oneSiteText + "device_files: [devices.csv]\n"
	expected, err := loadTexts(t, fleetText, devicesText)
	if err != nil {
		t.Fatal(err)
	}
	encodeUTF16 := func(text string) string {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return encoded
	}
	for name, texts := range map[string][2]string{
		"CRLF":            {strings.ReplaceAll(fleetText, "\n", "\r\n"), strings.ReplaceAll(devicesText, "\n", "\r\n")},
		"CR":              {fleetText, strings.ReplaceAll(devicesText, "\n", "\r")},
		"byte order mark": {"\ufeff" + fleetText, "\ufeff" + devicesText},
		"UTF-16 and tabs": {encodeUTF16(fleetText), encodeUTF16(strings.ReplaceAll(devicesText, ",", "\t"))},
		"semicolons":      {fleetText, "sep=;\n" + strings.ReplaceAll(devicesText, ",", ";")},
		"title":           {"---\n" + fleetText + "---\n", "Devices of 5\" racks,,,\n,,,\n\n" + devicesText + ",,,\n"},
		"letter case":     {fleetText, "Name, CLASS ,Zone,Label: vendor,\nr1, Robot,Z00, \"acme\",\nr2,SCANNER\n"},
	} {
		if actual, err := loadTexts(t, texts[0], texts[1]); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if difference := cmp.Diff(expected, actual, specOptions...); difference != "" {
			t.Errorf("%s: %s", name, difference)
		}
	}
}

func TestUnknownSpreadsheetColumnIsReported(t *testing.T) {
	spec, err := loadTexts(t, oneSiteText+"device_files: [devices.csv]\n", "name,Remarks,class\nr1,new wheels,robot\n")
	if err != nil || len(spec.Sites[0].Nodes) != 2 || len(spec.Notes) != 1 || !strings.Contains(spec.Notes[0], `column "remarks" is ignored`) {
		t.Errorf("LoadSpec = %+v, %v", spec, err)
	}
}

func TestRemarkOfSeveralLinesIsAccepted(t *testing.T) {
	spec, err := loadTexts(t, oneSiteText+"device_files: [devices.csv]\n", "name,class,note\nr1,robot,\"new wheels,\nold robot\"\nr2,robot,\n")
	if err != nil || len(spec.Sites[0].Nodes) != 3 {
		t.Errorf("LoadSpec = %+v, %v", spec, err)
	}
}

func TestErrorsNameTheLineAndTheValue(t *testing.T) {
	const devices, csv = oneSiteText + "    devices:\n      - ", oneSiteText + "device_files: [devices.csv]\n"
	for _, test := range []struct{ fleetText, csvText, expected string }{
		{"", "", "is empty"},
		{"sites: []", "", "line 1: sites must list"},
		{oneSiteText + "    gatways: []", "", `line 6: unknown key "gatways"`},
		{oneSiteText + "---\n" + oneSiteText, "", "line 6: expected one YAML document"},
		{oneSiteText + "      - address: gateway:7400", "", `line 6: address "gateway:7400"`},
		{oneSiteText + "      - address: 127.0.0.1:7401", "", "line 6: address 127.0.0.1:7401 of s00-gateway-0001 is also"},
		{oneSiteText + "      - address: 0.0.0.0:7401", "", "line 6: address 0.0.0.0:7401"},
		{oneSiteText + "      - name: g", "", "line 6: gateway g needs an address"},
		{oneSiteText + "  - name: s01", "", "line 6: site s01 needs at least one gateway"},
		{devices + "class: agv\nclasses:\n  agv: {formats: [1], rate: 1Mbit, buffer: 64KiB}", "", `line 9: class "agv" is not built in, so limits.robot_classes`},
		{oneSiteText + "classes:\n  robot: {buffer: 0}", "", "line 7: buffer 0B must be"},
		{oneSiteText + "classes:\n  robot: {rate: 10MB}", "", `line 7: rate "10MB"`},
		{oneSiteText + "classes:\n  robot: {formats: [2]}", "", "line 7: formats [2]"},
		{oneSiteText + "classes:\n  robot: {content_types: [json]}", "", `line 7: content type "json"`},
		{oneSiteText + "classes:\n  Robot: {}", "", `line 7: class "Robot" differs`},
		{oneSiteText + "limits: {history: -1s}", "", "line 6: history -1s must be positive"},
		{oneSiteText + "limits: {robot_classes: [robots]}", "", `line 6: class "robots" is not one of`},
		{devices + "{class: drone}", "", `line 7: class "drone" is not one of gateway, robot, scanner`},
		{devices + "{class: robot, count: -1}", "", "line 7: count -1"},
		{devices + "{class: robot, count: many}", "", "line 7: the str value `many`"},
		{devices + "{class: robot, count: 2, name: r}", "", "line 7: count 2 cannot"},
		{devices + "{class: robot, zone: z09}", "", `line 7: zone "z09"`},
		{devices + "{class: robot, name: ../r}", "", `line 7: name "../r"`},
		{devices + "{class: robot, labels: {zone: z00}}", "", "line 7: "},
		{devices + "{class: robot}\nlimits: {robot_classes: [scanner]}", "", "line 8: robot_classes [scanner] omits the class robot"},
		{csv, "name,class\n,\n", "has no device below its header"},
		{csv, "name,class,note\nr1,robot,\"\nr2,robot,\"\nr3,robot,\n", "line 2: column 3 starts with a quote"},
		{csv, "note;name;class\n\";r1;robot\n\";r2;robot\n", "line 2: column 1 starts with a quote"},
		{csv, "name,class,note,zone,site\nr1,robot,\"old\nr2,Robot,12\"\n", "line 2: column 3 starts with a quote"},
		{csv, "name,class,\"\nr1,robot,\"\nr2,robot\n", "line 1: column 3 starts with a quote"},
		{csv, "agv1,robot\nname,class\nr2,robot\n", `line 2: the header is below the row of device "agv1"`},
		{csv, "agv1,robto\nname,class\nr2,robot\n", `line 2: the header is below the row of device "agv1"`},
		{csv, "12\" deck,agv1,robot\nnote,name,class\n,r2,robot\n", `line 2: the header is below the row of device "agv1"`},
		{csv, "\"\nagv1,robot\n\"\nname,class\nr2,robot\n", "line 4: column 1 starts with a quote"},
		{csv, "r1,robot\n", "no header row"},
		{csv, "name,class,Name\n", `devices.csv: line 1: column "name" appears twice`},
		{csv, "name,class\nr1,robot\n\nr1,robot\n", `devices.csv: line 4: name "r1" appears twice`},
		{csv, "name,class\nr1,robot,z00\n", `line 2: value "z00" is in column 3`},
		{csv, "name,class,site\nr1,robot,s09\n", `line 2: site "s09"`},
		{csv, "name,class\n,robot\n", "line 2: name is empty"},
	} {
		if _, err := loadTexts(t, test.fleetText, test.csvText); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
}

func FuzzLoadSpec(f *testing.F) {
	f.Add("    devices: [{class: robot, count: 2}]\n", devicesText)
	f.Fuzz(func(t *testing.T, suffix, csvText string) {
		if !strings.Contains(suffix, "device_files") {
			_, _ = loadTexts(t, oneSiteText+suffix+"\ndevice_files: [devices.csv]\n", csvText)
		}
	})
}
