package fsm

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// drawMemberAndZoneStep returns a random change of the state that only the revised rules have, or one that affects such state.
// It reads model, and can be applied to every equal fixture.
func drawMemberAndZoneStep(t *rapid.T, model *fixture) func(*fixture) {
	robot, machineID := rapid.SampledFrom(ledgertest.AllRobots[:2]).Draw(t, "robot"), rapid.SampledFrom([]uint64{ledgertest.OwnMachine, ledgertest.OtherMachine}).Draw(t, "machine")
	member, name := model.Members.States[robot], model.Own.GetRoster().GetMember(robot).Name
	incarnation := member.Lock.Latest + receipt.Incarnation(rapid.IntRange(0, 1).Draw(t, "incarnation lead"))
	capabilities := identity.Capabilities{SoftwareVersion: "third"}
	if rapid.Bool().Draw(t, "has machine ID") {
		capabilities.MachineID = machineID
	}
	duration := time.Duration(rapid.IntRange(1, 30).Draw(t, "tenths of a second")) * time.Second / 10
	request := &protocol.Request{Nonce: rapid.Uint64Range(1, 60).Draw(t, "nonce")}
	var change Command
	switch rapid.IntRange(0, 17).Draw(t, "kind") {
	case 0, 1:
		request = &protocol.Request{Operation: &protocol.Register{Member: robot, Nonce: request.Nonce, Expected: member.Lock.Latest, Capabilities: capabilities}}
	case 2:
		request.Operation = rapid.SampledFrom([]protocol.Operation{&protocol.ConfirmOriginal{Name: name}, &protocol.BindMachine{Name: name}}).Draw(t, "operation")
	case 3, 4:
		request.Operation = ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = duration })
	case 5:
		request.Operation = &protocol.SetPositions{Positions: map[string][]string{name: {"z0"}}}
	case 6:
		request.Operation = &protocol.CloseZone{Zone: "z0", Holder: name}
	case 7:
		change.Capabilities = []protocol.StartCapabilities{{Member: robot, Incarnation: incarnation, Capabilities: capabilities}}
	case 8:
		change.Withholdings = []core.Withholding{{Site: "s01", Members: memberset.Of(robot)}}
	case 9:
		change.Locks = &LockChanges{
			Sightings: []Sighting{{Start: receipt.Start{Member: robot, Incarnation: incarnation}, HeardAfter: ledgertime.Upper(model.elapsed)}},
			Grants:    []Grant{{Member: robot, Incarnation: member.Lock.Start}},
		}
	case 10:
		return func(f *fixture) { f.archiveAll(4) }
	case 11:
		isRecovery, epoch := rapid.Bool().Draw(t, "is a recovery"), model.Epoch+1<<20
		return func(f *fixture) { f.restartLedger(isRecovery); f.stampAndApply(&Command{Epoch: epoch}) }
	case 12, 13:
		if len(model.Entries) > 0 {
			id := model.Entries[rapid.IntRange(0, len(model.Entries)-1).Draw(t, "entry")].GetID()
			return func(f *fixture) { f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, incarnation, robot)) }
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
	testtier.SkipUnlessLong(t)
	rapid.Check(t, func(t *rapid.T) {
		replayed, restored := newMultiSiteFixture(t, 2), newMultiSiteFixture(t, 2)
		for range 40 {
			step := drawMemberAndZoneStep(t, replayed)
			step(replayed)
			step(restored)
			if expected, actual := ledgertest.SerializeView(t, replayed.CaptureSnapshot()), ledgertest.SerializeView(t, restored.CaptureSnapshot()); !bytes.Equal(expected, actual) {
				t.Fatalf("the restored state has the snapshot %x, expected %x", actual, expected)
			}
			restored.reloadSnapshot()
		}
	})
}
