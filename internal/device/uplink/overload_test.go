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

func TestDeviceRotatesLaterBetweenOverloadedRelays(t *testing.T) {
	s := startChoiceScript()
	s.overloadBackoff, s.first.age, s.second.age = health.MaxTimeoutExtension, wire.UnknownAge, wire.UnknownAge
	if s.advanceTime(4 * time.Second); s.changeCount != 0 {
		t.Errorf("the primary changed %d times within 4 s, expected 0", s.changeCount)
	}
	if s.advanceTime(3 * time.Second); s.changeCount != 1 {
		t.Errorf("the primary changed %d times within 7 s, expected 1", s.changeCount)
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
func startBehindSelector(now monotonic.Time, isOverloaded bool) *Selector {
	selector := NewSelector(Config{Pool: dial.NewPool(&link.Endpoint{}), AcceptsAlerts: true, PollInterval: health.IdlePollInterval})
	selector.SetRelays([]wire.RelayAddress{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	selector.primary, selector.rotationTimeout = selector.candidates[0], minRotationTimeout
	for _, relay := range selector.candidates[:2] {
		relay.link, relay.isResponsive = &link.Link{}, true
		relay.monitor.HandleStatus(now, wire.Status{Token: relay.monitor.StartPoll(now), RelayAge: wire.UnknownAge})
		selector.dialed = append(selector.dialed, relay)
	}
	if isOverloaded {
		selector.overloadBackoff = health.MaxTimeoutExtension
	}
	return selector
}

func TestOverloadPostponesProbes(t *testing.T) {
	start := monotonic.Time(time.Hour)
	for _, isOverloaded := range []bool{false, true} {
		selector := startBehindSelector(start, isOverloaded)
		selector.updateProbe(start, 0)
		if selector.updateProbe(start.Add(2*time.Second), 0); (selector.probed == nil) != isOverloaded {
			t.Errorf("with isOverloaded %v, the probed relay is %v after 2 s", isOverloaded, selector.probed)
		}
		if !isOverloaded {
			continue
		}
		if selector.updateProbe(start.Add(5*time.Second), 0); selector.probed == nil {
			t.Error("the device probes no relay after 5 s of overload")
		}
	}
}
