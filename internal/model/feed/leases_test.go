package feed

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func appendLeaseChange(target *Feed, change LeaseChange) {
	target.Append(&Record{Position: target.Head() + 1, Kind: Lease, Lease: &change})
}

func TestOnlyAnUnblockedHolderGetsALease(t *testing.T) {
	const member, holder = 3, 7
	for name, test := range map[string]struct {
		terms       LeaseTerms
		siteBlocks  LeaseBlocks
		start       receipt.Incarnation
		isPermitted bool
	}{
		"holder":                 {terms: LeaseTerms{Holder: holder}, start: holder, isPermitted: true},
		"other start":            {terms: LeaseTerms{Holder: holder, AdmitsUnnamedStart: true}, start: holder + 1},
		"unnamed start":          {terms: LeaseTerms{Holder: holder}},
		"admitted unnamed start": {terms: LeaseTerms{Holder: holder, AdmitsUnnamedStart: true}, isPermitted: true},
		"no holder":              {terms: LeaseTerms{AdmitsUnnamedStart: true}},
		"blocked member":         {terms: LeaseTerms{Holder: holder, Blocks: Held}, start: holder},
		"held site":              {terms: LeaseTerms{Holder: holder}, siteBlocks: Held, start: holder},
	} {
		var source Feed
		appendLeaseChange(&source, LeaseChange{Member: member, Terms: test.terms})
		appendLeaseChange(&source, LeaseChange{IsSiteWide: true, Terms: LeaseTerms{Blocks: test.siteBlocks}})
		if isPermitted := source.Base.Leases.PermitsLease(member, test.start); isPermitted != test.isPermitted {
			t.Errorf("%s: PermitsLease is %t, expected %t", name, isPermitted, test.isPermitted)
		}
		if source.Base.Leases.PermitsLease(member+1, test.start) {
			t.Errorf("%s: a member without terms gets a lease", name)
		}
	}
}

// A copy restarts from the encoded Base at any time, and then reads the records that remain, from pages too.
func TestLeaseTableSurvivesPurgesPagesAndResets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source, copied, pager := &Feed{}, &Feed{}, NewPager(memoryPages{}, 0, nil)
		var expected [4]LeaseTerms
		var expectedSiteBlocks LeaseBlocks
		resetCopy := func(*rapid.T) {
			reader := codec.NewReader(source.Base.Append(nil))
			copied = &Feed{Base: ReadBase(&reader)}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change terms": func(t *rapid.T) {
				member := rapid.IntRange(0, len(expected)-1).Draw(t, "member")
				expected[member] = LeaseTerms{
					Holder:             receipt.Incarnation(rapid.Uint32().Draw(t, "holder")),
					Blocks:             rapid.SampledFrom([]LeaseBlocks{0, Held, Suspended, Suspended | Parked}).Draw(t, "blocks"),
					AdmitsUnnamedStart: rapid.Bool().Draw(t, "admits"),
					IsZonesOnly:        rapid.Bool().Draw(t, "isZonesOnly"),
				}
				appendLeaseChange(source, LeaseChange{Member: memberset.Index(member), Terms: expected[member]})
				source.SealPage(pager, 1)
			},
			"toggle hold": func(*rapid.T) {
				expectedSiteBlocks ^= Held
				appendLeaseChange(source, LeaseChange{IsSiteWide: true, Terms: LeaseTerms{Blocks: expectedSiteBlocks}})
			},
			"purge": func(t *rapid.T) {
				through := Position(rapid.Uint64Range(0, uint64(source.Head())).Draw(t, "through"))
				source.Append(&Record{Position: source.Head() + 1, Kind: Purge, Reference: through})
			},
			"reset": resetCopy,
			"replicate": func(t *rapid.T) {
				if max(copied.Head(), copied.Base.PurgedThrough) < source.Base.PurgedThrough {
					resetCopy(t)
				}
				for record := range source.AllReadableAfter(copied.Head()) {
					before := copied.Base.Leases.through
					reader := codec.NewReader(record.Append(nil))
					if copied.Append(ReadRecord(&reader)); copied.Base.Leases.through < before {
						t.Fatalf("record %d has moved the table back from position %d", record.Position, before)
					}
				}
				for member, terms := range expected {
					if actual := copied.Base.Leases.GetTerms(memberset.Index(member)); actual != terms {
						t.Fatalf("the copy has %+v for member %d, expected %+v", actual, member, terms)
					}
				}
				if copied.Base.Leases.GetSiteBlocks() != expectedSiteBlocks || !bytes.Equal(copied.Base.Append(nil), source.Base.Append(nil)) {
					t.Fatalf("the copy has the base %+v, expected %+v", copied.Base, source.Base)
				}
			},
		})
	})
}
