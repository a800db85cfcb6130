package consensus

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestSoleVoterThatLearnsOfLeaderlessVotersDoesNotDiscardTheirLogs(t *testing.T) {
	for seed := range uint64(32) {
		c, first, _ := startGrownCluster(t, seed)
		voters, expected := first.rosterVoters, first.machine.state
		c.history.isSuspended, first.rosterVoters = true, nil
		c.partitionNetwork(first)
		first.restartWithDisk(store.NewMemFS())
		c.waitUntil("the wiped voter leads", time.Second, first.group.IsLeader)
		for range 50 {
			mustSucceed(first.proposeEntry(100))
		}
		for _, n := range c.listOthers(first) {
			n.restartGroup()
		}
		c.runFor(time.Second)
		c.isBlocked = nil
		c.runFor(time.Second + c.drawDuration(time.Second))
		mustSucceed(first.proposeVoters(voters))
		c.waitUntil("the wiped voter leaves its history", time.Second, func() bool { return first.machine.state.count <= expected.count })
		c.history.isSuspended = false
		c.waitUntilConverged(5 * time.Second)
	}
}
