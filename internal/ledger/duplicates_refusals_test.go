package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (c *testCluster) publishAroundAClosure() (ids []message.ID) {
	for _, request := range []*Publish{newPublish("class=robot,site=s00"), newClosure("z1"), newPublish("class=robot,site=s00")} {
		request.Sender = "s00/other"
		ids = append(ids, c.mustCall(&Request{Operation: request}).Status.ID)
	}
	return ids
}

// expectRefusals merges one refusal of ids by robot1 and incarnation of robot0, and checks which of them robot0 has then refused.
func (c *testCluster) expectRefusals(ids []message.ID, incarnation receipt.Incarnation, expected ...bool) {
	c.t.Helper()
	leader, fact := c.waitForLeader(), newFact(ids[len(ids)-1], receipt.Refused, 1, robot0, robot1)
	fact.Incarnations[0] = incarnation
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{fact}, true)
	c.runFor(100 * time.Millisecond)
	var actual []bool
	for _, id := range ids {
		e, _ := leader.replica.state.findEntry(id)
		actual = append(actual, e.progress.receipts.findRefusal(robot0) != nil)
		expectEqual(c.t, "robot1 has refused", true, e.progress.receipts.findRefusal(robot1) != nil)
	}
	expectEqual(c.t, "refusals of robot0", expected, actual)
}

func TestDuplicateRefusesOnlyClosuresUntilItEnds(t *testing.T) {
	c, query := newDuplicateCluster(t)
	ids := c.publishAroundAClosure()
	c.expectRefusals(ids, 2, false, true, false)
	c.runStarts(query, 2*duplicateTimeout, 1)
	c.expectRefusals(ids, 1, true, true, true)
}

func TestReplacedMachineRefusesOnlyClosuresBeforeItIsDetected(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	c.expectRegistration(20, secondAddress, false)
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: 20}})
	c.expectRegistration(20, secondAddress, true)
	ids, current := c.publishAroundAClosure(), c.waitForLeader().replica.state.members.states[robot0].Incarnation
	c.expectRefusals(ids, current-1, false, true, false)
	c.expectRefusals(ids, current, true, true, true)
}
