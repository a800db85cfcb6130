package health

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestOverloadBackoffNeedsLateAnswersOfTwoRelays(t *testing.T) {
	type answer struct {
		interval time.Duration
		peer     string
		delay    time.Duration
	}
	const late = 100 * time.Millisecond
	tests := map[string]struct {
		answers  []answer
		expected time.Duration
	}{
		"one slow relay":         {[]answer{{0, "a", time.Second}, {late, "b", 0}, {late, "a", time.Second}}, 0},
		"jitter":                 {[]answer{{0, "a", SuspicionDelay - 1}, {late, "b", SuspicionDelay - 1}}, 0},
		"two relays":             {[]answer{{0, "a", time.Second}, {late, "b", late}}, peerDelayGain * late},
		"prompt answers between": {[]answer{{0, "a", late}, {late, "a", 0}, {late, "b", late}, {late, "b", 0}}, peerDelayGain * late},
		"long delays":            {[]answer{{0, "a", time.Second}, {late, "b", time.Second}}, MaxTimeoutExtension},
		"unrelated delays":       {[]answer{{0, "a", late}, {peerDelayLifetime, "b", late}}, 0},
		"a peak that has passed": {[]answer{{0, "a", time.Second}, {0, "b", time.Second}, {peerDelayLifetime / 2, "a", late}}, peerDelayGain * late},
	}
	for name, test := range tests {
		var lag LocalLag
		now := monotonic.Time(time.Hour)
		for _, next := range test.answers {
			now = now.Add(next.interval)
			lag.RecordPeerDelay(now, next.peer, next.delay)
		}
		if backoff, extension := lag.GetOverloadBackoff(now), lag.GetTimeoutExtension(now); backoff != test.expected || extension != test.expected {
			t.Errorf("%s: the backoff is %v and the extension %v, expected %v", name, backoff, extension, test.expected)
		}
		if lag.IsLeaf = true; lag.GetTimeoutExtension(now) != 0 {
			t.Errorf("%s: the extension of a leaf is %v, expected 0", name, lag.GetTimeoutExtension(now))
		}
		if actual := lag.GetOverloadBackoff(now.Add(peerDelayLifetime)); actual != 0 {
			t.Errorf("%s: the backoff is %v after %v, expected 0", name, actual, peerDelayLifetime)
		}
	}
}
