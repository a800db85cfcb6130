package backlog

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const start = monotonic.Time(time.Hour)

func expectLimit(t *testing.T, w *Window, now monotonic.Time, expected int) {
	t.Helper()
	if actual := w.GetLimit(now); actual != expected {
		t.Errorf("the limit after %v is %d, expected %d", now.Sub(start), actual, expected)
	}
}

func TestLimitIsWhatWasConfirmedInMaxDelay(t *testing.T) {
	w := NewWindow(start, 100)
	expectLimit(t, &w, start, 100*initialBroadcastCount)
	w.RecordConfirmation(start, 20_000)
	w.RecordConfirmation(start.Add(time.Second), 30_000)
	expectLimit(t, &w, start.Add(MaxDelay-1), 50_000)
	expectLimit(t, &w, start.Add(MaxDelay), 30_000)
	expectLimit(t, &w, start.Add(time.Hour), 100*initialBroadcastCount)
}

func TestOverloadedSiteLosesItsInitialLimitUntilNothingWaits(t *testing.T) {
	w, overloadedAt := NewWindow(start, 100), start.Add(maxStallDuration)
	w.RecordWaiting(start, true)
	w.RecordWaiting(overloadedAt-1, true)
	expectLimit(t, &w, overloadedAt-1, 100*initialBroadcastCount)
	w.RecordWaiting(overloadedAt, true)
	w.RecordWaiting(overloadedAt, false)
	expectLimit(t, &w, overloadedAt.Add(overloadMemory-1), 0)
	expectLimit(t, &w, overloadedAt.Add(overloadMemory), 100*initialBroadcastCount)
}

func TestLateClosuresShrinkTheLimitOnceInARound(t *testing.T) {
	w := NewWindow(start, 1000)
	w.AddWork(50_000)
	w.ReportLateClosure(start)
	w.ReportLateClosure(start + 1)
	expectLimit(t, &w, start+1, 35_000)
	expectLimit(t, &w, start.Add(time.Second), 1000*initialBroadcastCount)
}

func TestTimelyClosuresMakeAnOverloadStartSlowly(t *testing.T) {
	w := NewWindow(start, 1000)
	w.ReportTimelyClosure(start)
	expectLimit(t, &w, start, 20_000)
	expectLimit(t, &w, start.Add(RoundDuration), 24_000)
	w.AddWork(20_000)
	w.ReportTimelyClosure(start.Add(RoundDuration))
	expectLimit(t, &w, start.Add(time.Second), 1000*initialBroadcastCount)
}

func TestMinimumRateCoversTheUsualLoadOfALargeSite(t *testing.T) {
	const memberCount, interval = 2500, time.Second / 11
	w, now := NewWindow(start, memberCount), start
	w.AddWork(1 << 30)
	for index := range 200 {
		now = now.Add(interval)
		w.ReportLateClosure(now)
		if wait := w.GetStartTime(now).Sub(now); wait > 0 {
			t.Fatalf("broadcast %d waits for %v, expected 0", index, wait)
		}
		w.ChargeMinRate(now, memberCount)
	}
	for range minBroadcastRate {
		w.ChargeMinRate(now, memberCount)
	}
	if w.GetStartTime(now) == now {
		t.Error("a full window admits a whole second of the minimum rate at once, expected half of it")
	}
}
