package ledger

import (
	"cmp"
	"testing"
	"time"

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
	decoded, err := f.decodeSnapshot(serializeView(f.t, f.captureSnapshot()), &messageView{})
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
		"enrollment":       {&Enroll{Name: "spare", Class: "robot", PublicKey: identity.PublicKey{1}}, nil, &SetLabels{Name: "unknown"}},
		"removal":          {&Remove{Name: "s00-robot-0", IsOffSite: true}, nil, &SetLabels{Name: "unknown"}},
		"rejected publish": {rejected, nil, rejected},
		"cancelled call":   {&CancelCall{}, &Remove{Name: "s00-robot-0", IsOffSite: true}, &CancelCall{}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			issued := f.takeTicket()
			f.submitRequest(&Request{Nonce: 1, Ticket: issued, Operation: test.original})
			f.restoreFromSnapshot()
			for number := range uint64(maxNonceCount) {
				f.submitRequest(&Request{Nonce: 10 + number, Operation: test.filler})
			}
			f.restoreFromSnapshot()
			expectError(t, f.submitRequest(&Request{Nonce: 1, Ticket: issued, Operation: cmp.Or(test.delayed, test.original)}).err, Gone, TicketParameter)
			f.mustSubmit(&Request{Nonce: 2, Ticket: f.takeTicket(), Operation: &SetPositions{}})
			f.mustSubmit(&Request{Nonce: 3, Ticket: f.takeTicket(), Operation: &Immobilize{Name: "s00-robot-0"}})
		})
	}
}

func TestDelayedCloseAndReleaseWithoutATicketEndNoNewerClosure(t *testing.T) {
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

func TestSnapshotWithEveryNonceClassFullIsRestored(t *testing.T) {
	f, _ := newLapsingFixture(t)
	const resultCount = int(nonceClassCount) * maxNonceCount
	for index := range resultCount {
		f.nonces.addResult(nonceResult{Nonce: uint64(index + 1), Class: nonceClass(index / maxNonceCount)})
	}
	f.restoreFromSnapshot()
	expectEqual(t, "result count", resultCount, len(f.nonces.results))
}

func TestEvictionRevivesNoWithdrawnImmobilization(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Request{Nonce: 1, Ticket: f.takeTicket(), Operation: newStatement()}
	f.mustSubmit(statement)
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: newStatement()})
	}
	f.mustSubmit(&Request{Nonce: 2, Operation: &Immobilize{Name: orderedRobot}})
	expectError(t, f.submitRequest(statement).err, Gone, TicketParameter)
	expectEqual(t, "immobilization", nil, f.members.states[robot0].Immobilization)
}
