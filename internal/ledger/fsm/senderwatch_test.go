package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Nothing tells this ledger of its loss, and the sender has reached the lost sequence again.
func TestSenderWatchSkipsNoSequenceThatALossHasReused(t *testing.T) {
	f := newFixture(t)
	f.mustPublish(ledgertest.NewPublish("class=robot"))
	kept, snapshot := f.takeTicket(), ledgertest.SerializeView(t, f.CaptureSnapshot())
	f.mustPublish(ledgertest.NewPublish("class=robot"))
	lost := f.takeTicket()
	decoded, err := f.decodeSnapshot(snapshot, &messages.View{})
	ledgertest.ExpectEqual(t, "error", nil, err)
	f.State = decoded.FinishRestore()
	f.setEpoch(f.Epoch + 1<<20)
	for range 3 {
		f.mustPublish(ledgertest.NewPublish("class=robot"))
	}
	for name, test := range map[string]struct {
		query         protocol.SenderQuery
		expectedFirst uint64
		isRewound     bool
	}{
		"new watch":                {protocol.SenderQuery{}, 1, false},
		"kept ticket":              {protocol.SenderQuery{FirstSequence: 2, Ticket: kept}, 2, false},
		"lost ticket":              {protocol.SenderQuery{FirstSequence: 3, Ticket: lost}, 1, true},
		"lost ticket at the start": {protocol.SenderQuery{FirstSequence: 1, Ticket: lost}, 1, true},
		"no ticket":                {protocol.SenderQuery{FirstSequence: 3}, 1, true},
		"unused sequence":          {protocol.SenderQuery{FirstSequence: 6, Ticket: f.takeTicket()}, 1, true},
	} {
		test.query.Sender = ledgertest.TestSender
		if first, isRewound := f.FindWatchStart(&test.query); first != test.expectedFirst || isRewound != test.isRewound {
			t.Errorf("%s: the watch starts at %d with isRewound %t", name, first, isRewound)
		}
	}
}

func TestSenderWatchIsRewoundByTheRecoveredTailOfADeposedLeader(t *testing.T) {
	deposed, elected := newFixture(t), newFixture(t)
	shared := deposed.takeTicket()
	elected.ApplyElection()
	for _, f := range []*fixture{deposed, elected} {
		f.mustPublish(ledgertest.NewPublish("class=robot"))
	}
	deposed.recoverHistory(0)
	deposed.stampAndApply(&Command{Epoch: 9})
	_, isRewound := deposed.FindWatchStart(&protocol.SenderQuery{Sender: ledgertest.TestSender, FirstSequence: 2, Ticket: elected.takeTicket()})
	ledgertest.ExpectEqual(t, "rewound with a ticket of the successor", true, isRewound)
	_, isRewound = deposed.FindWatchStart(&protocol.SenderQuery{Sender: ledgertest.TestSender, FirstSequence: 1, Ticket: shared})
	ledgertest.ExpectEqual(t, "rewound with a ticket from before the election", false, isRewound)
}
