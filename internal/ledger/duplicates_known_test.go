package ledger

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Time alone must not end this duplicate, as TestNeitherOfTwoMachinesThatRanAloneEndsTheDuplicate shows.
// A fix needs an operation by which an operator names the real start, and this test must then call it.
func TestRobotThatRanAloneLikeItsCopyCanKeepItsKey(t *testing.T) {
	c, latest := newTestCluster(t, Limits{}), receipt.Incarnation(1)
	query := c.publishConfirmedClosure()
	for _, address := range []string{"192.0.2.1:61000", "192.0.2.2:61000", "192.0.2.1:61000"} {
		latest = c.registerStartFrom(netip.MustParseAddrPort(address), latest)
		c.runStarts(query, duplicateTimeout, latest)
	}
	c.runStarts(query, duplicateTimeout, latest, latest-1)
	c.runStarts(query, 4*duplicateTimeout, latest)
	var symptom error
	if !c.mustCall(&Request{Operation: query}).Clearance.Clear {
		c.expectClearance(query, "robot-0:duplicate")
		symptom = errors.New("robot-0 blocks its zone long after its copy has stopped")
	}
	knownbug.ExpectFailure(t, "K24", symptom)
}
