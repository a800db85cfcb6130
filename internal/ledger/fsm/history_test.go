package fsm

import (
	"strconv"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
)

func TestLedgerThatIsRecoveredWithoutALogHasNoPositions(t *testing.T) {
	s := NewState(Config{SiteName: "s00", Observer: &payloadCounter{}})
	s.ApplyCharter(charter.Charter{History: history.Identity{Number: 2, ID: 1}, Kind: charter.Recover, Roster: ledgertest.NewTestRoster("s00", 4)}, history.Position{})
	s.ApplyCommand(&Command{Epoch: 1})
	ledgertest.ExpectEqual(t, "positioned members", 0, s.Members.Positioned.Len())
}

func TestDelayedCopyOfACallChangesNothing(t *testing.T) {
	f := newFixture(t)
	newCall := func(callID string, request protocol.Request) *protocol.Request {
		request.Nonce = protocol.ComputeNonce(callID, &request)
		return &request
	}
	publish := protocol.Request{Operation: ledgertest.NewPublish("site=s00,zone=empty", func(p *protocol.Publish) { p.IdempotencyKey = "key" })}
	moveTo := func(zone string) protocol.Request {
		return protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {zone}}}}
	}
	ledgertest.ExpectError(t, f.submitRequest(newCall("first", publish)).Err, protocol.Invalid, "to")
	f.mustSubmit(newCall("first", moveTo("z1")))
	f.mustSubmit(newCall("first", moveTo("empty")))
	for number := range MaxNonceCount {
		f.mustSubmit(newCall(strconv.Itoa(number), protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"z0"}}}))
	}
	f.mustSubmit(newCall("first", moveTo("z1")))
	ledgertest.ExpectError(t, f.submitRequest(newCall("first", publish)).Err, protocol.Invalid, "to")
	ledgertest.ExpectEqual(t, "targets of a retry with the same key", 1, f.mustSubmit(newCall("second", publish)).Entry.RequiredCount)
}
