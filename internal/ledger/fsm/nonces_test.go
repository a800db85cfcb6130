package fsm

import (
	"cmp"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestPositionUpdatesEvictNoResultOfACommand(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &protocol.Request{Nonce: 1, Operation: &protocol.Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	f.mustSubmit(&protocol.Request{Nonce: 2, Operation: &protocol.Immobilize{Name: "s00-robot-0"}})
	for number := range uint64(MaxNonceCount) {
		f.mustSubmit(&protocol.Request{Nonce: 10 + number, Operation: &protocol.SetPositions{}})
	}
	f.mustSubmit(statement)
	ledgertest.ExpectEqual(t, "immobilization", nil, f.Members.States[ledgertest.Robot0].Immobilization)
}

func (f *fixture) restoreFromSnapshot() {
	decoded, err := f.decodeSnapshot(ledgertest.SerializeView(f.t, f.CaptureSnapshot()), &messages.View{})
	if err != nil {
		f.t.Fatalf("decode snapshot: %v", err)
	}
	f.State = decoded.FinishRestore()
}

func TestDelayedCopyOfAnEvictedCallIsRefused(t *testing.T) {
	testtier.SkipUnlessLong(t)
	rejected := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject, p.IfLatest = "z0", protocol.IfLatestNone })
	for name, test := range map[string]struct{ original, delayed, filler protocol.Operation }{
		"command":          {&protocol.Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}, nil, &protocol.SetLabels{Name: "unknown"}},
		"position update":  {&protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}}, nil, &protocol.SetPositions{}},
		"enrollment":       {&protocol.Enroll{Name: "spare", Class: "robot", PublicKey: identity.PublicKey{1}}, nil, &protocol.SetLabels{Name: "unknown"}},
		"removal":          {&protocol.Remove{Name: "s00-robot-0", IsOffSite: true}, nil, &protocol.SetLabels{Name: "unknown"}},
		"rejected publish": {rejected, nil, rejected},
		"cancelled call":   {&protocol.CancelCall{}, &protocol.Remove{Name: "s00-robot-0", IsOffSite: true}, &protocol.CancelCall{}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			issued := f.takeTicket()
			f.submitRequest(&protocol.Request{Nonce: 1, Ticket: issued, Operation: test.original})
			f.restoreFromSnapshot()
			for number := range uint64(MaxNonceCount) {
				f.submitRequest(&protocol.Request{Nonce: 10 + number, Operation: test.filler})
			}
			f.restoreFromSnapshot()
			ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Nonce: 1, Ticket: issued, Operation: cmp.Or(test.delayed, test.original)}).Err, protocol.Gone, protocol.TicketParameter)
			f.mustSubmit(&protocol.Request{Nonce: 2, Ticket: f.takeTicket(), Operation: &protocol.SetPositions{}})
			f.mustSubmit(&protocol.Request{Nonce: 3, Ticket: f.takeTicket(), Operation: &protocol.Immobilize{Name: "s00-robot-0"}})
		})
	}
}

func TestSnapshotWithEveryNonceClassFullIsRestored(t *testing.T) {
	f, _ := newLapsingFixture(t)
	const resultCount = int(nonceClassCount) * MaxNonceCount
	for index := range resultCount {
		f.Nonces.AddResult(NonceResult{Nonce: uint64(index + 1), Class: nonceClass(index / MaxNonceCount)})
	}
	f.restoreFromSnapshot()
	ledgertest.ExpectEqual(t, "result count", resultCount, len(f.Nonces.Results))
}

func TestEvictionRevivesNoWithdrawnImmobilization(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &protocol.Request{Nonce: 1, Ticket: f.takeTicket(), Operation: newStatement()}
	f.mustSubmit(statement)
	for number := range uint64(MaxNonceCount) {
		f.mustSubmit(&protocol.Request{Nonce: 10 + number, Operation: newStatement()})
	}
	f.mustSubmit(&protocol.Request{Nonce: 2, Operation: &protocol.Immobilize{Name: orderedRobot}})
	ledgertest.ExpectError(t, f.submitRequest(statement).Err, protocol.Gone, protocol.TicketParameter)
	ledgertest.ExpectEqual(t, "immobilization", nil, f.Members.States[ledgertest.Robot0].Immobilization)
}
