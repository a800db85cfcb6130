package fsm

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func chooseRandomValue[T any](random *rand.Rand, values ...T) T {
	return values[random.IntN(len(values))]
}

// drawPositionEntry returns a report whose ticket may precede several commands.
func drawPositionEntry(random *rand.Rand, model *fixture) *Command {
	batch := &protocol.SetPositions{Positions: map[string][]string{}, TTL: chooseRandomValue(random, 0, 0, 3*time.Second, time.Minute)}
	batch.Lookahead = chooseRandomValue(random, 0, 4*time.Second)
	for range random.IntN(3) {
		batch.Positions[fmt.Sprint("s00-robot-", random.IntN(2))] = []string{chooseRandomValue(random, "z0", "z1")}
	}
	issued := model.takeTicket()
	issued.Index -= chooseRandomValue[uint64](random, 0, 0, 1, 4, 8)
	return &Command{Request: &protocol.Request{Operation: batch, Ticket: issued}}
}

// drawStartEntry returns a change of the lock or the binding of robot0.
func drawStartEntry(random *rand.Rand, model *fixture) *Command {
	lock, machineID := model.Members.States[ledgertest.Robot0].Lock, chooseRandomValue[uint64](random, 0, ledgertest.OwnMachine, ledgertest.OtherMachine)
	start := receipt.Start{Member: ledgertest.Robot0, Incarnation: chooseRandomValue(random, ledgertest.FirstStart, lock.Start, lock.Latest+1), MachineID: machineID}
	capabilities := identity.Capabilities{MachineID: machineID}
	newRequest := func(operation protocol.Operation) *Command {
		return &Command{Request: &protocol.Request{Operation: operation, Ticket: model.takeTicket()}}
	}
	return chooseRandomValue(random,
		newRequest(&protocol.Register{Member: ledgertest.Robot0, Nonce: random.Uint64(), Expected: lock.Latest, Capabilities: capabilities}),
		newRequest(&protocol.ConfirmOriginal{Name: ledgertest.Robot0Name}),
		newRequest(&protocol.BindMachine{Name: ledgertest.Robot0Name, IsRemoval: machineID == 0}),
		&Command{Capabilities: []protocol.StartCapabilities{{Member: ledgertest.Robot0, Incarnation: start.Incarnation, Capabilities: capabilities}}},
		&Command{Locks: &LockChanges{Sightings: []Sighting{{Start: start, HeardAfter: ledgertime.Upper(model.elapsed)}}}},
		&Command{Locks: &LockChanges{Grants: []Grant{{Member: ledgertest.Robot0, Incarnation: lock.Start}}}},
		&Command{Locks: &LockChanges{Silent: memberset.Of(ledgertest.Robot0)}},
		newRequest(&protocol.Park{Name: ledgertest.Robot0Name, Reason: "repair"}),
		newRequest(&protocol.Unpark{Name: ledgertest.Robot0Name}),
	)
}

// The comparison is of the states in memory, since two snapshots would be equal if both lacked a field.
func TestSnapshotKeepsEveryFieldOfPositionsAndBindings(t *testing.T) {
	testtier.SkipUnlessLong(t)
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
				effects[i] = []any{outcome, f.Members.States, f.Members.Positioned.Len(), f.Members.Expiring.Len(), f.Tickets, f.Own.Feed.Base.Leases}
			}
			if !reflect.DeepEqual(effects[0], effects[1]) {
				t.Fatalf("seed %d, entry %d: the restored state has\n%+v, expected\n%+v", seed, index, effects[1], effects[0])
			}
		}
	}
}

func formatResult(outcome Result) string {
	switch {
	case outcome.Err != nil:
		return fmt.Sprintln(outcome.Err.Code, outcome.Err.Parameter, outcome.Err.Detail)
	case outcome.Entry != nil:
		return fmt.Sprintln(outcome.Entry.GetID(), outcome.IsReplay)
	case outcome.Registered != nil:
		return fmt.Sprintln(outcome.Registered.Accepted, outcome.Registered.Incarnation)
	default:
		return ""
	}
}
