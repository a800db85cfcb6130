package fsm

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The fields of rosters and zones have round-trip tests in import_test.go.
var fieldClassesByType = map[reflect.Type]ledgertest.FieldClasses{
	// Results and floors order calls with tickets, and no ticket outlives its history.
	reflect.TypeFor[SnapshotHeader](): {
		Exported: "Artifacts Scalars Members Results Zones", Derived: "Version SiteCount EntryCount SenderCount", Ended: "Nonces NonceFloors Resources PurgedBefore Commits",
	},
	reflect.TypeFor[SnapshotView](): {Exported: "header View"},
	// Withholdings postpone an expiry by a few seconds. A backup waits for UnfinishedRemovals.
	reflect.TypeFor[core.Scalars](): {
		Exported: "Epoch Stamp History LastNumber AuditHead Losses AnsweredMembers UncheckedNames Replacements LeavingVoters",
		Derived:  "NeedsEpoch StartedThrough PageLength InterruptedAt Charters Phase",
		Ended:    "Timeline Tickets Order Withholdings LastFailedAt UnfinishedRemovals",
	},
	reflect.TypeFor[core.Inheritance](): {
		Exported: "VoidNumber ElectionCount SiteWitnesses AddedSiteCount", Derived: "InheritedHeads InheritedNumber ResumedAt LossEpoch Freezes", Ended: "EndedRuns ForgottenEpoch",
	},
	reflect.TypeFor[core.AnsweredMembers](): {Exported: "Fingerprints", Derived: "ExtensionCount"},
	reflect.TypeFor[protocol.Replacement](): {Exported: "Site RosterVersion AuditHead Names LastSequences LateSequences Fingerprints"},
	// Of Lock only a duplicate lasts. Each start registers and confirms again, and so repeats its withdrawals.
	reflect.TypeFor[members.MemberState](): {
		Exported: "Lock Capabilities Zones IsOffSite WithdrawnName IsUnreachable Parking Certificate", Derived: "Permit WasLocated",
		Ended: "HasWaitedForKey Nonce Applicant Position Immobilization RegisteredAt EmptyStartEpoch ReportedMachineID RefusedMachineIDs " +
			"CapabilitiesIncarnation Withdrawals Order IsSuspended",
	},
}

func TestEveryStoredFieldIsClassifiedForTheExport(t *testing.T) {
	ledgertest.ExpectClassifiedFields(t, fieldClassesByType)
}

// expectExportedFields compares the fields of the class exported.
func expectExportedFields[Struct any](t *testing.T, expected, actual Struct) {
	t.Helper()
	for name := range strings.FieldsSeq(fieldClassesByType[reflect.TypeFor[Struct]()].Exported) {
		before, after := reflect.ValueOf(expected).FieldByName(name), reflect.ValueOf(actual).FieldByName(name)
		if before.IsZero() || !reflect.DeepEqual(before.Interface(), after.Interface()) {
			t.Errorf("%T.%s is %+v after the import, expected the non-zero value %+v", expected, name, after, before)
		}
	}
}

func TestImportKeepsTheExportedFieldsOfScalarsAndMembers(t *testing.T) {
	f := newFixture(t)
	member := &f.Members.States[1]
	fillValue(reflect.ValueOf(&f.Scalars).Elem())
	fillValue(reflect.ValueOf(member).Elem())
	member.Lock = keylock.Lock{}.Apply(keylock.Event{Kind: keylock.InheritDuplicate}, 0)
	member.Certificate.Index = 1
	// These describe a handshake, and no rule of the ledger reads them.
	member.Capabilities.HasStallReports = false
	member.Capabilities.HasFlightLimits = false
	member.Capabilities.HasParity = false
	member.Capabilities.HasOfferBatches = false
	member.Capabilities.HasResults = false
	member.Capabilities.HasPayloadDeltas = false
	member.Capabilities.HasPositions, member.Capabilities.HasRenewals = false, false
	// Without this, the ledger only paces zone states more cautiously.
	member.Capabilities.HasStateDeltas = false
	// Without this, a door only waits longer until a relay reports the start.
	member.Capabilities.HasStatusLimit, member.Capabilities.FencesRefusals = false, false
	f.AnsweredMembers = map[string]core.AnsweredMembers{f.SiteName: {Fingerprints: []uint32{77}, ExtensionCount: 1}}
	f.Replacements[0].Site = f.SiteName
	f.UncheckedNames = nil
	f.SetUncheckedCount(f.Own.GetRoster(), 2)

	imported := NewImporter(f.getStateConfig(), &f.limits)
	for _, record := range readAllRecords(t, f.writeExport()) {
		if err := imported.AddRecord(record); err != nil {
			t.Fatal(err)
		}
	}
	expected := f.Scalars
	expected.Epoch, expected.History = f.GetMessageEpoch(), core.Inheritance{VoidNumber: f.History.VoidNumber, SiteWitnesses: f.History.SiteWitnesses, AddedSiteCount: f.History.AddedSiteCount}
	expected.Stamp = ledgertime.Stamp{Lower: f.Stamp.Lower, Upper: ledgertime.Upper(f.Stamp.Lower), Wall: f.Stamp.Wall}
	expectExportedFields(t, expected, imported.Scalars)
	expectExportedFields(t, *member, imported.Members.States[1])
}
