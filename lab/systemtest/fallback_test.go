package systemtest

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startBusyFleet returns two sites. The robots of the first receive patches for the next 13 s.
func startBusyFleet(t *testing.T) (f *testFleet, robots []string) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 16}", defaultSite}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	f.publishMany(4, protocol.Publish{Size: 4 << 20, Priority: message.Bulk})
	f.Run(time.Second)
	return f, f.listNodes("s00-robot")
}

func (f *testFleet) listFallbackUsers(robots []string) (names []string) {
	for _, name := range robots {
		if strings.HasPrefix(f.GetHealth(name).Primary, "s01") {
			names = append(names, name)
		}
	}
	return names
}

func TestBusyLeavesStayInTheirSiteThroughTwoFailovers(t *testing.T) {
	t.Parallel()
	f, robots := startBusyFleet(t)
	for _, gateway := range excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[:2] {
		f.injectFault(scenario.ActionKill, gateway)
		for endsAt := f.Now() + 2500*time.Millisecond; f.Now() < endsAt; f.Run(pollInterval) {
			if names := f.listFallbackUsers(robots); len(names) > 0 {
				t.Fatalf("%v use another site after the loss of %s", names, gateway)
			}
		}
	}
}

func TestBusyLeafReturnsFromAnotherSite(t *testing.T) {
	t.Parallel()
	f, _ := startBusyFleet(t)
	f.cutPaths([]string{robot1}, f.listNodes("s00-gateway"))
	f.waitUntil(settleTimeout, robot1+" uses another site", func() bool { return len(f.listFallbackUsers([]string{robot1})) == 1 })
	f.Run(2 * time.Second) // The transfer resumes.
	f.SetFilter(nil)
	f.waitUntil(4*time.Second, robot1+" is back", func() bool { return strings.HasPrefix(f.GetHealth(robot1).Primary, "s00") })
}
