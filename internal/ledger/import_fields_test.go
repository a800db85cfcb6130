package ledger

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// fieldClasses says what an import does with each field of one struct. Each class is a list of field names.
type fieldClasses struct {
	// exported fields have a key in package export, or a struct type whose own fields are classified.
	exported string
	// derived fields are rebuilt by the import or the charter, or are not replicated.
	derived string
	// ended fields belong to one history. Their zero value must be safe in a held successor.
	ended string
}

// The fields of rosters and zones have round-trip tests in import_test.go.
var fieldClassesByType = map[reflect.Type]fieldClasses{
	// Results and floors order calls with tickets, and no ticket outlives its history.
	reflect.TypeFor[snapshotHeader](): {
		exported: "Scalars Members Zones", derived: "Version SiteCount EntryCount SenderCount", ended: "Nonces NonceFloors",
	},
	reflect.TypeFor[snapshotView](): {exported: "header View"},
	// Withholdings postpone an expiry by a few seconds.
	reflect.TypeFor[scalars](): {
		exported: "Epoch Stamp History LastNumber AuditHead Losses AnsweredMembers Replacements",
		derived:  "NeedsEpoch StartedThrough PageLength InterruptedAt",
		ended:    "Charters LeavingVoters Phase Timeline Tickets Order Withholdings",
	},
	reflect.TypeFor[inheritance](): {
		exported: "VoidNumber ElectionCount", derived: "InheritedHeads InheritedNumber ResumedAt LossEpoch Freezes", ended: "EndedRuns ForgottenEpoch",
	},
	reflect.TypeFor[answeredMembers](): {exported: "Fingerprints", derived: "ExtensionCount"},
	reflect.TypeFor[Replacement]():     {exported: "Site RosterVersion AuditHead Names LastSequences LateSequences Fingerprints"},
	// Of Lock only a duplicate lasts. Each start registers and confirms again, and so repeats its withdrawals.
	reflect.TypeFor[memberState](): {
		exported: "Lock Capabilities Zones IsOffSite WithdrawnName IsUnreachable",
		ended: "RevokedAt Nonce Position Immobilization RegisteredAt EmptyStartEpoch ReportedMachineID RefusedMachineIDs " +
			"CapabilitiesIncarnation Withdrawals Order",
	},
}

func TestEveryStoredFieldIsClassifiedForTheExport(t *testing.T) {
	expectClassifiedFields(t, fieldClassesByType)
}

func TestEveryStoredFieldOfAMessageIsClassifiedForTheExport(t *testing.T) {
	expectClassifiedFields(t, map[reflect.Type]fieldClasses{
		reflect.TypeFor[messageView]():    {exported: "sites entries senders", derived: "expired archive feedPager generation"},
		reflect.TypeFor[siteView]():       {exported: "roster feed", derived: "site"},
		reflect.TypeFor[sender]():         {exported: "name lastSequence subjects", derived: "entries spans closures streams", ended: "purgedNumber"},
		reflect.TypeFor[closure]():        {derived: "entry appliedAt", ended: "confirmed"},
		reflect.TypeFor[entry]():          {exported: "header record acceptance terms progress"},
		reflect.TypeFor[message.Header](): {exported: "ID Priority MinFormat Size Digest ContentType Subject Attributes"},
		reflect.TypeFor[acceptance]():     {exported: "number key fingerprint acceptedAt clearableUntil"},
		reflect.TypeFor[terms]():          {exported: "retention thresholdCount firstSite firstRosterVersion", derived: "requiredCount"},
		reflect.TypeFor[progress](): {
			exported: "expiresAt completedAt receipts expiry otherSites", derived: "generation unsharedUnits isSuperseded location",
		},
		reflect.TypeFor[expiry]():     {exported: "record at"},
		reflect.TypeFor[otherSites](): {exported: "deliveries resolution", derived: "required"},
		reflect.TypeFor[delivery]():   {exported: "site record receipts rosterVersion expirePosition"},
		reflect.TypeFor[receipts]():   {exported: "awaited refusals"},
		reflect.TypeFor[Refusal]():    {exported: "Reason Detail Members"},
		reflect.TypeFor[resolution](): {
			exported: "selectors threshold allowEmptyRequire unresolved endCause isVerification siteCount mayHaveExcess",
		},
		reflect.TypeFor[unresolvedSite](): {exported: "slot canRequire isOutdated confirmed hasEveryTarget transfer", derived: "site"},
		reflect.TypeFor[transferCheck]():  {exported: "named mayBeRequired isAwaitedForTransfer isRequiredForTransfer"},
		reflect.TypeFor[feed.Base]():      {exported: "PurgedThrough Tombstones earlierEnds", derived: "Epoch", ended: "Leases"},
		reflect.TypeFor[feed.Audience]():  {exported: "Targets Required"},
	})
}

// expectClassifiedFields fails unless each field of each type is in one class. Letter case does not matter.
func expectClassifiedFields(t *testing.T, classesByType map[reflect.Type]fieldClasses) {
	t.Helper()
	for structType, classes := range classesByType {
		classified := strings.Fields(strings.ToLower(classes.exported + " " + classes.derived + " " + classes.ended))
		var declared []string
		for field := range structType.Fields() {
			declared = append(declared, field.Name)
			if field.Name != "_" && !slices.Contains(classified, strings.ToLower(field.Name)) {
				t.Errorf("a backup drops %v.%s: add it to the exporter and the importer unless it is derived or ends with "+
					"the history, and classify it in this test", structType, field.Name)
			}
		}
		if len(classified) > len(declared) {
			t.Errorf("%v has the fields %v, but this test lists %v", structType, declared, classified)
		}
	}
}

// expectExportedFields compares the fields of the class exported.
func expectExportedFields[Struct any](t *testing.T, expected, actual Struct) {
	t.Helper()
	for name := range strings.FieldsSeq(fieldClassesByType[reflect.TypeFor[Struct]()].exported) {
		before, after := reflect.ValueOf(expected).FieldByName(name), reflect.ValueOf(actual).FieldByName(name)
		if before.IsZero() || !reflect.DeepEqual(before.Interface(), after.Interface()) {
			t.Errorf("%T.%s is %+v after the import, expected the non-zero value %+v", expected, name, after, before)
		}
	}
}

func TestImportKeepsTheExportedFieldsOfScalarsAndMembers(t *testing.T) {
	f := newFixture(t)
	member := &f.members.states[1]
	fillValue(reflect.ValueOf(&f.scalars).Elem())
	fillValue(reflect.ValueOf(member).Elem())
	member.Lock = keylock.Lock{}.Apply(keylock.Event{Kind: keylock.InheritDuplicate}, 0)
	// These describe a handshake, and no rule of the ledger reads them.
	member.Capabilities.HasStallReports = false
	f.AnsweredMembers = map[string]answeredMembers{f.siteName: {Fingerprints: []uint32{77}, ExtensionCount: 1}}
	f.Replacements[0].Site = f.siteName

	imported := newImporter(f.getStateConfig(), &f.limits)
	for _, record := range readAllRecords(t, f.writeExport()) {
		if err := imported.addRecord(record); err != nil {
			t.Fatal(err)
		}
	}
	expected := f.scalars
	expected.Epoch, expected.History = f.getMessageEpoch(), inheritance{VoidNumber: f.History.VoidNumber}
	expected.Stamp = stamp{Lower: f.Stamp.Lower, Upper: upperTime(f.Stamp.Lower), Wall: f.Stamp.Wall}
	expectExportedFields(t, expected, imported.scalars)
	expectExportedFields(t, *member, imported.members.states[1])
}
