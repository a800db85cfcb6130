package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestInitialPositionsClearNoZone(t *testing.T) {
	c := startTestCluster(t, protocol.Limits{}, roster.Settings{RobotClasses: []string{"robot"}})
	query := &protocol.ClearanceQuery{ID: c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("empty")}).Status.ID, Zone: "empty"}
	c.expectClearance(query, ledgertest.AllLapsed)
	ledgertest.ExpectEqual(t, "lapsed robots", 4, len(c.mustCall(ledgertest.NewReport("feed", nil)).Lapsed))
	c.expectClearance(query, ledgertest.AllLapsed)
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: c.getHealth().Settings, PositionsNeverLapse: new(true)}})
	c.runFor(2 * protocol.DefaultPositionTTL)
	c.expectClearance(query, "clear")
}

func TestFeedIsAskedForUnknownPositions(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(ledgertest.NewReport("operator", map[string][]string{"s00-robot-1": nil}))
	ledgertest.ExpectEqual(t, "robots to report", []string{"s00-robot-1"}, c.mustCall(ledgertest.NewReport("feed", nil)).Lapsed)
	health := c.getHealth()
	ledgertest.ExpectEqual(t, "unknown and lapsed positions", []int{1, 0}, []int{health.UnknownPositionCount, health.LapsedPositionCount})
	ledgertest.ExpectEqual(t, "stale", false, health.PositionsStale)
}
