package fleet

import (
	"os"
	"strings"
	"testing"
)

func TestCopiedFleetFileDoesNotReplaceTheClassesOfAnAddedSite(t *testing.T) {
	for _, test := range []struct {
		name, text string
		isKnown    bool
	}{
		{"file of another site", "sites: [{name: s01}]", false},
		{"equal class", "sites: [{name: s01}]\nclasses: {scanner: {content_types: [text/*], socket_decoders: [text/plain]}}", true},
		{"edited fleet file", "sites: [{name: s00}, {name: s01}]", true},
		{"edited classes file", "classes: {scanner: {formats: [1]}}", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, created, directory := createFleet(t, CreateOptions{})
			if err := os.WriteFile(getClassesPath(directory, ""), []byte(test.text), 0o600); err != nil {
				t.Fatal(err)
			}
			stored, err := LoadClasses(directory, "s00", created.Rosters)
			if err != nil {
				t.Fatal(err)
			}
			_, isKnown := stored.Classes["scanner"]
			if err := stored.CheckKnown("scanner"); isKnown != test.isKnown || !isKnown && (err == nil || !strings.Contains(err.Error(), "classes.s00.yaml")) {
				t.Errorf("isKnown is %t with error %v, expected %t", isKnown, err, test.isKnown)
			}
			if err := stored.CheckKnown(RobotClass); err != nil {
				t.Errorf("an unchanged class is unknown: %v", err)
			}
		})
	}
}
