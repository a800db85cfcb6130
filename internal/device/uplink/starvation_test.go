package uplink

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func TestStarvedDeviceRotatesLaterBetweenStaleRelays(t *testing.T) {
	s := startChoiceScript()
	s.isRotationSlow, s.first.age, s.second.age = true, wire.UnknownAge, wire.UnknownAge
	if s.advanceTime(4 * time.Second); s.changeCount != 0 {
		t.Errorf("the primary changed %d times within 4 s, expected 0", s.changeCount)
	}
	if s.advanceTime(2 * time.Second); s.changeCount != 1 {
		t.Errorf("the primary changed %d times within 6 s, expected 1", s.changeCount)
	}
}

func TestDialGraceIncludesTheTimeoutExtension(t *testing.T) {
	selector, now := NewSelector(Config{Pool: dial.NewPool(&link.Endpoint{}), AcceptsAlerts: true}), monotonic.Time(time.Hour)
	selector.config.Pool.LocalLag().RecordLateness(now, time.Minute)
	if actual, expected := selector.getDialGrace(now), dialGrace+health.StallLateness; actual != expected {
		t.Errorf("the grace is %v after one pause, expected %v", actual, expected)
	}
}

// startBehindSelector returns a selector whose primary and standby answer but are behind the ledger, and which has a third relay.
func startBehindSelector(now monotonic.Time, isStarved bool) *Selector {
	selector := NewSelector(Config{Pool: dial.NewPool(&link.Endpoint{}), AcceptsAlerts: true, PollInterval: health.IdlePollInterval})
	selector.SetRelays([]wire.RelayAddress{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	selector.primary, selector.rotationTimeout = selector.candidates[0], minRotationTimeout
	for _, relay := range selector.candidates[:2] {
		relay.link, relay.isResponsive = &link.Link{}, true
		relay.monitor.HandleStatus(now, wire.Status{Token: relay.monitor.StartPoll(now), RelayAge: wire.UnknownAge})
		selector.dialed = append(selector.dialed, relay)
	}
	if isStarved {
		selector.config.Pool.LocalLag().RecordLateness(now.Add(-time.Second), time.Second/2)
		selector.config.Pool.LocalLag().RecordLateness(now, time.Second/2)
	}
	return selector
}

// The limit on a starved leaf's handshakes hides these decisions from a count of links in a fleet.
func TestStarvedDeviceNeitherSearchesNorProbes(t *testing.T) {
	start := monotonic.Time(time.Hour)
	for _, isStarved := range []bool{false, true} {
		selector, pollCount := startBehindSelector(start, isStarved), 0
		selector.config.SendPoll = func(*link.Link, uint64) { pollCount++ }
		if selector.sendPolls(start.Add(2 * health.SearchPollInterval)); (pollCount == 0) != isStarved {
			t.Errorf("with isStarved %v, the device has sent %d polls within two intervals of a search", isStarved, pollCount)
		}
		selector = startBehindSelector(start, isStarved)
		selector.updateProbe(start, 0)
		if selector.updateProbe(start.Add(2*time.Second), 0); (selector.probed == nil) != isStarved {
			t.Errorf("with isStarved %v, the probed relay is %v after 2 s", isStarved, selector.probed)
		}
		if grace := selector.getDialGrace(start); (grace == starvedDialGrace) != isStarved {
			t.Errorf("with isStarved %v, the dial grace is %v", isStarved, grace)
		}
	}
}
