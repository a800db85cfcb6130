package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	mapArtifact = artifact.Name("s00/map")
	allRobots   = "class=robot"
	// mapBytes exceeds what a log entry carries, and takes a fast robot about 0.1 s.
	mapBytes = 100 << 10
)

// artifactFleet is a testFleet with the versions of mapArtifact.
type artifactFleet struct {
	*testFleet
	// versionsByDigest has the name of each version that was put.
	versionsByDigest map[string]string
}

func newArtifactFleet(f *testFleet) *artifactFleet {
	return &artifactFleet{testFleet: f, versionsByDigest: map[string]string{}}
}

func (f *artifactFleet) buildVersion(name string, size int) *protocol.StoreVersion {
	payload := f.generatePayload(size)
	version := protocol.Version{Name: name, Size: uint32(size), Digest: message.ComputeDigest(payload), ContentType: "application/octet-stream"}
	f.versionsByDigest[version.Digest.String()] = name
	return &protocol.StoreVersion{Artifact: mapArtifact, Version: version, Payload: payload}
}

func (f *artifactFleet) callOrigin(operation protocol.Operation) *protocol.Response {
	f.t.Helper()
	return f.mustCall(mapArtifact.Site(), protocol.Request{Operation: operation})
}

func (f *artifactFleet) putVersions(size int, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.callOrigin(f.buildVersion(name, size))
	}
}

func (f *artifactFleet) assignVersion(id, version, to string) {
	f.t.Helper()
	f.callOrigin(&protocol.Assign{Artifact: mapArtifact, ID: id, Version: version, To: to})
}

func (f *artifactFleet) requireOriginError(operation protocol.Operation, expected protocol.Code) {
	f.t.Helper()
	if err := f.callLedger(mapArtifact.Site(), protocol.Request{Operation: operation}).Err; err == nil || err.Code != expected {
		f.t.Fatalf("%T returned the error %#v, expected the code %v", operation, err, expected)
	}
}

func getSiteOf(device string) string { return device[:len("s00")] }

// describeDevice returns the state of device as "STATE HELD>ASSIGNED CAUSE", or "" if it has no assignment.
func (f *artifactFleet) describeDevice(device string) string {
	f.t.Helper()
	query := &protocol.ArtifactPeersQuery{Artifact: mapArtifact, Selector: "name=" + device, States: []protocol.ArtifactState{
		protocol.ArtifactCurrent, protocol.ArtifactPending, protocol.ArtifactRefused, protocol.ArtifactFailed,
	}}
	for _, peer := range f.mustCall(getSiteOf(device), protocol.Request{Operation: query}).ArtifactPeers.Peers {
		return strings.TrimSpace(fmt.Sprintf("%s %s>%s %s", peer.State, peer.Held, peer.Assigned, peer.Cause))
	}
	return ""
}

func (f *artifactFleet) waitUntilDescribed(timeout time.Duration, expected string, devices ...string) {
	f.t.Helper()
	deadline := f.Now() + timeout
	for _, device := range devices {
		for actual := f.describeDevice(device); actual != expected; actual = f.describeDevice(device) {
			if f.Now() > deadline {
				f.t.Fatalf("t=%v: after %v, %s is %q, expected %q", f.Now(), timeout, device, actual, expected)
			}
			f.Run(20 * time.Millisecond)
		}
	}
}

func (f *artifactFleet) waitUntilCurrent(timeout time.Duration, version string, devices ...string) {
	f.t.Helper()
	f.waitUntilDescribed(timeout, "current "+version+">"+version, devices...)
}

// requireHandedVersions checks all versions that the application of each device has got, in order.
func (f *artifactFleet) requireHandedVersions(expected string, devices ...string) {
	f.t.Helper()
	f.Run(100 * time.Millisecond)
	for _, device := range devices {
		var actual []string
		for _, handoff := range f.ListHandoffs(device) {
			if artifact.IsSender(handoff.Sender) && !handoff.IsGap {
				actual = append(actual, f.versionsByDigest[handoff.SHA256])
			}
		}
		if !slices.Equal(actual, strings.Fields(expected)) {
			f.t.Fatalf("t=%v: the application of %s has got the versions %q, expected %q", f.Now(), device, actual, expected)
		}
	}
}

// requireStoredVersions checks the versions on the disk of a device whose application is manual, and so deletes none.
func (f *artifactFleet) requireStoredVersions(expected, device string) {
	f.t.Helper()
	audit, err := cluster.AuditFiles(f.GetDisk(device).Crash(nil))
	requireNoError(f.t, err)
	var actual []string
	for _, record := range audit.Records {
		if artifact.IsSender(message.Sender(record.Sender)) && !record.Gap {
			actual = append(actual, f.versionsByDigest[record.SHA256])
		}
	}
	if !slices.Equal(actual, strings.Fields(expected)) {
		f.t.Fatalf("t=%v: the disk of %s has the versions %q, expected %q", f.Now(), device, actual, expected)
	}
}

// wipeNode restarts a node with an empty disk.
func (f *artifactFleet) wipeNode(name string) {
	restart := f.injectFault(scenario.ActionKill, name)
	f.SetDisk(name, store.NewMemFS())
	restart()
}

func (f *artifactFleet) setLabel(device, key, value string) {
	f.t.Helper()
	f.mustCall(getSiteOf(device), protocol.Request{Operation: &protocol.SetLabels{Name: device, Set: map[string]string{key: value}}})
}

// cutOffSite drops the datagrams between site and all others.
func (f *artifactFleet) cutOffSite(site string) (heal func()) {
	f.cutPaths(f.listNodes(site), excludeNames(f.listNodes(""), f.listNodes(site)...))
	return func() { f.cutPaths(nil, nil) }
}
