package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// A relay or a leader that fails around a restart reports the former start late, or misses the grant of the key.
func TestRestartBesideAFaultRegainsTheLeaseAndIsNoDuplicate(t *testing.T) {
	t.Parallel()
	for victimName, listVictims := range map[string]func(*testFleet) []string{
		"relay":    func(f *testFleet) []string { return []string{f.GetHealth(robot1).Primary} },
		"leader":   func(f *testFleet) []string { return []string{f.findLeader("s00")} },
		"gateways": func(f *testFleet) []string { return f.listNodes("s00-gateway") },
	} {
		for _, action := range []scenario.Action{scenario.ActionPause, scenario.ActionIsolate, scenario.ActionKill} {
			t.Run(fmt.Sprint(victimName, " ", action), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
				// A negative delay puts the fault before the restart.
				for _, delay := range []time.Duration{-100 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second, 3700 * time.Millisecond} {
					for _, duration := range []time.Duration{time.Second, 4 * time.Second} {
						closure, victims := f.publishMessage(protocol.Publish{Subject: "z00"}), listVictims(f)
						if delay > 0 {
							f.injectFault(scenario.ActionKill, robot1)()
							f.Run(delay)
						}
						var undos []func()
						for _, name := range victims {
							undos = append(undos, f.injectFault(action, name))
						}
						if delay < 0 {
							f.Run(-delay)
							f.injectFault(scenario.ActionKill, robot1)()
						}
						f.Run(duration)
						for _, undo := range undos {
							undo()
						}
						f.waitUntil(2*settleTimeout, "the robot has a lease", func() bool { return f.hasLease(robot1) })
						f.waitUntilClear(settleTimeout, closure)
						f.Run(3 * time.Second)
					}
				}
				if count := f.countLogLines("s00-gateway", "duplicate identity"); count > 0 {
					t.Errorf("%d log lines report a duplicate, expected none", count)
				}
			})
		}
	}
}
