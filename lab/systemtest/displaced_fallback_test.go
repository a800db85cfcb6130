package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// A robot of the second release crashes if it gets a list without its primary while that is fresh. The list follows after 5 s.
func TestRobotsLeaveADisplacedFallbackBeforeAListOmitsIt(t *testing.T) {
	t.Parallel()
	const displaced = "s02-gateway-0001"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 16}", "{gateway: 1}", "{gateway: 3}"}})
	robots := f.listNodes("s00-robot")
	countUsers := func() (count int) {
		for _, robot := range robots {
			if f.GetHealth(robot).Primary == displaced {
				count++
			}
		}
		return count
	}
	f.cutPaths(robots, excludeNames(f.listNodes(""), displaced))
	f.waitUntil(settleTimeout, "every robot uses "+displaced, func() bool { return countUsers() == len(robots) })
	f.cutPaths(robots, f.listNodes("s00-gateway"))
	f.Run(5 * time.Second)
	if countUsers() == 0 {
		t.Fatalf("no robot stayed on %s", displaced)
	}
	f.mustCall("s01", protocol.Request{Operation: &protocol.Enroll{
		Name: "s01-gateway-0001", Class: "gateway", Role: identity.Gateway, PublicKey: identity.PublicKey{1},
		Address: netip.MustParseAddrPort("192.0.2.1:7400"), BytesPerSecond: 1 << 27,
	}})
	f.waitUntil(4*time.Second, "every robot has left "+displaced, func() bool { return countUsers() == 0 })
}
