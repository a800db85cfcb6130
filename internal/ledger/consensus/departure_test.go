package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// stopOrderly sends the departure, which may be lost or delayed like any message, and ends the run.
func (n *node) stopOrderly() {
	c := n.cluster
	recipient, data := n.group.EncodeDeparture()
	for _, other := range c.listOthers(n) {
		if other.name != recipient || c.isBlocked != nil && c.isBlocked(n, other, data) || c.random.Float64() < c.lossRate {
			continue
		}
		delay := c.options.oneWayDelay
		if c.random.Float64() < c.delayRate {
			delay += c.drawDuration(5 * time.Second)
		}
		other.scheduleInRun(other.machine, delay, func() { mustSucceed(other.group.HandleDeparture(n.name, data)) })
	}
	n.cutPower()
}

func TestOrderlyRestartDuringAnOutageResumesTheHistory(t *testing.T) {
	for seed := range uint64(12) {
		c, _ := startConverged(t, clusterOptions{seed: seed, voterCount: 3})
		failed := c.nodes[seed%3]
		restarted := c.listOthers(failed)[seed%2]
		failed.cutPower()
		for range 2 {
			c.runFor(2 * time.Second)
			c.commitEntries(3)
			restarted.stopOrderly()
			if seed >= 6 {
				restarted.disk = store.NewMemFS()
			}
			restarted.startGroup()
			c.runFor(5 * time.Second)
			c.waitUntil("a node leads", time.Second, func() bool { return c.findLeader() != nil })
		}
		failed.startGroup()
		c.waitUntilConverged(3 * time.Second)
	}
}

func TestDepartureDoesNotLetALaggingVoterResume(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	lagging, restarted := c.listOthers(leader)[0], c.listOthers(leader)[1]
	c.partitionNetwork(lagging)
	c.commitEntries(3)
	leader.cutPower()
	c.isBlocked = nil
	restarted.stopOrderly()
	restarted.restartWithDisk(store.NewMemFS())
	c.requireNoLeaderFor(20 * time.Second)
	leader.startGroup()
	c.waitUntilConverged(3 * time.Second)
}

func TestOneDepartureDoesNotLetBothPeersResume(t *testing.T) {
	c, first := startConverged(t, clusterOptions{voterCount: 3})
	second, restarted := c.listOthers(first)[0], c.listOthers(first)[1]
	c.runFor(time.Second)
	restarted.stopOrderly()
	c.runFor(time.Second)
	c.partitionNetwork(second)
	restarted.startGroup()
	c.runFor(5 * time.Second)
	c.commitEntries(3)
	first.cutPower()
	restarted.restartWithDisk(store.NewMemFS())
	c.isBlocked = nil
	c.requireNoLeaderFor(20 * time.Second)
	first.startGroup()
	c.waitUntilConverged(3 * time.Second)
}

func TestRandomFaultsWithOrderlyRestarts(t *testing.T) {
	for seed := uint64(1); seed <= *seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := drawClusterOptions(seed)
			options.voterCount, options.remoteCount, options.spareCount = 3, options.remoteCount%3, min(options.spareCount, 2)
			f := &faultInjector{cluster: startCluster(t, options), backups: map[string][]*store.MemFS{}}
			stopLoad := f.startLoad(40*time.Millisecond, 200)
			for range 30 {
				f.runFor(f.drawDuration(time.Second))
				f.injectFault()
				if restarted := pickOne(f.random, f.nodes...); restarted.isRunning() && f.findLeader() != nil && f.random.IntN(2) == 0 {
					isolated := pickOne(f.random, f.listOthers(restarted)...)
					if f.random.IntN(2) == 0 {
						f.partitionNetwork(isolated)
						f.runFor(pickOne(f.random, 0, time.Second))
					}
					f.backups[restarted.name] = append(f.backups[restarted.name], restarted.disk.Clone())
					restarted.stopOrderly()
					f.partitionNetwork(isolated)
					restarted.startGroup()
					f.damageDisk(restarted)
					f.runFor(2*time.Second + f.drawDuration(2*time.Second))
					if restarted.isRunning() && f.random.IntN(2) == 0 {
						f.partitionNetwork(pickOne(f.random, f.listOthers(restarted)...))
						f.damageDisk(restarted)
						f.runFor(4 * time.Second)
					}
				}
			}
			f.repairAll()
			f.lossRate, f.duplicationRate, f.delayRate = 0, 0, 0
			f.runFor(5 * time.Second)
			stopLoad()
			f.waitUntilConverged(40 * time.Second)
		})
	}
}
