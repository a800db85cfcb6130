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
