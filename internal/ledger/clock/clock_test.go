package clock

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
)

func TestUpperClockDoesNotGoBackAfterALeaderCorrectedItsOwn(t *testing.T) {
	follower := Clock{boundedID: 7}
	previous, corrected := ledgertime.Stamp{ClockID: 7, Lower: 100, Upper: 100}, ledgertime.Stamp{ClockID: 7, Lower: 150, Upper: 500}
	follower.ObserveStamp(200, &previous, &corrected)
	follower.TakeOver(200, 9, &corrected)
	if upper := follower.GetUpper(200); upper < corrected.Upper {
		t.Errorf("the new leader's upper clock is %d, before the last stamp's %d", upper, corrected.Upper)
	}
}
