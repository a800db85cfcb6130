package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestCallFromBeforeALaterChangeIsRefused(t *testing.T) {
	const name = "s00-robot-0"
	voters := []string{"s00-gateway-0", "s00-gateway-1", "s00-gateway-2"}
	enrollment := Enroll{Name: name, Class: "robot", PublicKey: identity.PublicKey{1}}
	removal, statement := &Remove{Name: name, IsOffSite: true}, &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}
	for title, test := range map[string]struct {
		delayed Operation
		later   []Operation
	}{
		"enrollment":          {&enrollment, []Operation{removal}},
		"batch":               {&EnrollBatch{Members: []Enroll{enrollment}}, []Operation{removal}},
		"removal":             {removal, []Operation{removal, &enrollment}},
		"labels":              {&SetLabels{Name: name, Delete: []string{"team"}}, []Operation{&SetLabels{Name: name, Set: map[string]string{"team": "red"}}}},
		"withdrawn statement": {statement, []Operation{statement, &Immobilize{Name: name}}},
		"lapsing":             {&SetPositions{TTL: new(time.Duration(0))}, []Operation{&SetPositions{TTL: new(time.Second)}}},
		"voters":              {&SetVoters{Names: voters}, []Operation{&SetVoters{Names: append(voters[:2:2], "s01-gateway-0")}}},
		"settings": {
			&SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}},
			[]Operation{&SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot", "scanner"}}}},
		},
	} {
		submitLate := func(t *testing.T, f *fixture, delayed *Request) *Error {
			f.elapsed += time.Second
			for _, operation := range test.later {
				f.mustSubmit(&Request{Operation: operation})
			}
			f.restoreFromSnapshot()
			err := f.submitRequest(delayed).err
			if err == nil {
				t.Fatal("the delayed call has taken effect")
			}
			return err
		}
		for _, clockOffset := range []time.Duration{0, time.Hour} {
			t.Run(title+"/clock offset "+clockOffset.String(), func(t *testing.T) {
				f, _ := newLapsingFixture(t)
				err := submitLate(t, f, &Request{Nonce: 1, CallTime: (f.Stamp.Wall + wallTime(clockOffset)).toCallTime(), Operation: test.delayed})
				if test.delayed == statement && clockOffset > 0 {
					expectFinalConflict(t, err, callIDParameter)
					return
				}
				expectError(t, err, PreconditionFailed, callIDParameter)
				f.mustSubmit(&Request{Nonce: 2, CallTime: err.CallTime, Operation: test.delayed})
			})
		}
		t.Run(title+"/no call time", func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.advanceTime(time.Second)
			expectError(t, submitLate(t, f, &Request{Nonce: 1, ArrivedAt: f.readTime(), Operation: test.delayed}), Unavailable, "")
			f.mustSubmit(&Request{Nonce: 1, ArrivedAt: f.readTime(), Operation: test.delayed})
		})
	}
}

func TestChangeOfVotersFromBeforeAForcedRecoveryIsRefused(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &Request{Nonce: 1, CallTime: f.Stamp.Wall.toCallTime(), Operation: &SetVoters{Names: []string{"s00-gateway-0", "s00-gateway-1", "s00-gateway-2"}}}
	f.elapsed += time.Second
	f.applyResumption(consensus.Resumption{IsForced: true, Voters: []consensus.Voter{{Name: "s00-gateway-0"}}})
	f.stampAndApply(&command{Epoch: 9})
	expectError(t, f.submitRequest(delayed).err, PreconditionFailed, callIDParameter)
}

func expectFinalConflict(t *testing.T, err *Error, parameter string) {
	t.Helper()
	expectError(t, err, Conflict, parameter)
	expectEqual(t, "call time of the error", uint64(0), err.CallTime)
}

func TestImmobilizationOfAClockThatIsAheadGetsNoCallTimeAfterAFailover(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}
	callTime := (f.Stamp.Wall + wallTime(30*time.Second)).toCallTime()
	f.elapsed += time.Second
	f.setPosition(statement.Name, "z1")
	for _, delay := range []time.Duration{2 * time.Second, time.Minute} {
		f.advanceTime(delay)
		expectFinalConflict(t, f.submitRequest(&Request{Nonce: 1, CallTime: callTime, IssuedAt: f.readTime(), Operation: statement}).err, callIDParameter)
	}
}

func TestImmobilizationIsRepeatableAfterAChangeFromAClockThatIsAhead(t *testing.T) {
	const name = "s00-robot-0"
	statement := &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}
	requestRepetition := func(t *testing.T, f *fixture) *Request {
		f.advanceTime(time.Second)
		err := f.submitRequest(&Request{CallTime: (f.Stamp.Wall + wallTime(50*time.Millisecond)).toCallTime(), Operation: statement}).err
		expectError(t, err, PreconditionFailed, callIDParameter)
		return &Request{CallTime: err.CallTime, Operation: statement}
	}
	for title, checkRepetition := range map[string]func(*testing.T, *fixture, *Request){
		"concurrent call": func(t *testing.T, f *fixture, repetition *Request) {
			requestRepetition(t, f)
			f.restoreFromSnapshot()
			f.mustSubmit(repetition)
		},
		"withdrawal before the repetition": func(t *testing.T, f *fixture, repetition *Request) {
			f.mustSubmit(&Request{Operation: &Immobilize{Name: name}})
			f.elapsed += time.Second
			for range 2 {
				expectError(t, f.submitRequest(repetition).err, PreconditionFailed, callIDParameter)
			}
		},
		"move before the repetition": func(t *testing.T, f *fixture, repetition *Request) {
			f.setPosition(name, "z0")
			f.mustSubmit(&Request{Operation: &SetLabels{Name: name, Set: map[string]string{"team": "red"}}})
			for _, delay := range []time.Duration{0, 2 * time.Hour} {
				f.elapsed += delay
				expectFinalConflict(t, f.submitRequest(repetition).err, "name")
			}
		},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.mustSubmit(&Request{CallTime: (f.Stamp.Wall + wallTime(time.Hour)).toCallTime(), Operation: &Immobilize{Name: name}})
			f.setPosition(name, "z1")
			checkRepetition(t, f, requestRepetition(t, f))
		})
	}
}

func TestImmobilizationThatArrivedBeforeAMoveGetsNoCallTimeIfItsClockIsAhead(t *testing.T) {
	f, _ := newLapsingFixture(t)
	statement := &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}
	f.advanceTime(time.Second)
	delayed := &Request{Nonce: 1, CallTime: (f.Stamp.Wall + wallTime(time.Hour)).toCallTime(), IssuedAt: f.readTime(), Operation: statement}
	f.elapsed += time.Second
	f.setPosition(statement.Name, "z1")
	err := f.submitRequest(delayed).err
	expectError(t, err, Conflict, "name")
	expectEqual(t, "call time of the error", uint64(0), err.CallTime)

	f.mustSubmit(&Request{Nonce: 2, CallTime: f.Stamp.Wall.toCallTime(), Operation: statement})
}

func TestCallsOfAMachineWhoseClockIsAheadKeepTheirOrder(t *testing.T) {
	f, _ := newLapsingFixture(t)
	callTime, removal := (f.Stamp.Wall + wallTime(time.Hour)).toCallTime(), &Remove{Name: "s00-robot-0", IsOffSite: true}
	if err := f.submitRequest(&Request{Nonce: 2, CallTime: callTime, Operation: removal}).err; err != nil {
		f.mustSubmit(&Request{Nonce: 3, CallTime: err.CallTime, Operation: removal})
	}
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: identity.PublicKey{1}}})
	expectError(t, f.submitRequest(&Request{Nonce: 1, CallTime: callTime, Operation: removal}).err, PreconditionFailed, callIDParameter)
}

func TestImmobilizationFromBeforeAStartOrMoveGetsNoCallTimeForARetry(t *testing.T) {
	const name = "s00-robot-0"
	statement := &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}
	for title, operation := range map[string]Operation{
		"start": &Register{Member: robot0, Nonce: 2, Expected: 1},
		"move":  &SetPositions{Positions: map[string][]string{name: {"z1"}}},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			callTime := f.Stamp.Wall.toCallTime()
			f.elapsed += time.Second
			f.mustSubmit(&Request{Operation: operation})
			f.mustSubmit(&Request{Operation: &SetLabels{Name: name, Set: map[string]string{"team": "red"}}})
			f.restoreFromSnapshot()
			err := f.submitRequest(&Request{Nonce: 1, CallTime: callTime, Operation: statement}).err
			expectError(t, err, Conflict, "name")
			expectEqual(t, "call time of the error", uint64(0), err.CallTime)

			evicted := &Request{Nonce: 2, CallTime: callTime, Operation: statement}
			f.EvictedCallTimes = map[nonceClass]uint64{f.getNonceClass(evicted): callTime}
			err = f.submitRequest(evicted).err
			expectError(t, err, Gone, callIDParameter)
			expectEqual(t, "call time of the error after an eviction", uint64(0), err.CallTime)

			f.mustSubmit(&Request{Nonce: 3, CallTime: f.Stamp.Wall.toCallTime(), Operation: statement})
		})
	}
}
