package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func newRefusal(id message.ID, incarnation receipt.Incarnation) receipt.Fact {
	fact := ledgertest.NewFact(id, receipt.Refused, incarnation, ledgertest.Robot0)
	fact.First = fact.Last
	return fact
}

func TestRefusalWithdrawsAConfirmationUntilTheNextStart(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mergeFacts("s00", newRefusal(query.ID, 1))
	f.expectClearance(query, "robot-0:refused")
	ledgertest.ExpectEqual(t, "state", protocol.PeerDelivered, f.mustGetPeer(query.ID, "s00-robot-0").State)
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot0)) // A relay repeats the earlier claim.
	f.expectClearance(query, "robot-0:refused")
	ledgertest.ExpectEqual(t, "proposed repeats", 0, len(f.ReduceFacts(f.Own, []receipt.Fact{newRefusal(query.ID, 1)})))

	f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: 2, Expected: ledgertest.FirstStart}})
	f.elapsed += protocol.SilenceTimeout + time.Second
	f.grantKey(ledgertest.Robot0)
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 2, ledgertest.Robot0), newRefusal(query.ID, 1))
	f.expectClearance(query, "clear")
}

func TestWithdrawalConcernsOnlyItsOwnClosure(t *testing.T) {
	f, query := newLapsingFixture(t)
	for range 3 {
		f.mergeFacts("s00", newRefusal(query.ID, 1))
		query.ID = f.mustPublish(ledgertest.NewClosure("z0"))
		f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot0, ledgertest.Robot2))
		f.expectClearance(query, "clear")
	}
	ledgertest.ExpectEqual(t, "stored withdrawals", 1, len(f.Members.States[ledgertest.Robot0].Withdrawals))
}

// A relay repeats both claims when the start gets the key, and the ledger may commit the confirmation first.
func TestRefusalOfAStartThatWaitsForItsKeyIsAWithdrawal(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: 2, Expected: ledgertest.FirstStart}})
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 2, ledgertest.Robot0), newRefusal(query.ID, 2))
	f.elapsed += protocol.SilenceTimeout + time.Second
	f.grantKey(ledgertest.Robot0)
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 2, ledgertest.Robot0))
	f.expectClearance(query, "robot-0:refused")
}
