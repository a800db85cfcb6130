package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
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
