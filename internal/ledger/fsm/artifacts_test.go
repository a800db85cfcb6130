package fsm

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const testArtifact artifact.Name = "s00/map"

var allArtifactStates = []protocol.ArtifactState{protocol.ArtifactCurrent, protocol.ArtifactPending, protocol.ArtifactRefused, protocol.ArtifactFailed}

// putVersion stores a version whose bytes are in the payload store if size is large.
func (f *fixture) putVersion(name string, size int) {
	f.t.Helper()
	data := bytes.Repeat([]byte(name), size/len(name))
	request := &protocol.StoreVersion{Artifact: testArtifact, Version: protocol.Version{Name: name, Size: uint32(len(data)), Digest: message.ComputeDigest(data)}, Payload: data}
	prepared, err := protocol.PrepareRequest(&protocol.Request{Operation: request}, f.SiteName, &f.limits)
	if err == nil {
		err = f.stampAndApply(&Command{Request: prepared, MaxArtifactBytes: f.limits.MaxArtifactBytes}).Err
	}
	if err != nil {
		f.t.Fatalf("put %s: %v", name, err)
	}
}

// modelRobot is what one robot really has.
type modelRobot struct {
	ring, held string
	// claim is that of its last message, or zero.
	claim receipt.Claim
}

// artifactModel compares a ledger with its own evaluation of the assignments, and with the disks of simulated robots.
type artifactModel struct {
	f      *fixture
	robots map[memberset.Index]*modelRobot
	// assignments is in order of the calls. To is a ring, or empty for all robots.
	assignments []protocol.Assign
	startCount  uint64
}

var modelRings = []string{"a", "b", ""}

func (m *artifactModel) drawRobot(t *rapid.T) (memberset.Index, *modelRobot) {
	index := rapid.SampledFrom(ledgertest.AllRobots).Draw(t, "robot")
	return index, m.robots[index]
}

func (m *artifactModel) findAssignedVersion(robot *modelRobot) (version string) {
	priority := int32(-1)
	for _, assignment := range m.assignments {
		if (assignment.To == "" || assignment.To == robot.ring) && assignment.Priority >= priority {
			version, priority = assignment.Version, assignment.Priority
		}
	}
	return version
}

func (m *artifactModel) dropAssignment(id string) {
	m.assignments = slices.DeleteFunc(m.assignments, func(other protocol.Assign) bool { return other.ID == id })
}

func (m *artifactModel) Assign(t *rapid.T) {
	request := protocol.Assign{
		Artifact: testArtifact, ID: rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "id"), To: rapid.SampledFrom(modelRings).Draw(t, "ring"),
		Version: rapid.SampledFrom([]string{"v1", "v2", "v3"}).Draw(t, "version"), Priority: rapid.Int32Range(0, 1).Draw(t, "priority"),
	}
	m.dropAssignment(request.ID)
	m.assignments = append(m.assignments, request)
	if request.To = "ring=" + request.To; request.To == "ring=" {
		request.To = "class=robot"
	}
	m.f.mustSubmit(&protocol.Request{Operation: &request})
}

func (m *artifactModel) Unassign(t *rapid.T) {
	if len(m.assignments) == 0 {
		t.Skip()
	}
	id := rapid.SampledFrom(m.assignments).Draw(t, "assignment").ID
	m.dropAssignment(id)
	m.f.mustSubmit(&protocol.Request{Operation: &protocol.Unassign{Artifact: testArtifact, ID: id}})
}

func (m *artifactModel) Relabel(t *rapid.T) {
	index, robot := m.drawRobot(t)
	robot.ring = rapid.SampledFrom(modelRings[:2]).Draw(t, "ring")
	m.f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: m.f.Own.GetRoster().Members[index].Name, Set: map[string]string{"ring": robot.ring}}})
}

// findOffer returns the message that a relay offers to a member: the last one for it, if that is retained.
func (m *artifactModel) findOffer(index memberset.Index) (offer *feed.Header) {
	sender := testArtifact.GetSender(m.f.SiteName)
	for record := range m.f.Own.Feed.AllReadableAfter(0) {
		if record.Kind == feed.Publish && record.Header.Sender == sender && record.Targets.Contains(index) {
			offer = record.Header
		}
	}
	if offer == nil || m.f.Own.Feed.Base.FindLastPurged(sender, index).After(offer.GetSerial()) || m.f.mustFind(offer.GetID()).Progress.IsExpired() {
		return nil
	}
	return offer
}

func (m *artifactModel) reportClaim(index memberset.Index, claim receipt.Claim, incarnation receipt.Incarnation) {
	if claim.Last != 0 {
		m.f.mergeFacts(m.f.SiteName, receipt.Fact{Claim: claim, Members: memberset.Of(index), Incarnations: []receipt.Incarnation{incarnation}})
	}
}

// Connect fetches what a robot lacks, and repeats its claim.
func (m *artifactModel) Connect(t *rapid.T) {
	index, robot := m.drawRobot(t)
	if offer := m.findOffer(index); offer != nil && offer.Sequence > robot.claim.Last {
		robot.held = offer.Subject[len("map@"):]
		robot.claim = receipt.Claim{Sender: offer.Sender, Epoch: offer.Epoch, First: offer.Sequence, Last: offer.Sequence}
	}
	m.reportClaim(index, robot.claim, m.f.Members.States[index].Lock.Start)
	if peer, isListed := m.findPeer(index); isListed && peer.State != protocol.ArtifactCurrent {
		t.Fatalf("a connected robot is %+v", peer)
	}
}

// Restart may wipe the disk. A relay then repeats the claim of the former start.
func (m *artifactModel) Restart(t *rapid.T) {
	index, robot := m.drawRobot(t)
	former, formerClaim := m.f.Members.States[index].Lock.Latest, robot.claim
	if rapid.Bool().Draw(t, "wipes") {
		robot.held, robot.claim = "", receipt.Claim{}
	}
	m.startCount++
	m.f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: index, Nonce: 100 + m.startCount, Expected: former}})
	m.reportClaim(index, formerClaim, former)
}

func (m *artifactModel) Purge(*rapid.T) { m.f.advanceTime(time.Hour) }

func (m *artifactModel) RestoreSnapshot(t *rapid.T) {
	data := ledgertest.SerializeView(t, m.f.CaptureSnapshot())
	decoded, err := m.f.decodeSnapshot(data, m.f.CaptureEntries())
	if err != nil {
		t.Fatal(err)
	}
	m.f.TransferPayloads(decoded)
	m.f.State = decoded.FinishRestore()
	ledgertest.ExpectEqual(t, "the snapshot of the restored state", data, ledgertest.SerializeView(t, m.f.CaptureSnapshot()))
}

func (m *artifactModel) findPeer(index memberset.Index) (peer protocol.ArtifactPeer, isListed bool) {
	answer, _ := m.f.Artifacts.ListPeers(&protocol.ArtifactPeersQuery{Artifact: testArtifact, States: allArtifactStates})
	for _, peer := range answer.Peers {
		if peer.Index == index {
			return peer, true
		}
	}
	return peer, false
}

func (m *artifactModel) Check(t *rapid.T) {
	for _, index := range ledgertest.AllRobots {
		robot := m.robots[index]
		expected, offered := m.findAssignedVersion(robot), ""
		if offer := m.findOffer(index); offer != nil {
			offered = offer.Subject[len("map@"):]
		}
		peer, _ := m.findPeer(index)
		if peer.Assigned != expected || offered != expected || peer.Held != "" && peer.Held != robot.held ||
			expected != "" && peer.State == protocol.ArtifactCurrent && robot.held != expected {
			t.Fatalf("robot %d has %q, must have %q, is offered %q, and is reported as %+v", index, robot.held, expected, offered, peer)
		}
	}
	listed, _ := m.f.ListRetainedPayloads()
	ledgertest.ExpectEqual(t, "references to payloads", len(listed), m.f.payloads.retainedCount)
}

func TestRobotsAreOfferedAndReportedWithTheirOwnVersions(t *testing.T) {
	testtier.SkipUnlessLong(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &artifactModel{f: newFixture(t), robots: map[memberset.Index]*modelRobot{}}
		for _, index := range ledgertest.AllRobots {
			m.robots[index] = &modelRobot{}
		}
		for i, size := range []int{10, 2 * protocol.MaxInlinePayload, 3 * protocol.MaxInlinePayload} {
			m.f.putVersion(fmt.Sprint("v", i+1), size)
		}
		t.Repeat(rapid.StateMachineActions(m))
	})
}

func TestAbsentRobotsKeepABoundedNumberOfPublications(t *testing.T) {
	f := newFixture(t)
	f.putVersion("v0", 10)
	f.putVersion("v1", 10)
	for i := range 100 {
		f.mustSubmit(&protocol.Request{Operation: &protocol.Assign{Artifact: testArtifact, ID: "all", To: "class=robot", Version: fmt.Sprint("v", i%2)}})
	}
	if count := len(f.Artifacts.Artifacts[0].Publications); count != 9 {
		t.Errorf("the artifact has %d publications, expected the last one and 8 former ones", count)
	}
}

func TestExportHasEveryFieldOfAnArtifact(t *testing.T) {
	var expected, actual artifacts.Table
	fillValue(reflect.ValueOf(&expected.Artifacts).Elem())
	// These end with the history.
	a := expected.Artifacts[0]
	a.ChangedIndex, a.Publications[0].Refusals = 0, nil
	a.Rollouts[0].Nonce, a.Contents[0].IsUnverified, a.Records[0].FirstHistory = 0, false, 0
	// These need valid values.
	rollout := &a.Rollouts[0]
	rollout.State, rollout.Terms.Level = protocol.RolloutFailed, protocol.LevelApplied
	a.Plan.Assignments[0].Stage.Level, a.Plan.Replaced[0].Stage.Level = protocol.LevelApplied, protocol.LevelApplied
	clear(a.Publications[0].Confirmed[:])
	actual.ImportTable(expected.ExportArtifacts())
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("the artifact\n%+v\nis imported as\n%+v", a, actual.Artifacts[0])
	}
}

// BenchmarkListMissingPeers measures the leader's part of a status, in a site whose robots all lack their version.
func BenchmarkListMissingPeers(b *testing.B) {
	f := newSizedFixture(b, 1, 633)
	f.putVersion("v1", 10)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Assign{Artifact: testArtifact, ID: "all", To: "class=robot", Version: "v1"}})
	for b.Loop() {
		answer, _ := f.Artifacts.ListPeers(&protocol.ArtifactPeersQuery{Artifact: testArtifact, States: allArtifactStates})
		protocol.EncodeResponse(&protocol.Response{ArtifactPeers: answer})
	}
}

// newJoinedFixture returns a site in which each of artifactCount artifacts has one publication for each of joinCount members.
func newJoinedFixture(t ledgertest.TestingT, artifactCount, joinCount int) *fixture {
	f := newFixture(t)
	for i := range artifactCount {
		name, data := artifact.Name(fmt.Sprint("s00/map", i)), []byte("map")
		version := protocol.Version{Name: "v1", Size: uint32(len(data)), Digest: message.ComputeDigest(data)}
		f.stampAndApply(&Command{Request: &protocol.Request{Nonce: uint64(1000 + i), Operation: &protocol.StoreVersion{Artifact: name, Version: version, Payload: data}}, MaxArtifactBytes: f.limits.MaxArtifactBytes})
		f.mustSubmit(&protocol.Request{Operation: &protocol.Assign{Artifact: name, ID: "all", To: "class=tugger", Version: "v1"}})
	}
	for i := range joinCount {
		enrollment := &protocol.Enroll{Name: fmt.Sprint("tugger-", i), Class: "tugger"}
		copy(enrollment.PublicKey[:], enrollment.Name)
		f.mustSubmit(&protocol.Request{Operation: enrollment})
	}
	return f
}

func TestRosterChangeVisitsNoUnchangedPublication(t *testing.T) {
	countAllocations := func(joinCount int) float64 {
		f := newJoinedFixture(t, 2, joinCount)
		return testing.AllocsPerRun(5, func() {
			f.Artifacts.Basis.RosterVersion = 0
			f.Artifacts.PublishArtifacts()
		})
	}
	if few, many := countAllocations(5), countAllocations(50); many > few {
		t.Errorf("a change of the roster makes %v allocations after 50 enrollments, expected at most the %v after 5", many, few)
	}
}

func BenchmarkRelabelBesideArtifacts(b *testing.B) {
	f := newJoinedFixture(b, 64, 500)
	for i := 0; b.Loop(); i++ {
		f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "tugger-0", Set: map[string]string{"shift": fmt.Sprint(i)}}})
	}
}
