package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestCallWithAReadingIsOrderedWhateverItsWallClock(t *testing.T) {
	const name, delay = "s00-robot-0", 10 * time.Second
	enrollment := &Enroll{Name: name, Class: "robot", PublicKey: identity.PublicKey{1}}
	removal, statement := &Remove{Name: name, IsOffSite: true}, &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}
	settings := &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}
	for title, test := range map[string]struct {
		delayed Operation
		later   []Operation
	}{
		"enrollment":          {enrollment, []Operation{removal}},
		"removal":             {removal, []Operation{removal, enrollment}},
		"withdrawn statement": {statement, []Operation{statement, &Immobilize{Name: name}}},
		"settings":            {settings, []Operation{settings}},
	} {
		for _, clockOffset := range []time.Duration{-time.Minute, delay, time.Hour} {
			t.Run(fmt.Sprint(title, "/", clockOffset), func(t *testing.T) {
				f, _ := newLapsingFixture(t)
				f.advanceTime(time.Second)
				callTime := (f.Stamp.Wall + wallTime(clockOffset)).toCallTime()
				delayed := &Request{Nonce: 1, CallTime: callTime, CallReading: f.readTime(), IssuedAt: f.readTime(), Operation: test.delayed}
				f.elapsed += time.Millisecond
				for _, operation := range test.later {
					f.mustSubmit(&Request{Operation: operation})
				}
				f.restoreFromSnapshot()
				f.advanceTime(delay)
				expectError(t, f.submitRequest(delayed).err, PreconditionFailed, callIDParameter)
				f.mustSubmit(&Request{Nonce: 2, CallTime: callTime, CallReading: f.readTime(), IssuedAt: f.readTime(), Operation: test.delayed})
			})
		}
	}
}

func TestImmobilizationWithAReadingIsRefusedAfterAMove(t *testing.T) {
	statement := &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}
	for title, test := range map[string]struct{ moveDelay, readingDelay, clockOffset time.Duration }{
		"move just after the reading": {time.Millisecond, 0, 10 * time.Second},
		"move before a late reading":  {time.Second, 2 * time.Second, 10 * time.Second},
		"move just after the call":    {time.Millisecond, 2 * time.Second, 0},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.advanceTime(time.Second)
			delayed := &Request{
				CallTime: (f.Stamp.Wall + wallTime(test.clockOffset)).toCallTime(), IssuedAt: f.readTime(), CallReading: f.readTime().Add(test.readingDelay), Operation: statement,
			}
			f.elapsed += test.moveDelay
			f.setPosition(statement.Name, "z1")
			f.advanceTime(10 * time.Second)
			expectFinalConflict(t, f.submitRequest(delayed).err, "name")
		})
	}
}

func TestChangeUnderALeaderWhoseClockWasBehindRefusesAnEarlierCall(t *testing.T) {
	const name = "s00-robot-0"
	statement := &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}
	for expected, later := range map[Code]Operation{
		Conflict: &SetPositions{Positions: map[string][]string{name: {"z1"}}}, PreconditionFailed: &Immobilize{Name: name},
	} {
		f, _ := newLapsingFixture(t)
		f.advanceTime(time.Second)
		delayed, laggingStamp := &Request{Nonce: 1, CallTime: f.Stamp.Wall.toCallTime(), Operation: statement}, f.Stamp
		laggingStamp.Upper, laggingStamp.Wall = f.Stamp.Upper+upperTime(time.Second), f.Stamp.Wall-wallTime(time.Minute)
		expectEqual(t, "error of the later change", nil, f.applyCommand(&command{Stamp: laggingStamp, Request: &Request{Operation: later}}).err)
		f.elapsed += 2 * time.Second
		if err := f.submitRequest(delayed).err; err == nil || err.Code != expected {
			t.Errorf("the delayed call has the error %v, expected the code %v", err, expected)
		}
		f.mustSubmit(&Request{Nonce: 2, CallTime: f.Stamp.Wall.toCallTime(), Operation: statement})
	}
}

func TestLabelChangeIsNotOvertakenByAChangeOfAnotherLabel(t *testing.T) {
	const name = "s00-robot-0"
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Second)
	remote := &Request{Nonce: 1, CallReading: f.readTime(), Operation: &SetLabels{Name: name, Set: map[string]string{"owner": "a"}}}
	f.elapsed += time.Millisecond
	f.mustSubmit(&Request{Operation: &SetLabels{Name: name, Set: map[string]string{"battery": "low"}}})
	var symptom error
	if err := f.submitRequest(remote).err; err != nil {
		expectError(t, err, PreconditionFailed, callIDParameter)
		symptom = err
	}
	knownbug.ExpectFailure(t, "limits-4", symptom)
}
