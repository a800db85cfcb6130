package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestCallFromBeforeALaterChangeIsRefused(t *testing.T) {
	const name = "s00-robot-0"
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
		"settings": {
			&SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}},
			[]Operation{&SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot", "scanner"}}}},
		},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newUpgradedFixture(t)
			callTime := f.Stamp.Wall.toCallTime()
			f.elapsed += time.Second
			for _, operation := range test.later {
				f.mustSubmit(&Request{Operation: operation})
			}
			f.restoreFromSnapshot()
			err := f.submitRequest(&Request{Nonce: 1, CallTime: callTime, Operation: test.delayed}).err
			if err == nil {
				t.Fatal("the delayed call has taken effect")
			}
			expectError(t, err, PreconditionFailed, callIDParameter)
			f.mustSubmit(&Request{Nonce: 2, CallTime: err.CallTime, Operation: test.delayed})
		})
	}
}

func TestCallsOfAMachineWhoseClockIsAheadKeepTheirOrder(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	callTime, removal := (f.Stamp.Wall + wallTime(time.Hour)).toCallTime(), &Remove{Name: "s00-robot-0", IsOffSite: true}
	f.mustSubmit(&Request{Nonce: 2, CallTime: callTime, Operation: removal})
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
			f, _ := newUpgradedFixture(t)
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
