package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestOneFaultyDeviceCannotDeclareLostHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	invented := c.mustCall(&Request{Operation: newPublish("site=s00")}).Status.ID
	invented.Serial.Sequence++
	for _, n := range c.nodes {
		n.cutPower()
		n.startReplica()
	}
	c.runFor(10 * time.Second)
	leader := c.waitForLeader()
	expectEqual(t, "LossEpoch before the claim", 0, leader.replica.state.History.LossEpoch)
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(invented, receipt.Delivered, 1, robot0)}, false)
	c.runFor(time.Second)
	var symptom error
	if leader.replica.state.History.LossEpoch != 0 {
		symptom = errors.New("one false claim has made the ledger declare lost history")
	}
	knownbug.ExpectFailure(t, "K26", symptom)
}
