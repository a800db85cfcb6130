package ledger

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// drawMemberAndZoneStep returns a random change of the state that only the revised rules have, or one that affects such state.
// It reads model, and can be applied to every equal fixture.
func drawMemberAndZoneStep(t *rapid.T, model *fixture) func(*fixture) {
	robot, machineID := rapid.SampledFrom(allRobots[:2]).Draw(t, "robot"), rapid.SampledFrom([]uint64{ownMachine, otherMachine}).Draw(t, "machine")
	member, name := model.members.states[robot], model.own.getRoster().GetMember(robot).Name
	incarnation := member.Lock.Latest + receipt.Incarnation(rapid.IntRange(0, 1).Draw(t, "incarnation lead"))
	capabilities := identity.Capabilities{SoftwareVersion: "third"}
	if rapid.Bool().Draw(t, "has machine ID") {
		capabilities.MachineID = machineID
	}
	duration := time.Duration(rapid.IntRange(1, 30).Draw(t, "tenths of a second")) * time.Second / 10
	request := &Request{Nonce: rapid.Uint64Range(1, 60).Draw(t, "nonce")}
	var change command
	switch rapid.IntRange(0, 17).Draw(t, "kind") {
	case 0, 1:
		request = &Request{Operation: &Register{Member: robot, Nonce: request.Nonce, Expected: member.Lock.Latest, Capabilities: capabilities}}
	case 2:
		request.Operation = rapid.SampledFrom([]Operation{&ConfirmOriginal{Name: name}, &BindMachine{Name: name}}).Draw(t, "operation")
	case 3, 4:
		request.Operation = newPublish("class=robot", func(p *Publish) { p.Retention = duration })
	case 5:
		request.Operation = &SetPositions{Positions: map[string][]string{name: {"z0"}}}
	case 6:
		request.Operation = &CloseZone{Zone: "z0", Holder: name}
	case 7:
		change.Capabilities = []StartCapabilities{{Member: robot, Incarnation: incarnation, Capabilities: capabilities}}
	case 8:
		change.Withholdings = []withholding{{Site: "s01", Members: memberset.Of(robot)}}
	case 9:
		change.Locks = &lockChanges{
			Sightings: []sighting{{Start: receipt.Start{Member: robot, Incarnation: incarnation}, HeardAfter: upperTime(model.elapsed)}},
			Grants:    []grant{{Member: robot, Incarnation: member.Lock.Start}},
		}
	case 10:
		return func(f *fixture) { f.archiveAll(4) }
	case 11:
		isRecovery, epoch := rapid.Bool().Draw(t, "is a recovery"), model.Epoch+1<<20
		return func(f *fixture) { f.restartLedger(isRecovery); f.stampAndApply(&command{Epoch: epoch}) }
	case 12, 13:
		if len(model.entries) > 0 {
			id := model.entries[rapid.IntRange(0, len(model.entries)-1).Draw(t, "entry")].getID()
			return func(f *fixture) { f.mergeFacts("s00", newFact(id, receipt.Delivered, incarnation, robot)) }
		}
	default:
		return func(f *fixture) { f.advanceTime(duration) }
	}
	if request.Operation != nil {
		return func(f *fixture) { f.submitRequest(request) }
	}
	return func(f *fixture) { f.stampAndApply(new(change)) }
}

func TestReplayAndSnapshotAgreeAfterEveryEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replayed, restored := newMultiSiteFixture(t, 2), newMultiSiteFixture(t, 2)
		for range 40 {
			step := drawMemberAndZoneStep(t, replayed)
			step(replayed)
			step(restored)
			if expected, actual := serializeView(t, replayed.captureSnapshot()), serializeView(t, restored.captureSnapshot()); !bytes.Equal(expected, actual) {
				t.Fatalf("the restored state has the snapshot %x, expected %x", actual, expected)
			}
			restored.reloadSnapshot()
		}
	})
}
