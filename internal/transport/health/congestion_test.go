package health

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// addSamples adds one sample of each peer in turn, 10 ms apart. The name of a local relay starts with "gateway", and a leaf has none.
func addSamples(congestion *LocalCongestion, now *monotonic.Time, duration, delay time.Duration, peers ...string) {
	for index := range int(duration / (10 * time.Millisecond)) {
		*now = now.Add(10 * time.Millisecond)
		peer := peers[index%len(peers)]
		congestion.RecordRoundTrip(*now, RoundTrip{Relay: peer, SentAt: now.Add(-delay), QueueingDelay: delay, IsLocal: strings.HasPrefix(peer, "gateway")})
	}
}

func TestOnlyALastingQueueTowardEveryPeerIsLocal(t *testing.T) {
	tests := map[string]struct {
		duration, delay         time.Duration
		peers                   []string
		isCongested, shouldShed bool
	}{
		"long queue":     {time.Second, SwitchMargin, []string{"gateway-1", "remote"}, true, true},
		"short queue":    {time.Second, MinQueueingDelay, []string{"gateway-1", "gateway-2"}, true, false},
		"burst":          {CongestionHold / 2, time.Second, []string{"gateway-1", "remote"}, false, false},
		"one slow relay": {time.Second, time.Second, []string{"gateway-1", ""}, false, false},
		"congested WAN":  {time.Second, time.Second, []string{"remote-1", "remote-2"}, false, false},
	}
	for name, test := range tests {
		congestion, now := &LocalCongestion{}, monotonic.Time(time.Hour)
		addSamples(congestion, &now, time.Second, 0, test.peers...)
		addSamples(congestion, &now, test.duration, test.delay, test.peers...)
		if isCongested, isShed := congestion.GetQueueingDelay() > 0, congestion.TryShed(now); isCongested != test.isCongested || isShed != test.shouldShed {
			t.Errorf("%s: isCongested is %t and isShed %t, expected %t and %t", name, isCongested, isShed, test.isCongested, test.shouldShed)
		}
		addSamples(congestion, &now, 10*time.Millisecond, test.delay, test.peers...)
		if congestion.TryShed(now) {
			t.Errorf("%s: TryShed succeeded within ReturnHold", name)
		}
	}
}

func TestOnlyAPromptAnswerToALaterPacketEndsCongestion(t *testing.T) {
	congestion, now := &LocalCongestion{}, monotonic.Time(time.Hour)
	congestion.RecordOverdueLocalRelay(now, "gateway-1")
	addSamples(congestion, &now, time.Second, SwitchMargin, "remote-1", "remote-2")
	congestion.RecordRoundTrip(now, RoundTrip{Relay: "remote-3", SentAt: now.Add(-2 * time.Second)})
	before := congestion.GetQueueingDelay()
	addSamples(congestion, &now, 10*time.Millisecond, 0, "remote-3")
	if after := congestion.GetQueueingDelay(); before != SwitchMargin || after != 0 {
		t.Errorf("queueing delays are %v and %v, expected %v and 0", before, after, SwitchMargin)
	}
}

func TestLongQueueDrainsForAPacketLifetime(t *testing.T) {
	congestion, now := &LocalCongestion{}, monotonic.Time(time.Hour)
	addSamples(congestion, &now, time.Second, MinSilenceTimeout, "gateway-1", "gateway-2")
	actual := [3]bool{congestion.TryShed(now), congestion.IsDraining(now.Add(time.Second - 1)), congestion.IsDraining(now.Add(time.Second))}
	if expected := [3]bool{true, true, false}; actual != expected {
		t.Errorf("TryShed and IsDraining returned %v, expected %v", actual, expected)
	}
}
