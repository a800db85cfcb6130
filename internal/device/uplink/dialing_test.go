package uplink

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestLocalRelayIsDialedAgainWhenTheLedgerIsBack(t *testing.T) {
	s := startChoiceScript()
	s.second.relay.Weight = 0
	isLocalRelayDialable := func() bool {
		selector := &Selector{candidates: []*candidate{&s.first.candidate, &s.second.candidate}, choice: s.choice}
		selector.cancelRotations(s.now)
		return selector.isDialable(s.now, &s.first.candidate)
	}
	s.first.age, s.second.age = wire.UnknownAge, wire.UnknownAge
	s.advanceTime(2 * time.Second)
	if s.primary != &s.second.candidate || isLocalRelayDialable() {
		t.Fatal("the node has not rotated to the fallback while no relay is fresh")
	}
	s.second.age = 0
	s.advanceTime(700 * time.Millisecond)
	if !isLocalRelayDialable() {
		t.Error("the local relay is still excluded, although the fallback is fresh")
	}
}
