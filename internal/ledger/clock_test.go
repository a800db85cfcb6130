package ledger

import "testing"

func TestUpperClockDoesNotGoBackAfterALeaderCorrectedItsOwn(t *testing.T) {
	follower := clock{boundedID: 7}
	previous, corrected := stamp{ClockID: 7, Lower: 100, Upper: 100}, stamp{ClockID: 7, Lower: 150, Upper: 500}
	follower.observeStamp(200, &previous, &corrected)
	follower.takeOver(200, 9, &corrected)
	if upper := follower.getUpper(200); upper < corrected.Upper {
		t.Errorf("the new leader's upper clock is %d, before the last stamp's %d", upper, corrected.Upper)
	}
}
