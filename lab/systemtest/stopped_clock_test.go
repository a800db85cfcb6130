package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestStoppedClocksOfRelaysNeverLowerStaleness(t *testing.T) {
	t.Parallel()
	const firstRelay, secondRelay = "s00-relay-0000", "s00-relay-0001"
	// Each path leads from the robot toward the ledger, and all of its nodes are paused.
	paths := map[string]func(leader, follower string) []string{
		"leader":             func(leader, _ string) []string { return []string{leader} },
		"follower":           func(_, follower string) []string { return []string{follower} },
		"relay":              func(_, _ string) []string { return []string{firstRelay} },
		"relay and leader":   func(leader, _ string) []string { return []string{firstRelay, leader} },
		"relay and follower": func(_, follower string) []string { return []string{firstRelay, follower} },
		"two relays":         func(_, _ string) []string { return []string{secondRelay, firstRelay} },
	}
	for name, selectPath := range paths {
		// The robot's link survives the first pause, and is replaced after the second.
		for _, pause := range []time.Duration{1200 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprintf("%s for %v", name, pause), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
				leader := f.findLeader("s00")
				path := selectPath(leader, excludeNames(f.listNodes("s00-gateway"), leader)[0])
				chain := append([]string{robot1}, path...)
				f.restrictToChain(chain)
				resume, pausedAt := f.injectFault(scenario.ActionStopClock, path...), f.Now()
				f.Run(pause)
				f.cutPaths(chain, excludeNames(f.listNodes(""), chain...))
				resume()
				for deadline := f.Now() + 10*time.Second; f.Now() < deadline; f.Run(pollInterval) {
					if staleness := f.GetHealth(robot1).Staleness; staleness < f.Now()-pausedAt {
						t.Fatalf("staleness is %v, although the robot has had no path to a quorum for %v", staleness, f.Now()-pausedAt)
					}
				}
				f.SetFilter(nil)
				f.waitUntil(settleTimeout, "the robot is fresh", func() bool { return f.GetHealth(robot1).Staleness < time.Second })
			})
		}
	}
}

// restrictToChain lets each node of chain but the last reach only its neighbors in it, and waits until the first is fresh.
func (f *testFleet) restrictToChain(chain []string) {
	f.t.Helper()
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		first, second := slices.Index(chain, from.Name), slices.Index(chain, to.Name)
		lower, higher := min(first, second), max(first, second)
		return higher < 0 || lower < 0 && higher == len(chain)-1 || lower >= 0 && higher == lower+1
	})
	f.Run(settleTimeout)
	f.waitUntil(time.Minute, chain[0]+" is fresh", func() bool { return f.GetHealth(chain[0]).Staleness < time.Second })
}

func TestUsualStalenessLeavesAMarginBelowTwoSeconds(t *testing.T) {
	t.Parallel()
	const limit = 1400 * time.Millisecond
	for relayCount := range 3 {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
		follower := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[0]
		f.restrictToChain(slices.Concat([]string{robot1}, []string{"s00-relay-0001", "s00-relay-0000"}[2-relayCount:], []string{follower}))
		var maxStaleness time.Duration
		for deadline := f.Now() + time.Minute; f.Now() < deadline; f.Run(pollInterval) {
			maxStaleness = max(maxStaleness, f.GetHealth(robot1).Staleness)
		}
		t.Logf("behind a follower and %d relays, staleness reaches %v", relayCount, maxStaleness)
		if maxStaleness > limit {
			t.Errorf("expected at most %v", limit)
		}
	}
}
