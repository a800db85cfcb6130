package hedge

import (
	"math/rand/v2"
	"testing"
	"time"
)

// No call is answered, as when all wait for the first.
func TestEveryCallReachesAGatewaySoonAfterAllWereDown(t *testing.T) {
	const callCount, outage, maxBackoff = 256, 5 * time.Second, RetryDelay << maxRetryDoublings * 3 / 2
	policy, random := NewPolicy(3), rand.New(rand.NewPCG(1, 0))
	var calls [callCount]*Call
	var wakeTimes [callCount]time.Duration
	for index := range calls {
		calls[index] = policy.StartCall(0, Request{
			Class: Background, FailoverDelay: DefaultFailoverDelay, IsSilent: func(int) bool { return false },
			DrawDuration: func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) },
		})
	}
	for now := time.Duration(0); now <= outage+maxBackoff; now += time.Millisecond {
		for index, call := range calls {
			if now < wakeTimes[index] {
				continue
			}
			gatewayIndex, isStarted, delay := call.StartNextAttempt(now)
			wakeTimes[index] = now + delay
			if isStarted && now < outage {
				call.RecordFailure(now, gatewayIndex, Failure{IsUnreachable: true})
				wakeTimes[index] = now
			}
		}
	}
	for index, call := range calls {
		if !call.HasActiveAttempt() {
			t.Fatalf("call %d has no attempt %v after the outage", index, maxBackoff)
		}
	}
}
