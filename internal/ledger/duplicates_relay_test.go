package ledger

import (
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestDuplicateOfARelayEndsAfterTheOriginalHasRestarted(t *testing.T) {
	const home, other = "192.0.2.1:61000", "192.0.2.2:61000"
	c := newTestCluster(t, Limits{})
	query, latest := c.publishConfirmedClosure(), receipt.Incarnation(1)
	registerRelay := func(address string) receipt.Incarnation {
		registration := &Register{Member: robot0, Nonce: c.random.Uint64(), Expected: latest, RelayAddress: netip.MustParseAddrPort(address)}
		latest = c.mustCall(&Request{Operation: registration}).Registered.Incarnation
		return latest
	}
	c.runStarts(query, duplicateTimeout, registerRelay(home))
	original := registerRelay(home)
	c.runStarts(query, StartReportInterval, original)
	c.expectClearance(&ClearanceQuery{ID: query.ID, Zone: query.Zone, Watch: true}, "robot-0:restarted")
	c.runStarts(query, duplicateTimeout, original)
	c.runStarts(query, duplicateTimeout, original, registerRelay(other))
	c.expectClearance(query, "robot-0:duplicate")
	c.runStarts(query, 2*duplicateTimeout, registerRelay(home))
	c.expectClearance(query, "clear")
}
