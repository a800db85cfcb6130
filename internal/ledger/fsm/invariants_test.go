package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestCheckedCommandReportsACorruptState(t *testing.T) {
	robot := memberset.Of(ledgertest.Robot0)
	for expectedText, corrupt := range map[string]func(*fixture, *messages.Entry){
		"is below its previous value":  func(f *fixture, _ *messages.Entry) { f.History.VoidNumber = f.LastNumber + 1 },
		"has the wait of a hold":       func(f *fixture, _ *messages.Entry) { f.Phase.Hold.NeedsWait = true },
		"and its position has":         func(f *fixture, _ *messages.Entry) { f.Members.States[ledgertest.Robot0].Zones = nil },
		"the index of zone z1":         func(f *fixture, _ *messages.Entry) { f.Members.ByZone["z1"] = robot },
		"whose latest start is":        func(f *fixture, _ *messages.Entry) { f.Members.States[ledgertest.Robot0].Lock.Start++ },
		"the totals are":               func(f *fixture, _ *messages.Entry) { f.Recent.Weight++ },
		"its sender does not list it":  func(f *fixture, _ *messages.Entry) { f.Senders[ledgertest.TestSender].Entries = nil },
		"the feed's hold of leases":    func(f *fixture, _ *messages.Entry) { f.SetSiteHold(true) },
		"the feed gives a lease to":    func(f *fixture, _ *messages.Entry) { f.Members.States[ledgertest.Robot0].Lock.Start-- },
		"contradicts the feed's terms": func(f *fixture, _ *messages.Entry) { f.Members.States[ledgertest.Robot0].Permit = permit.Permit{} },
		"it was complete, and is now": func(_ *fixture, e *messages.Entry) {
			e.Progress.Receipts = &receipts.State{Awaited: receipts.LevelSets{robot, robot}}
		},
		"are not nested in the targets": func(_ *fixture, e *messages.Entry) {
			e.Progress.Receipts = &receipts.State{Awaited: receipts.LevelSets{protocol.LevelDelivered: robot}}
		},
		"is confirmed by": func(f *fixture, _ *messages.Entry) {
			f.Senders[ledgertest.TestSender].Closures[0].Confirmed[protocol.LevelDelivered] = memberset.Of(ledgertest.Scanner)
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			f, query := newClearFixture(t)
			if _, violation := f.ApplyCheckedCommand(&Command{Stamp: f.Stamp}); violation != nil {
				t.Fatalf("the intact state has the violation %v", violation)
			}
			corrupt(f, f.mustFind(query.ID))
			if _, violation := f.ApplyCheckedCommand(&Command{Stamp: f.Stamp}); violation == nil || !strings.Contains(violation.Error(), expectedText) {
				t.Errorf("the violation is %v, expected one with %q", violation, expectedText)
			}
		})
	}
}

// The state that the robot confirms precedes the closure, so only the end of the suspension changes the clearance.
func TestEndOfASuspendedGuaranteeInvalidatesTheClearances(t *testing.T) {
	f := newFixture(t)
	guarantee := &roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: time.Second}
	settings := ledgertest.NewZoneSettings(roster.ClassSettings{ZoneState: true, StopGuarantee: guarantee})
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	f.RegisterGuarantee(ledgertest.Robot0)
	f.advanceTime(core.WitnessTimeout)
	openState := f.FindNumberedEntry(f.Zones.State.Messages[0].Number).GetID()
	f.Zones.Robots[ledgertest.Robot0].IsGuaranteeSuspended = true
	closure := &protocol.Request{Operation: &protocol.CloseZone{Zone: "z0", Holder: "door"}}
	ledgertest.ExpectEqual(t, "error", nil, f.stampAndApply(&Command{Request: closure, Capacity: f.ComputeCapacity(&f.limits, message.Safety)}).Err)

	version := f.GetClearanceVersion()
	f.mergeFacts("s00", ledgertest.NewFact(openState, receipt.Delivered, 1, ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "stopped robots", 1, len(f.evaluateClosedZones(f.Stamp.Upper)[0].Stopped))
	ledgertest.ExpectEqual(t, "invalidated", true, f.GetClearanceVersion() != version)
}
