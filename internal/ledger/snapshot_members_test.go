package ledger

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func chooseRandomValue[T any](random *rand.Rand, values ...T) T {
	return values[random.IntN(len(values))]
}

// drawPositionEntry returns a report whose ticket may precede several commands.
func drawPositionEntry(random *rand.Rand, model *fixture) *command {
	batch := &SetPositions{Positions: map[string][]string{}, TTL: chooseRandomValue(random, 0, 0, 3*time.Second, time.Minute)}
	for range random.IntN(3) {
		batch.Positions[fmt.Sprint("s00-robot-", random.IntN(2))] = []string{chooseRandomValue(random, "z0", "z1")}
	}
	issued := model.takeTicket()
	issued.Index -= chooseRandomValue[uint64](random, 0, 0, 1, 4, 8)
	return &command{Request: &Request{Operation: batch, Ticket: issued}}
}

// drawStartEntry returns a change of the lock or the binding of robot0.
func drawStartEntry(random *rand.Rand, model *fixture) *command {
	lock, machineID := model.members.states[robot0].Lock, chooseRandomValue[uint64](random, 0, ownMachine, otherMachine)
	start := receipt.Start{Member: robot0, Incarnation: chooseRandomValue(random, firstStart, lock.Start, lock.Latest+1), MachineID: machineID}
	capabilities := identity.Capabilities{MachineID: machineID}
	newRequest := func(operation Operation) *command {
		return &command{Request: &Request{Operation: operation, Ticket: model.takeTicket()}}
	}
	return chooseRandomValue(random,
		newRequest(&Register{Member: robot0, Nonce: random.Uint64(), Expected: lock.Latest, Capabilities: capabilities}),
		newRequest(&ConfirmOriginal{Name: robot0Name}),
		newRequest(&BindMachine{Name: robot0Name, IsRemoval: machineID == 0}),
		&command{Capabilities: []StartCapabilities{{Member: robot0, Incarnation: start.Incarnation, Capabilities: capabilities}}},
		&command{Locks: &lockChanges{Sightings: []sighting{{Start: start, HeardAfter: upperTime(model.elapsed)}}}},
		&command{Locks: &lockChanges{Grants: []grant{{Member: robot0, Incarnation: lock.Start, RevokedAt: lowerTime(model.elapsed)}}}},
	)
}

// The comparison is of the states in memory, since two snapshots would be equal if both lacked a field.
func TestSnapshotKeepsEveryFieldOfPositionsAndBindings(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		replayed, _ := newLapsingFixture(t)
		restored, _ := newLapsingFixture(t)
		for index := range 50 {
			replayed.elapsed += time.Duration(chooseRandomValue(random, 0, 100, 500, 4000)) * time.Millisecond
			restored.elapsed = replayed.elapsed
			entry := chooseRandomValue(random, drawPositionEntry, drawStartEntry)(random, replayed)
			var effects [2][]any
			for i, f := range []*fixture{replayed, restored} {
				outcome := formatResult(f.stampAndApply(entry))
				if f == restored {
					f.reloadSnapshot()
				}
				effects[i] = []any{outcome, f.members.states, f.members.positioned.Len(), f.members.expiring.Len(), f.Tickets, f.own.feed.Base.Leases}
			}
			if !reflect.DeepEqual(effects[0], effects[1]) {
				t.Fatalf("seed %d, entry %d: the restored state has\n%+v, expected\n%+v", seed, index, effects[1], effects[0])
			}
		}
	}
}

func formatResult(outcome result) string {
	switch {
	case outcome.err != nil:
		return fmt.Sprintln(outcome.err.Code, outcome.err.Parameter, outcome.err.Detail)
	case outcome.entry != nil:
		return fmt.Sprintln(outcome.entry.getID(), outcome.isReplay)
	case outcome.registered != nil:
		return fmt.Sprintln(outcome.registered.Accepted, outcome.registered.Incarnation)
	default:
		return ""
	}
}
