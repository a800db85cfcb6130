package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const radioRTT = 25 * time.Millisecond

// scriptedRelay answers each poll after its latestRTT, unless dropsPolls is set.
type scriptedRelay struct {
	candidate
	dropsPolls bool
	age        time.Duration
	answers    []scriptedAnswer
}

type scriptedAnswer struct {
	arrivesAt monotonic.Time
	status    wire.Status
}

// choiceScript runs a choice between two relays, of which first ranks better.
type choiceScript struct {
	choice
	now              monotonic.Time
	first, second    scriptedRelay
	timeoutExtension time.Duration
	changeCount      int
}

func startChoiceScript() *choiceScript {
	s := &choiceScript{now: monotonic.Time(time.Hour)}
	for _, relay := range []*scriptedRelay{&s.first, &s.second} {
		relay.relay.Weight, relay.linkState = 1, linkState{isResponsive: true, latestRTT: radioRTT, smoothedRTT: radioRTT}
		s.dialed = append(s.dialed, &relay.candidate)
	}
	s.primary, s.rotationTimeout = s.dialed[0], initialRotationTimeout
	s.advanceTime(2*health.IdlePollInterval - time.Millisecond) // The next polls are about to be sent.
	return s
}

func (s *choiceScript) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		s.now = s.now.Add(time.Millisecond)
		s.exchangePolls(&s.first)
		s.exchangePolls(&s.second)
		if next := s.choosePrimary(s.now, s.timeoutExtension); next != s.primary {
			s.primary, s.changeCount = next, s.changeCount+1
			s.resetTimers()
		}
	}
}

func (s *choiceScript) exchangePolls(relay *scriptedRelay) {
	relay.answers = slices.DeleteFunc(relay.answers, func(answer scriptedAnswer) bool {
		if answer.arrivesAt <= s.now {
			relay.monitor.HandleStatus(s.now, answer.status)
		}
		return answer.arrivesAt <= s.now
	})
	interval := health.IdlePollInterval
	if s.isSearching(s.now) {
		interval = health.SearchPollInterval
	}
	if s.now < relay.monitor.GetNextPollTime(interval) {
		return
	}
	status := wire.Status{Token: relay.monitor.StartPoll(s.now), RelayAge: relay.age}
	if !relay.dropsPolls {
		relay.answers = append(relay.answers, scriptedAnswer{arrivesAt: s.now.Add(relay.latestRTT), status: status})
	}
}

func TestChoiceOfThePrimary(t *testing.T) {
	const switchTime = health.TargetDelay / 2
	tests := map[string]struct {
		runScript           func(*choiceScript)
		duration            time.Duration
		expectedChangeCount int
	}{
		"healthy primary":             {func(*choiceScript) {}, time.Minute, 0},
		"primary that cannot receive": {func(s *choiceScript) { s.first.dropsPolls = true }, switchTime, 1},
		"throttled primary":           {func(s *choiceScript) { s.first.latestRTT = 200 * time.Millisecond }, switchTime, 1},
		"slightly slower primary":     {func(s *choiceScript) { s.first.latestRTT += health.SwitchMargin / 2 }, time.Minute, 0},
		"unresponsive primary":        {func(s *choiceScript) { s.first.isResponsive = false }, time.Millisecond, 1},
		"stale primary":               {func(s *choiceScript) { s.first.age = time.Minute }, switchTime, 1},
		"two stale relays":            {func(s *choiceScript) { s.first.age, s.second.age = time.Minute, time.Minute }, 4 * time.Second, 2},
		"three lost polls": {func(s *choiceScript) {
			s.first.dropsPolls = true
			s.advanceTime(radioRTT + health.SuspicionDelay + 3*health.SearchPollInterval/2)
			s.first.dropsPolls = false
		}, time.Second, 0},
		"outage of the node's own radio": {func(s *choiceScript) {
			s.first.dropsPolls, s.second.dropsPolls = true, true
			s.advanceTime(900 * time.Millisecond)
			s.first.dropsPolls, s.second.dropsPolls = false, false
		}, time.Second, 0},
		"election after which the standby recovers first": {func(s *choiceScript) {
			s.first.age, s.second.age = time.Second, time.Second
			s.advanceTime(health.ElectionTimeout)
			s.second.age = 0
			s.advanceTime(health.HeartbeatInterval)
			s.first.age = 0
		}, time.Second, 0},
		"throttled primary beside a fallback": {func(s *choiceScript) {
			s.first.latestRTT, s.second.relay.Weight = 200*time.Millisecond, 0
		}, time.Minute, 0},
		"primary that cannot receive beside a fallback": {func(s *choiceScript) {
			s.first.dropsPolls, s.second.relay.Weight = true, 0
		}, health.TargetDelay, 1},
		"lagging node within its extension": {func(s *choiceScript) {
			s.first.dropsPolls, s.timeoutExtension = true, health.MaxTimeoutExtension
		}, health.MaxTimeoutExtension, 0},
		"lagging node after its extension": {func(s *choiceScript) {
			s.first.dropsPolls, s.timeoutExtension = true, health.MaxTimeoutExtension
		}, health.MaxTimeoutExtension + switchTime, 1},
		"return from an idle relay":   {func(s *choiceScript) { s.primary = s.dialed[1] }, health.ReturnHold + time.Second, 1},
		"no return from a busy relay": {func(s *choiceScript) { s.primary, s.second.isBusy = s.dialed[1], true }, time.Minute, 0},
		"return from a busy fallback": {func(s *choiceScript) {
			s.primary, s.second.isBusy, s.second.relay.Weight = s.dialed[1], true, 0
		}, switchTime, 1},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := startChoiceScript()
			test.runScript(s)
			s.advanceTime(test.duration)
			if s.changeCount != test.expectedChangeCount {
				t.Errorf("the primary changed %d times within %v, expected %d", s.changeCount, test.duration, test.expectedChangeCount)
			}
		})
	}
}

func TestRotatedRelayIsDialedAgainWhenNoOtherResponds(t *testing.T) {
	s := startChoiceScript()
	s.first.rotatedUntil, s.first.linkState = s.now.Add(time.Minute), linkState{}
	selector := &Selector{candidates: s.dialed, choice: choice{dialed: s.dialed[1:]}}
	for _, isOtherResponsive := range []bool{true, false} {
		s.second.isResponsive = isOtherResponsive
		selector.cancelRotations(s.now)
		if actual := selector.isDialable(s.now, &s.first.candidate); actual == isOtherResponsive {
			t.Errorf("isDialable is %t while the other relay has isResponsive %t", actual, isOtherResponsive)
		}
	}
}

func TestThrottledPrimaryIsLeftAlthoughNoRelayIsFresh(t *testing.T) {
	s := startChoiceScript()
	s.first.age, s.second.age, s.first.latestRTT = time.Minute, time.Minute, 200*time.Millisecond
	s.advanceTime(health.TargetDelay)
	if s.primary != &s.second.candidate {
		t.Error("the throttled relay is still the primary")
	}
}

func TestRemovedRelayIsNotChosenAgain(t *testing.T) {
	s := startChoiceScript()
	s.first.relay.Name, s.second.relay.Name = "removed", "remaining"
	selector := &Selector{candidates: slices.Clone(s.dialed), choice: s.choice}
	selector.SetRelays([]wire.RelayAddress{s.second.relay})
	if next := selector.choosePrimary(s.now, 0); next != &s.second.candidate {
		t.Errorf("the primary is %q, expected %q", next.relay.Name, s.second.relay.Name)
	}
}
