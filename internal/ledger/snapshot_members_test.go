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

// drawStartEntry returns a registration of robot0, or the leader's conclusion about a start that a lost history may have registered.
func drawStartEntry(random *rand.Rand, model *fixture) *command {
	member, machine := &model.members.states[robot0], chooseRandomValue(random, modelMachines...)
	incarnation := chooseRandomValue(random, member.Incarnation, member.Original.Incarnation, member.getHighestIncarnation()+1)
	capabilities := identity.Capabilities{MachineID: machine.id}
	switch random.IntN(5) {
	case 0:
		return &command{Request: &Request{Operation: &Register{
			Member: robot0, Nonce: random.Uint64(), Expected: member.Incarnation, Address: machine.address, Capabilities: capabilities,
		}}}
	case 1, 2:
		return &command{Capabilities: []StartCapabilities{{Member: robot0, Incarnation: incarnation, Capabilities: capabilities, Address: machine.address}}}
	default:
		return &command{Duplicate: &duplicateChange{
			Start:        receipt.Start{Member: robot0, Incarnation: incarnation, Address: machine.address},
			RegisteredAt: member.RegisteredAt, Evidence: chooseRandomValue(random, nil, &duplicate{IsProven: true}),
		}}
	}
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
				effects[i] = []any{outcome, f.members.states, f.members.positioned.Len(), f.members.expiring.Len(), f.Tickets}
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
