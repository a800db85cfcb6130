package backlog

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const start = monotonic.Time(time.Hour)

func expectLimit(t *testing.T, w *Window, now monotonic.Time, expected int) {
	t.Helper()
	if actual := w.GetCapacityLimit(now); actual != expected {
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

// runRounds keeps the backlog at the limit that follows delay, and returns it in broadcasts.
func runRounds(w *Window, now *monotonic.Time, roundCount int, delay time.Duration) (broadcastCount int) {
	for range roundCount {
		w.ReportDelay(*now, delay)
		*now = now.Add(RoundDuration)
		w.advanceRounds(*now)
		w.RemoveWork(w.Cost())
		for !w.IsRestricted(*now) {
			w.AddWork(w.memberCount)
		}
	}
	return w.Cost() / w.memberCount
}

func TestLimitFollowsTheQueueingDelay(t *testing.T) {
	w, now := NewWindow(start, 1000), start
	for _, step := range []struct {
		name                 string
		roundCount, expected int
		delay                time.Duration
	}{
		{"an unused limit does not grow", 1, untestedBroadcastCount, 0},
		{"a full window grows", 5, 62, 0},
		{"the target is steady", 20, 62, TargetDelay},
		{"a larger delay leaves the usual load", 30, usualBroadcastCount, maxTargetDelay},
		{"a stall leaves one publish", 100, 1, time.Second},
		{"the usual load is back within 1.2 s", 12, 15, 0},
	} {
		if actual := runRounds(&w, &now, step.roundCount, step.delay); actual != step.expected {
			t.Errorf("%s: the backlog has %d broadcasts, expected %d", step.name, actual, step.expected)
		}
	}
}

func TestMinimumRateCoversTheUsualLoadOfALargeSite(t *testing.T) {
	const memberCount, interval = 2500, time.Second / 11
	w, now := NewWindow(start, memberCount), start
	w.AddWork(2 * initialBroadcastCount * memberCount)
	now = now.Add(MaxDelay)
	for index := range 200 {
		if now = now.Add(interval); !w.HasRoom(now) {
			t.Fatalf("broadcast %d has no room", index)
		}
		w.ChargeMinRate(now, memberCount)
	}
	for range minBroadcastRate {
		w.ChargeMinRate(now, memberCount)
	}
	if w.HasRoom(now) {
		t.Error("a full window admits a whole second of the minimum rate at once, expected half of it")
	}
	w.ReportDelay(now, time.Second)
	if w.HasRoom(now.Add(time.Second)) {
		t.Error("the minimum rate is admitted while closures are late")
	}
}
