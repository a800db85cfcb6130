package fleet

import (
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// secondGoldenDirectory has the files that the second release added to a fleet directory. It never changes, and its seed protects nothing.
const secondGoldenDirectory = "testdata/fleet-v2"

func TestGoldenClassFilesLoadWhole(t *testing.T) {
	for site, robotBuffer := range map[string]units.Bytes{"s00": 64 * units.KiB, "s01": 128 * units.KiB} {
		expected := maps.Clone(builtinClasses)
		expected["mast"] = Class{Relay: true, Capabilities: config.Capabilities{
			Formats: []int{1, 2}, Rate: 20 * units.Mbit, Buffer: 2 * units.MiB, ContentTypes: []string{"text/*"},
		}}
		expected[RobotClass] = Class{SocketDecoders: []string{"application/json"}, Capabilities: config.Capabilities{
			Formats: []int{1}, Rate: 10 * units.Mbit, Buffer: robotBuffer, MTU: 1280,
		}}
		stored, err := LoadClasses(secondGoldenDirectory, site, nil)
		requireNoError(t, err)
		if difference := cmp.Diff(expected, stored.Classes); difference != "" {
			t.Errorf("site %s (-expected +actual):\n%s", site, difference)
		}
	}
}

func TestGoldenSeedDerivesTheSameKeysAndOutlivesAnotherImport(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(secondGoldenDirectory)))
	site := &roster.Roster{Site: "s00", Members: []roster.Member{{Name: "reused", Removed: true}}}
	for range 2 {
		staging, err := OpenStaging(directory, []*roster.Roster{site})
		requireNoError(t, err)
		for name, expected := range map[string]string{
			"robot":  "99901b54cb6c82749ba1db5e47101346fcf9a0a112481fbc83a04d4b8ec959cf",
			"reused": "1be8ae8640b87d72592d8a7afe9e0e59c631d48924869801335f4e202816f82c",
		} {
			if actual := fmt.Sprintf("%x", staging.DeriveKey("s00", name)); actual != expected {
				t.Errorf("the key of %s is %s, expected %s", name, actual, expected)
			}
		}
		site.Members = append(site.Members[:1], roster.Member{Name: "robot", PublicKey: config.ComputePublicKey(staging.DeriveKey("s00", "robot"))})
		requireNoError(t, staging.DeleteSeed([]*roster.Roster{site}))
		requireNoError(t, staging.Close())
	}
}
