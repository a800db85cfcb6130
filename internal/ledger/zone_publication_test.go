package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Robot1 is outside the zone.
func TestNewClosureRequiresEveryRobotAtOnceAndTheNextOneIsPaced(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	expectRequiredClosure := func() {
		t.Helper()
		c.expectLatestMessage(stateSender, ledgertest.Robot1, closedState)
		if required := c.findLatestMessage(stateSender, ledgertest.Robot1).Record.Required; !required.Contains(ledgertest.Robot1) {
			t.Fatalf("the state requires the members %v, expected also %d", required, ledgertest.Robot1)
		}
	}
	id := c.closeZone("door", "")
	expectRequiredClosure()
	first := c.findLatestMessage(stateSender, ledgertest.Robot1).GetID()
	c.mustCall(newRelease("door", id, ""))
	c.closeZone("door", "")
	ledgertest.ExpectEqual(t, "latest state within the spacing", first, c.findLatestMessage(stateSender, ledgertest.Robot1).GetID())
	c.runFor(zones.MinAwaitedSpacing + 5*stepDuration)
	if c.findLatestMessage(stateSender, ledgertest.Robot1).GetID() == first {
		t.Fatalf("the second closure is not published after %v", zones.MinAwaitedSpacing)
	}
	expectRequiredClosure()
}

func TestFurtherHolderIsPublishedOnlyWithAPayload(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("first", "")
	expectNewState := func(change string, expected bool, apply func()) {
		t.Helper()
		c.runFor(time.Second)
		before := c.findLatestMessage(stateSender, ledgertest.Robot0).GetID()
		apply()
		c.runFor(time.Second)
		ledgertest.ExpectEqual(t, "a state follows "+change, expected, c.findLatestMessage(stateSender, ledgertest.Robot0).GetID() != before)
	}
	var id string
	expectNewState("a further holder", false, func() { id = c.closeZone("second", "") })
	expectNewState("its release", false, func() { c.mustCall(newRelease("second", id, "")) })
	expectNewState("a holder with a payload", true, func() { c.closeZone("second", "payload") })
	expectNewState("the replacement of that payload by none", true, func() { c.closeZone("second", "") })
	expectNewState("another payload", true, func() { id = c.closeZone("second", "other") })
	expectNewState("the release of a payload", true, func() { c.mustCall(newRelease("second", id, "")) })
}

// Robot1 is in the zone next to the closed one, and two of the four robots are far.
func TestSpacingOfClosuresIsProportionalToTheirRecipients(t *testing.T) {
	c := newStoppingCluster(t)
	c.mustCall(&protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"z2"}}})
	for i, zoneNames := range [][]string{{"z0", "z1"}, {"z1"}, {"z2"}, {"z2"}} {
		c.reportPosition(fmt.Sprintf("s00-robot-%d", i), protocol.SetPositions{TTL: time.Minute, Lookahead: stopWait}, zoneNames...)
	}
	c.runFor(time.Second)
	// The first close is a broadcast, so the later ones are not.
	c.mustCall(newRelease("door", c.closeZone("door", ""), ""))
	c.runFor(zones.MinAwaitedSpacing)
	id := c.closeZone("door", "")
	previous := c.findLatestMessage(stateSender, ledgertest.Robot1).GetID()
	c.mustCall(newRelease("door", id, ""))
	c.closeZone("door", "")
	ledgertest.ExpectEqual(t, "latest state within the spacing", previous, c.findLatestMessage(stateSender, ledgertest.Robot1).GetID())
	if c.runFor(zones.MinAwaitedSpacing / 2); c.findLatestMessage(stateSender, ledgertest.Robot1).GetID() == previous {
		t.Errorf("the closure has not reached half of the robots after half of %v", zones.MinAwaitedSpacing)
	}
}
