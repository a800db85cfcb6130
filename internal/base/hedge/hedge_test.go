package hedge

import (
	"slices"
	"testing"
	"time"
)

const failoverDelay = 500 * time.Millisecond

// sendRequests sends serial requests for duration to gateways with the given latencies.
// It returns the gateway that answered last, and the number of requests that went to two gateways.
func sendRequests(t *testing.T, policy *Policy, duration, workTime time.Duration, latencies ...time.Duration) (lastIndex, hedgedCount int) {
	t.Helper()
	for now := time.Duration(0); now < duration; now += latencies[lastIndex] {
		plan := policy.PlanRequest(now, failoverDelay, workTime)
		if distinct := slices.Compact(slices.Sorted(slices.Values(plan.Order))); len(distinct) != len(latencies) {
			t.Fatalf("order is %v, expected each gateway once", plan.Order)
		}
		lastIndex = plan.Order[0]
		if latencies[lastIndex] > plan.FirstDelay {
			hedgedCount++
			if plan.FirstDelay+latencies[plan.Order[1]] < latencies[lastIndex] {
				lastIndex = plan.Order[1]
			}
		}
		policy.RecordAnswer(plan, lastIndex, latencies[lastIndex])
	}
	return lastIndex, hedgedCount
}

func TestPolicyFindsAFastGatewayWithFewDuplicates(t *testing.T) {
	const fast, slow = 3 * time.Millisecond, 100 * time.Millisecond
	tests := map[string]struct {
		duration, workTime            time.Duration
		latencies                     []time.Duration
		expectedIndex, maxHedgedCount int
	}{
		"the first is fast":         {time.Minute, 0, []time.Duration{fast, fast / 2}, 0, 0},
		"the first is slow":         {250 * time.Millisecond, 0, []time.Duration{slow, fast}, 1, 1},
		"only the last is fast":     {time.Second, 0, []time.Duration{slow, slow, time.Hour, fast}, 3, 3},
		"all are slow":              {time.Minute, 0, []time.Duration{slow, slow, slow}, 0, 22},
		"the request is an upload":  {time.Minute, time.Second, []time.Duration{slow, fast}, 0, 0},
		"there is no other gateway": {time.Minute, 0, []time.Duration{slow}, 0, 0},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			index, hedgedCount := sendRequests(t, NewPolicy(len(test.latencies)), test.duration, test.workTime, test.latencies...)
			if index != test.expectedIndex || hedgedCount > test.maxHedgedCount {
				t.Errorf("gateway is %d after %d hedged requests, expected %d after at most %d", index, hedgedCount, test.expectedIndex, test.maxHedgedCount)
			}
		})
	}
}

func TestLateAnswerDoesNotRestoreAFormerGateway(t *testing.T) {
	policy := NewPolicy(3)
	early, late := policy.PlanRequest(0, failoverDelay, 0), policy.PlanRequest(0, failoverDelay, 0)
	policy.RecordAnswer(early, 1, time.Millisecond)
	policy.RecordAnswer(late, 0, 400*time.Millisecond)
	policy.RecordBrokenStream(0)
	if plan := policy.PlanRequest(time.Second, failoverDelay, 0); plan.Order[0] != 1 || plan.FirstDelay != failoverDelay {
		t.Errorf("plan is %+v, expected gateway 1 without hedging", plan)
	}
}
