package ledger

import (
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Time alone must not end this duplicate, as TestNeitherOfTwoMachinesThatRanAloneEndsTheDuplicate shows.
func TestRobotThatRanAloneLikeItsCopyCanKeepItsKey(t *testing.T) {
	c, latest := newTestCluster(t, Limits{}), receipt.Incarnation(1)
	query := c.publishConfirmedClosure()
	for _, address := range []string{"192.0.2.1:61000", "192.0.2.2:61000", "192.0.2.1:61000"} {
		latest = c.registerStartFrom(netip.MustParseAddrPort(address), latest)
		c.runStarts(query, duplicateTimeout, latest)
	}
	c.runStarts(query, duplicateTimeout, latest, latest-1)
	c.runStarts(query, 4*duplicateTimeout, latest)
	c.expectClearance(query, "robot-0:duplicate")
	if err := c.callLeader(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", Incarnation: latest - 1}}).getLast().Err; err == nil || err.Code != Conflict {
		t.Fatalf("the confirmation of an earlier start gives %v, expected a conflict", err)
	}
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", Incarnation: latest}})
	c.runStarts(query, duplicateTimeout*3/2, latest-1)
	c.expectClearance(query, "robot-0:duplicate")
	c.runStarts(query, duplicateTimeout*3/2, latest)
	c.expectClearance(query, "clear")
}
