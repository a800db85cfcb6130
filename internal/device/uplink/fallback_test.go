package uplink

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestNodeLeavesAStaleFallbackAtOnceOnlyAfterAnOutageOfItsSite(t *testing.T) {
	for _, hasOutage := range []bool{true, false} {
		s := startChoiceScript()
		s.first.age, s.second.age, s.second.relay.Weight = wire.UnknownAge, wire.UnknownAge, 0
		s.advanceTime(minRotationTimeout)
		s.first.isResponsive = !hasOutage
		s.advanceTime(minRotationTimeout)
		if s.primary != &s.second.candidate {
			t.Fatalf("with hasOutage %t, the fallback has not become the primary", hasOutage)
		}
		s.first.isResponsive = true
		s.advanceTime(time.Millisecond)
		if hasReturned := s.primary == &s.first.candidate; hasReturned != hasOutage {
			t.Errorf("with hasOutage %t, hasReturned is %t", hasOutage, hasReturned)
		}
	}
}
