package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestAgesAreNeverTooLowWhateverTheRelaysClockLoses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Truncate(time.Microsecond)
	}
	var history PollHistory
	realTime, relayTime := monotonic.Time(time.Hour), monotonic.Time(time.Second)
	var currentAt, realCurrentAt monotonic.Time
	knownCount := 0
	for range 10_000 {
		step := drawDuration(300 * time.Millisecond)
		realTime, relayTime = realTime.Add(step), relayTime.Add(step)
		switch random.IntN(10) {
		case 0:
			realTime = realTime.Add(drawDuration(time.Minute))
		case 1:
			currentAt, realCurrentAt = relayTime, realTime
		default:
			polledAt := realTime.Add(-drawDuration(200 * time.Millisecond))
			history.RecordPoll(relayTime, uint64(polledAt)/uint64(time.Microsecond))
			for _, age := range []time.Duration{history.ComputeDeviceAge(relayTime, currentAt), history.ComputeCausalAge(currentAt)} {
				if age < polledAt.Sub(realCurrentAt) {
					t.Fatalf("age is %v, expected at least %v", age, polledAt.Sub(realCurrentAt))
				} else if age < wire.UnknownAge {
					knownCount++
				}
			}
		}
	}
	if knownCount < 15_000 || len(history.polls) > maxPollCount {
		t.Errorf("%d ages are known from %d polls, expected at least 15000 from at most %d", knownCount, len(history.polls), maxPollCount)
	}
}

func TestDeviceWhoseTokensAreNotMicrosecondsGetsItsAge(t *testing.T) {
	const interval, expected = 300 * time.Millisecond, 100 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for name, makeToken := range map[string]func(monotonic.Time) uint64{
		"constant":     func(monotonic.Time) uint64 { return 0 },
		"counter":      func(now monotonic.Time) uint64 { return uint64(now) / uint64(interval) },
		"milliseconds": func(now monotonic.Time) uint64 { return uint64(now) / uint64(time.Millisecond) },
		"nanoseconds":  func(now monotonic.Time) uint64 { return uint64(now) },
		"random":       func(monotonic.Time) uint64 { return random.Uint64() },
	} {
		var history PollHistory
		var now monotonic.Time
		for range 2 * maxImplausibleCount {
			now = now.Add(interval)
			history.RecordPoll(now, makeToken(now))
		}
		if age := history.ComputeDeviceAge(now, now.Add(-expected)); age != expected {
			t.Errorf("%s tokens: age is %v, expected %v", name, age, expected)
		}
	}
}
