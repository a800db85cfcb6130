package permit

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestDurationsKeepTheOrderThatSafetyNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: ledgertime.AddClockMargin(2 * roster.MaxStopDuration), Longer: commitRetention,
			Consequence: "the date of a commit is dropped while a wait still counts from it"},
	})
}
