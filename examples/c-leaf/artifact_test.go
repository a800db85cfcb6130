package cleaf

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestLeafKeepsItsArtifactAcrossARestartAndAWipe(t *testing.T) {
	const name = "s00/map"
	f := &fixture{Fleet: fleettest.StartRobotWith(t, "{}"), t: t, program: buildLeaf(t), outputDirectory: filepath.Join(t.TempDir(), "messages")}
	f.gateways, _ = f.ServeAPI()
	assignVersion := func(version string) {
		_, err := f.gateways.PutVersion(f.Context, name, version, "", []byte(strings.Repeat(version, 50_000)))
		fleettest.RequireSuccess(t, err)
		_, err = f.gateways.Assign(f.Context, name, "all", client.AssignmentRequest{Version: version, To: "name=device"})
		fleettest.RequireSuccess(t, err)
	}
	// waitUntilCurrent requires a confirmation by the start with the given number.
	waitUntilCurrent := func(startCount int) {
		f.WaitUntil("the leaf is current", func() bool {
			member, err := f.gateways.GetMember(f.Context, "device")
			fleettest.RequireSuccess(t, err)
			status, err := f.gateways.GetArtifactStatus(f.Context, name, client.ArtifactQuery{})
			fleettest.RequireSuccess(t, err)
			return member.Incarnation%1024 == startCount && status.Complete
		})
	}
	requireOnlyPayload := func(version string) {
		paths, _ := filepath.Glob(filepath.Join(f.outputDirectory, "s00~kernwick.artifact.s00.map~*.bin"))
		if len(paths) != 1 {
			t.Fatalf("the payload files are %q, expected one", paths)
		}
		if content, err := os.ReadFile(paths[0]); err != nil || string(content) != strings.Repeat(version, 50_000) {
			t.Errorf("%s has %.10q (%v), expected %s", paths[0], content, err, version)
		}
		fleettest.RequireSuccess(t, os.Remove(paths[0]))
	}

	assignVersion("v1")
	device := f.startLeaf(f.getRelay())
	waitUntilCurrent(1)
	requireOnlyPayload("v1")
	device.kill()

	device = f.startLeaf(f.getRelay())
	waitUntilCurrent(2)
	assignVersion("v2")
	waitUntilCurrent(2)
	requireOnlyPayload("v2")
	device.kill()

	fleettest.RequireSuccess(t, os.RemoveAll(f.outputDirectory))
	f.startLeaf(f.getRelay())
	waitUntilCurrent(3)
	requireOnlyPayload("v2")
}
