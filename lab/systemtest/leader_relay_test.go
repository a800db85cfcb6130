package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// The windows of its devices bound the queue of a throttled relay, so it can stay fresh while its devices fall behind.
func TestDevicesLeaveARelayThatIsThrottledBelowItsLoad(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 12}"}, robotClass: fastRobotClass})
	f.Run(5 * time.Second) // The robots settle on their preferred relays.
	followers, robots := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00")), f.listNodes("s00-robot")
	served := slices.DeleteFunc(slices.Clone(robots), func(name string) bool { return f.GetHealth(name).Primary != followers[0] })
	stream := newTraffic(followers[1], robots...)
	stream.template.Size = 3000
	f.requireIsolation(stream, 7*time.Second, func() {
		f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 90_000 * uint64(len(served))}, followers[0])
	})
}

func TestDeviceWithAThrottledLinkKeepsItsRelay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	stream := newTraffic(f.selectGateway("s00"), robot2)
	stream.template.Size = 3000
	changeCount := f.countLogLines(robot1, "primary relay changed")
	f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 100_000}, robot1)
	f.runTraffic(stream, 5*time.Second)
	if actual := f.countLogLines(robot1, "primary relay changed") - changeCount; actual != 0 {
		t.Errorf("%s changed its relay %d times, expected 0", robot1, actual)
	}
}
