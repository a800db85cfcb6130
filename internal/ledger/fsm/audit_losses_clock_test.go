package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
)

// countListedLosses returns how many gaps and other losses end an export with filter.
func countListedLosses(t *testing.T, losses []audit.Loss, filter audit.Filter) (counts [2]int) {
	merge := audit.Merge{
		Head: &audit.Position{}, Filter: filter, Losses: losses,
		HandleGap:  func(audit.Gap) error { counts[0]++; return nil },
		HandleLoss: func(audit.Loss) error { counts[1]++; return nil },
	}
	ledgertest.ExpectEqual(t, "error of the export", nil, merge.Run())
	return counts
}

func TestExportListsALossThatASlowClockHasDeclared(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Hour)
	// The lost history ran for over a minute, of which the survivor's clock shows a second.
	lostAt := audit.ConvertTime(f.Stamp.Wall.ToTime().Add(time.Minute))
	f.advanceTime(time.Second)
	f.BeginHold(charter.ContinuityUnknown, "a recovery")
	ledgertest.ExpectEqual(t, "gaps and losses since the lost event", [2]int{0, 1}, countListedLosses(t, f.Losses, audit.Filter{Since: lostAt}))
	ledgertest.ExpectEqual(t, "gaps and losses beside history_lost", [2]int{0, 0}, countListedLosses(t, f.Losses, audit.Filter{}))
}
