package health

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestFailoverStagesFitTheirLimits(t *testing.T) {
	const (
		radioRTT = 30 * time.Millisecond
		// Attach, and the grant with its confirmation.
		attachTime = 2 * radioRTT
		// A pre-vote, a vote and the first commit, with their syncs.
		voteTime   = 30 * time.Millisecond
		alertTime  = HeartbeatInterval + SuspicionDelay + radioRTT/2
		switchTime = radioRTT + SwitchMargin + SwitchHold + SearchPollInterval + radioRTT
	)
	tests := map[string]struct{ duration, limit time.Duration }{
		"relay, after an alert":      {alertTime + switchTime + attachTime, TargetDelay},
		"relay, without an alert":    {IdlePollInterval + MaxSilenceTimeout + attachTime, PromisedDelay},
		"relay, on a lagging device": {IdlePollInterval + switchTime + MaxTimeoutExtension + attachTime, PromisedDelay},
		"handover of a full window":  {alertTime + switchTime + credit.FullWindowReclaimDelay + attachTime, PromisedDelay},
		"silent leader":              {ElectionTimeout + 2*ElectionStagger + voteTime, TargetDelay},
		"congested leader":           {HeartbeatInterval + CongestionHold + voteTime, TargetDelay},
		"leader, on lagging voters":  {ElectionTimeout + 2*ElectionStagger + MaxTimeoutExtension + voteTime + switchTime + attachTime, PromisedDelay},
		"stream of a silent leader":  {HeartbeatInterval + StreamTimeout, TargetDelay},
	}
	for name, test := range tests {
		if test.duration > test.limit {
			t.Errorf("%s: the stages take %v, expected at most %v", name, test.duration, test.limit)
		}
	}
}

func TestTimeoutExtensionFollowsRecentLateness(t *testing.T) {
	tests := map[string]struct {
		lateness    time.Duration
		wakeUpCount int
		runningTime time.Duration
		expected    time.Duration
	}{
		"idle processor":       {time.Millisecond, 1000, 0, 0},
		"one long pause":       {time.Minute, 1, 0, StallLateness},
		"repeated pauses":      {lagPeriod / 2, 2, 0, 2 * StallLateness},
		"rare pauses":          {3 * lagPeriod, 5, lagPeriod, StallLateness},
		"three late wake-ups":  {20 * time.Millisecond, 3, 0, 60 * time.Millisecond},
		"overloaded processor": {50 * time.Millisecond, 1000, 0, MaxTimeoutExtension},
	}
	for name, test := range tests {
		var lag LocalLag
		now := monotonic.Time(time.Hour)
		for range test.wakeUpCount {
			now = now.Add(test.runningTime + test.lateness)
			lag.RecordLateness(now, test.lateness)
			lag.RecordLateness(now, test.lateness) // A second report of one wake-up does not count.
		}
		if actual := lag.GetTimeoutExtension(now); actual != test.expected {
			t.Errorf("%s: the extension is %v, expected %v", name, actual, test.expected)
		}
		if actual := lag.GetTimeoutExtension(now.Add(lagPeriod)); actual != 0 {
			t.Errorf("%s: the extension is %v after %v without lateness, expected 0", name, actual, lagPeriod)
		}
	}
}
