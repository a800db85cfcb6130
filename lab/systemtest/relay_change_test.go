package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRobotStaysFreshWhenItReturnsToItsRelay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 8}"}})
	const relay = "s00-gateway-0004" // It does not lead.
	var robots []string
	for _, robot := range f.listNodes("s00-robot") {
		if f.GetHealth(robot).Primary == relay {
			robots = append(robots, robot)
		}
	}
	if len(robots) == 0 {
		t.Fatalf("no robot uses %s", relay)
	}
	reconnect := f.injectFault(scenario.ActionIsolate, relay)
	f.Run(3 * time.Second)
	reconnect()
	for end := f.Now() + settleTimeout; f.Now() < end; f.Run(pollInterval) {
		for _, robot := range robots {
			if health := f.GetHealth(robot); health.Staleness > time.Second {
				t.Fatalf("t=%v: %s reports %+v, expected a staleness of at most 1s", f.Now(), robot, health)
			}
		}
	}
	if primary := f.GetHealth(robots[0]).Primary; primary != relay {
		t.Errorf("the primary of %s is %s, expected %s", robots[0], primary, relay)
	}
}
