package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/scenario"
)

// measureStopsAfterOutage isolates each robot in turn, at another phase of its polls. For each one whose staleness
// reaches the default limit, it returns the time from the end of the outage until it is fresh again, in ascending order.
func measureStopsAfterOutage(t *testing.T, outage time.Duration) (delays []time.Duration) {
	const step = 5 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 24}"}})
	for _, robot := range f.listNodes("s00-robot") {
		reconnect := f.injectFault(scenario.ActionIsolate, robot)
		f.Run(outage)
		reconnect()
		var delay time.Duration
		for elapsed := time.Duration(0); elapsed < 1500*time.Millisecond; elapsed += step {
			if f.GetHealth(robot).Staleness >= zonestate.DefaultMaxStaleness {
				delay = elapsed + step
			}
			f.Run(step)
		}
		if delay > 0 {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	return delays
}

func TestRobotIsFreshSoonAfterARadioOutage(t *testing.T) {
	t.Parallel()
	// With polls at the idle interval, the first age comes about 700 ms after the outage.
	const limit = 450 * time.Millisecond
	if delays := measureStopsAfterOutage(t, 1800*time.Millisecond); len(delays) == 0 || delays[len(delays)/2] > limit {
		t.Errorf("the robots are fresh after %v, expected a median of at most %v", delays, limit)
	}
}

func TestSuspendedRobotGetsItsLeaseBackByItself(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}})
	const robot = "s00-robot-0000"
	isSuspended := func() bool { return f.getMember("s00", robot).IsLeaseSuspended }
	reconnect := f.injectFault(scenario.ActionIsolate, robot)
	f.waitUntil(5*time.Second, "the lease is suspended", isSuspended)
	reconnect()
	f.waitUntil(2*time.Second, "the robot is fresh", func() bool { return f.GetHealth(robot).Staleness < time.Second })
	if isSuspended() {
		t.Errorf("%s is fresh, and its lease is suspended", robot)
	}
}
