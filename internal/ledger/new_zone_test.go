package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestPositionFromBeforeTheDeclarationOfAZoneDoesNotPutARobotOutsideIt(t *testing.T) {
	c, query := newZoneCluster(t, stateReader), &protocol.ClearanceQuery{Zone: "aisle"}
	report := protocol.SetPositions{TTL: time.Minute, Lookahead: stopWait, Positions: map[string][]string{robot1Name: {"z1"}}}
	earlier := c.mustCall(&protocol.Request{Operation: &report}).Ticket
	c.mustCall(&protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"z0", query.Zone}}})
	c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: query.Zone, Holder: "door"}})
	c.closeAndConfirm(ledgertest.Robot1)
	c.runFor(defaultWait + zones.ZoneBroadcastInterval)
	c.expectClearance(zoneQuery, "clear")
	c.expectClearance(query, "positions_stale robot-1:positions_stale")
	c.mustCall(&protocol.Request{Ticket: earlier, Operation: &report})
	c.expectClearance(query, "positions_stale robot-1:positions_stale")
	c.mustCall(&protocol.Request{Operation: &report})
	c.expectClearance(query, "clear")
}
