package ledger

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestPositionUpdatesEvictNoResultOfACommand(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Request{Nonce: 1, Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	f.mustSubmit(&Request{Nonce: 2, Operation: &Immobilize{Name: "s00-robot-0"}})
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: &SetPositions{}})
	}
	f.mustSubmit(statement)
	expectEqual(t, "immobilization", nil, f.members.states[robot0].Immobilization)
}

func (f *fixture) restoreFromSnapshot() {
	decoded, err := f.decodeSnapshot(serializeView(f.t, f.captureSnapshot()), &snapshotView{})
	if err != nil {
		f.t.Fatalf("decode snapshot: %v", err)
	}
	f.state = decoded.finishRestore()
}

func TestDelayedCopyOfAnEvictedCallIsRefused(t *testing.T) {
	rejected := newPublish("class=robot", func(p *Publish) { p.Subject, p.IfLatest = "z0", IfLatestNone })
	for name, test := range map[string]struct{ original, delayed, filler Operation }{
		"command":          {&Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}, nil, &SetLabels{Name: "unknown"}},
		"position update":  {&SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}}, nil, &SetPositions{}},
		"rejected publish": {rejected, nil, rejected},
		"cancelled call":   {&CancelCall{}, &Remove{Name: "s00-robot-0", IsOffSite: true}, &CancelCall{}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.submitRequest(&Request{Nonce: 1, CallTime: 1000, Operation: test.original})
			f.restoreFromSnapshot()
			for number := range uint64(maxNonceCount) {
				f.submitRequest(&Request{Nonce: 10 + number, Operation: test.filler})
			}
			f.restoreFromSnapshot()
			expectError(t, f.submitRequest(&Request{Nonce: 1, CallTime: 1000, Operation: cmp.Or(test.delayed, test.original)}).err, Gone, callIDParameter)
			f.mustSubmit(&Request{Nonce: 2, CallTime: 1001, Operation: &SetPositions{}})
			f.mustSubmit(&Request{Nonce: 3, CallTime: 1001, Operation: &Immobilize{Name: "s00-robot-0"}})
		})
	}
}

func TestDelayedCloseAndReleaseWithoutACallTimeEndNoNewerClosure(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	closing := &Request{Nonce: 1, Caller: "door", Operation: &CloseZone{Zone: "z0", Holder: "door"}}
	release := newRelease("door", c.mustCall(closing).ClosureID, "")
	release.Nonce = 2
	c.mustCall(release)
	c.closeZone("door", "")
	for _, node := range c.nodes {
		for number := range uint64(maxNonceCount) {
			node.replica.state.nonces.addResult(nonceResult{Nonce: 10 + number, Class: zoneChanges})
		}
	}
	c.mustCall(closing)
	expectError(t, c.callLeader(release).getLast().Err, PreconditionFailed, "closure_id")
}

func TestDelayedCommandWithoutACallTimeChangesNothing(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Request{Nonce: 1, Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: &Immobilize{Name: "s00-robot-0"}})
	}
	f.submitRequest(statement)
	expectEqual(t, "immobilization", nil, f.members.states[robot0].Immobilization)
}

func TestOtherCommandsEvictNoResultOfAnUndatedEnrollmentOrRemoval(t *testing.T) {
	f, _ := newLapsingFixture(t)
	newEnrollment := func(key byte) *Request {
		return &Request{Nonce: uint64(key), Operation: &Enroll{Name: "spare", Class: "robot", Role: identity.Leaf, PublicKey: identity.PublicKey{key, 1, 2, 3}}}
	}
	removal := &Request{Nonce: 3, Operation: &Remove{Name: "spare", IsOffSite: true}}
	for _, request := range []*Request{newEnrollment(1), removal, newEnrollment(2)} {
		f.mustSubmit(request)
	}
	for number := range uint64(maxNonceCount) {
		f.submitRequest(&Request{Nonce: 10 + 2*number, Operation: &SetLabels{Name: "unknown"}})
		f.mustSubmit(&Request{Nonce: 11 + 2*number, Operation: &Immobilize{Name: "s00-robot-0", Reason: "parked", Duration: time.Hour}})
	}
	f.restoreFromSnapshot()
	version := f.own.getRoster().Version
	for _, delayed := range []*Request{removal, newEnrollment(1)} {
		f.mustSubmit(delayed)
		expectEqual(t, "roster version", version, f.own.getRoster().Version)
	}
}

func TestSnapshotWithEveryNonceClassFullIsRestored(t *testing.T) {
	f, _ := newLapsingFixture(t)
	const resultCount = int(nonceClassCount) * maxNonceCount
	for index := range resultCount {
		f.nonces.addResult(nonceResult{Nonce: uint64(index + 1), Class: nonceClass(index / maxNonceCount)})
	}
	f.restoreFromSnapshot()
	expectEqual(t, "result count", resultCount, len(f.nonces.results))
}

func TestUndatedImmobilizationsEvictNoResultOfAWithdrawnOne(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Request{Nonce: 1, Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: statement.Operation})
	}
	f.mustSubmit(&Request{Nonce: 2, Operation: &Immobilize{Name: "s00-robot-0"}})
	var symptom error
	if f.submitRequest(statement); f.members.states[robot0].Immobilization != nil {
		symptom = errors.New("the delayed copy restored a withdrawn immobilization")
	}
	knownbug.ExpectFailure(t, "REVIEW-2", symptom)
}

func TestEvictedCallOfAClockThatIsAheadRefusesNoCurrentCall(t *testing.T) {
	for _, lead := range []time.Duration{3 * time.Second, time.Hour} {
		f, _ := newLapsingFixture(t)
		evicted := &Request{Nonce: 1, CallTime: (f.Stamp.Wall + wallTime(lead)).toCallTime(), Operation: &SetPositions{}}
		f.mustSubmit(evicted)
		f.restoreFromSnapshot()
		f.elapsed += 10 * time.Second
		for number := range uint64(maxNonceCount) {
			f.mustSubmit(&Request{Nonce: 10 + number, Operation: &SetPositions{}})
		}
		f.mustSubmit(&Request{Nonce: 2, CallTime: (f.Stamp.Wall - wallTime(4*time.Second)).toCallTime(), Operation: &SetPositions{}})
		if lead < time.Hour {
			expectError(t, f.submitRequest(evicted).err, Gone, callIDParameter)
		}
	}
}
