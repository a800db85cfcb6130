package ledger

import (
	"testing"
	"time"
)

func TestSwitchingLapsingOffRevivesNoPosition(t *testing.T) {
	for name, lapsePositions := range map[string]func(*fixture){
		"ttl":        func(f *fixture) { f.elapsed += DefaultPositionTTL },
		"cold start": func(f *fixture) { f.lapseDeadlines() },
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			lapsePositions(f)
			others := getInitialPositions()
			delete(others, "s00-robot-1")
			f.mustSubmit(newReport("feed", others))
			for _, ttl := range []time.Duration{0, time.Second} {
				f.mustSubmit(&Request{Caller: "feed", Operation: &SetPositions{TTL: &ttl}})
				f.expectClearance(query, "positions_stale robot-1:positions_stale")
			}
			f.setPosition("s00-robot-1", "z1")
			f.expectClearance(query, "clear")
		})
	}
}

func TestRemovedRobotBlocksFromAnyZone(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-1"}})
	f.expectClearance(query, "robot-1:removed")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-1", IsOffSite: true}})
	f.expectClearance(query, "clear")
}

func TestColdStartWithLapsingOffKeepsTheSourceOfAPosition(t *testing.T) {
	f, query := newLapsingFixture(t)
	setTTL := func(ttl time.Duration) { f.mustSubmit(&Request{Caller: "admin", Operation: &SetPositions{TTL: &ttl}}) }
	setTTL(0)
	f.lapseDeadlines()
	setTTL(time.Second)
	f.elapsed += DefaultPositionTTL
	setTTL(0)
	f.expectClearance(query, allLapsed)
}
