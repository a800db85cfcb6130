package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

type datedFS struct {
	store.FS
	birthTime int64
}

func (d datedFS) GetBirthTime(name string) (int64, error) {
	_, err := store.ReadFile(d.FS, name)
	return d.birthTime, err
}

func (n *testNode) getFiles() store.FS {
	if n.birthTime == 0 {
		return n.disk
	}
	return datedFS{FS: n.disk, birthTime: n.birthTime}
}

func TestColdStartFromCopiedFilesCountsAsLostHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	restartVoters := func(birthTime int64, restarted ...*testNode) (hasLostHistory bool) {
		for _, n := range restarted {
			n.cutPower()
			n.birthTime = birthTime
		}
		for _, n := range restarted {
			n.startReplica()
		}
		c.runFor(10 * time.Second)
		current := c.waitForLeader().replica.state
		return current.History.LossEpoch == current.Epoch
	}
	expectEqual(t, "loss after the first start with birth times", false, restartVoters(1, c.nodes...))
	expectEqual(t, "loss after a cold start", false, restartVoters(1, c.nodes...))
	for _, n := range c.nodes {
		expectEqual(t, "loss after one voter is restored", false, restartVoters(2, n))
	}
	expectEqual(t, "loss after a cold start of voters that had caught up", false, restartVoters(2, c.nodes...))
	expectEqual(t, "loss after all voters are restored", true, restartVoters(3, c.nodes...))
	expectEqual(t, "loss after the next cold start", false, restartVoters(3, c.nodes...))
}
