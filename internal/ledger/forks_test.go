package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The partial log of a voter that catches up ends before the recovery, as that of a fork does.
func TestInterruptedCatchUpAfterARecoveryDeclaresNoLoss(t *testing.T) {
	c := newTestCluster(t, Limits{})
	// The log before the recovery needs several append messages.
	payload := make([]byte, 900)
	for range 500 {
		c.mustCall(&Request{Operation: newPublish("class=robot", func(p *Publish) {
			p.Payload, p.Size, p.Digest = payload, uint32(len(payload)), message.ComputeDigest(payload)
		})})
	}
	survivor, wiped := c.waitForLeader(), c.findFollower()
	earlierEpoch := survivor.replica.state.Epoch
	for _, node := range c.nodes {
		if node != survivor {
			node.cutPower()
		}
	}
	c.runFor(5 * time.Second)
	survivor.submitRequest(&Request{Operation: &Recover{}})
	c.waitForLeader()
	c.runFor(time.Minute)
	expected := survivor.replica.state.History.DeclaredAt
	expectEqual(t, "the recovery has declared a loss", true, expected != 0)

	wiped.disk = store.NewMemFS()
	wiped.startReplica()
	survivor.submitRequest(&Request{Operation: &SetVoters{Names: []string{survivor.name, wiped.name}}})
	c.waitUntil("the wiped voter applies entries from before the recovery", func() bool { return wiped.replica.state.Epoch == earlierEpoch })
	wiped.isIsolated, wiped.events = true, nil
	c.runFor(5 * time.Second)
	_, leaderTerm := survivor.replica.Leader()
	report, _ := wiped.replica.ReportEndedHistory(leaderTerm)
	expectEqual(t, "the wiped voter reports an ended history", true, report != nil)
	c.mustCall(report)
	expectEqual(t, "time of the last declared loss", expected, survivor.replica.state.History.DeclaredAt)
}
