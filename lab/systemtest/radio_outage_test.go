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

// measureRenewalsAfterOutage isolates each robot in turn, at another phase of its polls. It returns how many had to
// stop, and the times from the end of the outage until a robot had a lease from after it, in ascending order.
func measureRenewalsAfterOutage(t *testing.T, outage time.Duration) (stopCount int, delays []time.Duration) {
	const step = 5 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 24}"}, hasZoneState: true, zoneCount: 2})
	f.Run(4 * time.Second)
	for _, robot := range f.listNodes("s00-robot") {
		reconnect := f.injectFault(scenario.ActionIsolate, robot)
		f.Run(outage)
		reconnect()
		var delay time.Duration
		hasStopped := false
		for ; f.GetHealth(robot).Staleness >= outage && delay < settleTimeout; delay += step {
			hasStopped = hasStopped || !f.mayMove(robot, true)
			f.Run(step)
		}
		if hasStopped {
			stopCount++
		}
		delays = append(delays, delay)
		f.Run(time.Second)
	}
	slices.Sort(delays)
	return stopCount, delays
}

func TestRadioOutageOfSixTenthsOfTheLimitStopsNoRobot(t *testing.T) {
	t.Parallel()
	if stopCount, delays := measureRenewalsAfterOutage(t, zonestate.DefaultMaxStaleness*6/10); stopCount > 0 {
		t.Errorf("%d robots stopped, expected none; they were renewed after %v", stopCount, delays)
	}
}

// The relay's link lapses in this outage, so the robot needs a handshake, an Attach and a confirmation of the ledger.
func TestNewLinkGetsItsFirstAgeWithoutASecondPoll(t *testing.T) {
	t.Parallel()
	const limit = 150 * time.Millisecond
	if _, delays := measureRenewalsAfterOutage(t, 1500*time.Millisecond); delays[len(delays)*3/4] > limit {
		t.Errorf("the robots are renewed after %v, expected at most %v for three quarters", delays, limit)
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

// A gateway of either site may have the first turn after the outage.
func TestSuspendedRobotIsFreshSoonAfterItsFirstHandshake(t *testing.T) {
	t.Parallel()
	const limit = 300 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 3}", "{gateway: 3}"}, zoneCount: 2, hasZoneState: true})
	for round := range 12 {
		f.Run(5 * time.Second)
		reconnect := f.injectFault(scenario.ActionIsolate, robot1)
		f.Run(6*time.Second + time.Duration(round)*170*time.Millisecond)
		reconnect()
		f.waitUntil(time.Second, "a link is up", func() bool { return f.GetHealth(robot1).Primary != "" })
		f.waitUntil(limit, "the robot may move", func() bool { return f.mayMove(robot1, true) })
	}
}
