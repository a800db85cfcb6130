package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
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

func TestPauseAcrossAChangeOfLeaderDoesNotDelayExpiry(t *testing.T) {
	var follower clock
	first, second := stamp{ClockID: 1}, stamp{ClockID: 2, Lower: lowerTime(time.Second)}
	follower.observeStamp(0, &stamp{}, &first)
	resumedAt := monotonic.Time(time.Minute)
	follower.observeStamp(resumedAt, &first, &second)
	var symptom error
	if delay := time.Minute - time.Duration(follower.getLower(resumedAt)); delay > 30*time.Second {
		symptom = fmt.Errorf("the follower's lower clock is %v behind, which delays expiry if it leads before the next stamp", delay)
	}
	knownbug.ExpectFailure(t, "LEDGER-11", symptom)
}
