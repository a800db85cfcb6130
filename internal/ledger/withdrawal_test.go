package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func newRefusal(id message.ID, incarnation receipt.Incarnation) receipt.Fact {
	fact := newFact(id, receipt.Refused, incarnation, robot0)
	fact.First = fact.Last
	return fact
}

func TestRefusalWithdrawsAConfirmationUntilTheNextStart(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mergeFacts("s00", newRefusal(query.ID, 1))
	f.expectClearance(query, "robot-0:refused")
	expectEqual(t, "state", PeerDelivered, f.mustGetPeer(query.ID, "s00-robot-0").State)
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 1, robot0)) // A relay repeats the earlier claim.
	f.expectClearance(query, "robot-0:refused")
	expectEqual(t, "proposed repeats", 0, len(f.reduceFacts(f.own, []receipt.Fact{newRefusal(query.ID, 1)})))

	f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: firstStart}})
	f.elapsed += silenceTimeout + time.Second
	f.grantKey(robot0, 0)
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 2, robot0), newRefusal(query.ID, 1))
	f.expectClearance(query, "clear")
}

func TestWithdrawalConcernsOnlyItsOwnClosure(t *testing.T) {
	f, query := newLapsingFixture(t)
	for range 3 {
		f.mergeFacts("s00", newRefusal(query.ID, 1))
		query.ID = f.mustPublish(newClosure("z0"))
		f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 1, robot0, robot2))
		f.expectClearance(query, "clear")
	}
	expectEqual(t, "stored withdrawals", 1, len(f.members.states[robot0].Withdrawals))
}

// A relay repeats both claims when the start gets the key, and the ledger may commit the confirmation first.
func TestRefusalOfAStartThatWaitsForItsKeyIsAWithdrawal(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: firstStart}})
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 2, robot0), newRefusal(query.ID, 2))
	f.elapsed += silenceTimeout + time.Second
	f.grantKey(robot0, 0)
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 2, robot0))
	f.expectClearance(query, "robot-0:refused")
}
