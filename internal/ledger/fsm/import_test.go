package fsm

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (f *fixture) writeExport() []byte {
	var file bytes.Buffer
	writer := export.NewWriter(&file)
	if err := errors.Join((&Exporter{State: f.State, WriteRecord: writer.WriteRecord}).WriteState(), writer.Finish()); err != nil {
		f.t.Fatalf("export: %v", err)
	}
	return file.Bytes()
}

func readAllRecords(t ledgertest.TestingT, file []byte) (records []export.Record) {
	for record, err := range export.ReadRecords(bytes.NewReader(file)) {
		if err != nil {
			t.Fatalf("read the export: %v", err)
		}
		records = append(records, record)
	}
	return records
}

// reloadExport replaces the messages, senders and feeds by those of an import, which has other pages.
// The members keep what a new history would end, so that the fixture can continue beside one that was not reloaded.
func (f *fixture) reloadExport(cacheBytes uint64) {
	file := f.writeExport()
	clear(f.pages)
	imported := NewImporter(f.getStateConfig(), &protocol.Limits{MessageCacheBytes: cacheBytes})
	for _, record := range readAllRecords(f.t, file) {
		if err := imported.AddRecord(record); err != nil {
			f.t.Fatalf("import: %v", err)
		}
	}
	if err := imported.FinishState(); err != nil {
		f.t.Fatalf("import: %v", err)
	}
	previous := f.State
	f.State = imported.State
	if again := f.writeExport(); !bytes.Equal(file, again) {
		ledgertest.ExpectEqual(f.t, "the export of the import", readAllRecords(f.t, file), readAllRecords(f.t, again))
	}
	pageLength := f.PageLength
	f.Scalars, f.Members, f.Zones, f.Nonces = previous.Scalars, previous.Members, previous.Zones, previous.Nonces
	f.PageLength, f.Commits, f.Own.Feed.Base.Leases = pageLength, previous.Commits, previous.Own.Feed.Base.Leases
	for name, origin := range previous.Senders {
		for _, tracked := range origin.Closures {
			current := f.Senders[name]
			current.Closures[current.SearchClosure(f.mustFind(tracked.Entry.GetID()))].Confirmed = tracked.Confirmed
		}
	}
	f.reloadSnapshot()
}

func drawImportCacheBytes(t *rapid.T) uint64 {
	return rapid.SampledFrom([]uint64{1, 8 << 10, 1 << 20}).Draw(t, "cache bytes of the import")
}

// exportModel adds the action Import to archiveModel.
type exportModel struct{ *archiveModel }

// Import first finishes the removals, since a leader captures no state for an export before that.
func (m exportModel) Import(t *rapid.T) {
	for len(m.archiving.UnfinishedRemovals) > 0 {
		m.ContinueRemovals(t)
	}
	m.applyToBoth(func(f *fixture) { f.stampAndApply(&Command{}) })
	m.archiving.reloadExport(drawImportCacheBytes(t))
}

func TestImportChangesNoAnswer(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		model := exportModel{&archiveModel{archiving: newMultiSiteFixture(t, 3), plain: newMultiSiteFixture(t, 3)}}
		model.applyToBoth(func(f *fixture) { f.payloads.receiptEvents = map[string]int{} })
		t.Repeat(rapid.StateMachineActions(model))
	})
}

// The model has no unresolved sites and no backlogs.
func TestImportKeepsUnresolvedSitesAndBacklogs(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		imported, plain := newMultiSiteFixture(t, 3), newMultiSiteFixture(t, 3)
		cacheBytes := drawImportCacheBytes(t)
		for i := range 60 {
			step := drawStep(t, plain.LastNumber)
			for _, f := range []*fixture{plain, imported} {
				step(f)
				f.finishRemovals()
				f.stampAndApply(&Command{})
			}
			if i%10 == 0 {
				imported.reloadExport(cacheBytes)
			}
		}
		ledgertest.ExpectEqual(t, "messages and payloads", fmt.Sprint(plain.CountMessages(), plain.payloads), fmt.Sprint(imported.CountMessages(), imported.payloads))
		for _, e := range plain.Entries {
			expected, actual := plain.GetStatus(e), imported.mustGetStatus(e.GetID())
			expected.BlockedBy, actual.BlockedBy = nil, nil
			ledgertest.ExpectEqual(t, "status", fmt.Sprint(expected), fmt.Sprint(actual))
		}
		if imported.PageLength > 0 {
			// Archived messages expire first, and the order of Expire records decides what a Purge covers beside a backlog.
			return
		}
		for i, target := range plain.Sites {
			ledgertest.ExpectEqual(t, "feed", describeFeedContent(target.Feed), describeFeedContent(imported.Sites[i].Feed))
		}
	})
}

// fillValue sets every exported leaf of value to something other than zero.
func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[netip.AddrPort]():
		value.Set(reflect.ValueOf(netip.MustParseAddrPort("192.0.2.1:7400")))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fillValue(field)
		}
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case kind == reflect.Array:
		fillValue(value.Index(0))
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key)
		fillValue(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.String:
		value.SetString("text")
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(77).Convert(value.Type()))
	}
}

// A field that is added to a roster needs a key in the export, or a line here that says why it ends.
func TestExportHasEveryFieldOfARoster(t *testing.T) {
	var expected roster.Roster
	fillValue(reflect.ValueOf(&expected).Elem())
	expected.LostRevocations = nil // No ledger's roster has any.
	// The first root has no signature, and generations are bounded.
	issuer := expected.Issuer
	issuer.Trust.Roots = append([]identity.Root{{PublicKey: identity.SigningKey{1}}}, issuer.Trust.Roots...)
	issuer.Trust.FirstAccepted, issuer.Certificates[0].Validity.Generation = 1, 1
	actual, err := importRoster(new(exportRoster(&expected)))
	if err != nil || !reflect.DeepEqual(&expected, actual) {
		t.Fatalf("the roster\n%+v\nis imported as\n%+v\nwith the error %v", &expected, actual, err)
	}
}

// The same holds for the zones. Confirmations end with the history, and periods and waits begin again.
func TestExportHasEveryLastingFieldOfTheZones(t *testing.T) {
	f := newFixture(t)
	fillValue(reflect.ValueOf(&f.Zones).Elem())
	imported := NewImporter(f.getStateConfig(), &f.limits)
	for _, record := range readAllRecords(t, f.writeExport()) {
		if err := imported.AddRecord(record); err != nil {
			t.Fatal(err)
		}
	}
	expected, actual := f.Zones.CloneTable(), imported.Zones
	expected.LastPeriod, expected.Zones[0].Period, expected.Zones[0].FirstSequence = 1, 1, imported.GetNextStateSequence()
	expected.Unpublished, expected.NextBroadcastAt, expected.RosterVersion, expected.IsMarkerDue = nil, 0, 0, false
	expected.Unnamed, expected.RecipientsMark, expected.ZonesOnlyMark, expected.Zones[0].ClosedMark = nil, 0, 0, 1
	expected.Awaited, expected.PacedUntil = nil, 0
	expected.Lacking, expected.OverdueAt, expected.OverdueMark, expected.OutageMark, expected.LongerLimitAt = nil, 0, 0, 0, 0
	robot := &expected.Robots[0]
	robot.ShorterLimit = 0
	robot.FirstSequence, robot.Confirmed, robot.IsGuaranteeSuspended, robot.GuaranteeIncarnation = 0, [2]uint64{}, false, 0
	for _, payload := range []*zones.PublishedPayload{&expected.Zones[0].Reopening, &expected.Zones[0].Closures[0].Payload} {
		payload.IsAmbiguous = false
		payload.Confirmed, payload.AddedMark, payload.Digest = receipts.LevelSets{}, 0, zones.NewPublishedPayload(payload.ZonePayload).Digest
	}
	ledgertest.ExpectEqual(t, "zones", fmt.Sprintf("%x", protocol.EncodeCBOR(&expected)), fmt.Sprintf("%x", protocol.EncodeCBOR(&actual)))
}
