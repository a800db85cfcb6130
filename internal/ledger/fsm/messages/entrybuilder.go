package messages

import (
	"cmp"
	"math"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// entryBuilder assembles an entry, for a publish or from a snapshot, out of shared values.
type entryBuilder struct {
	interner      *interner
	entry         *Entry
	terms         terms
	unsharedBytes int
	// records has the Publish records for the sites after the first.
	records []feed.Record
}

// newEntryBuilder starts a message to siteCount sites. The caller sets the scalar fields.
func (s *RecentMessages) newEntryBuilder(header *message.Header, siteCount int) entryBuilder {
	builder := entryBuilder{interner: &s.Interner, entry: &Entry{Progress: &progress{generation: s.generation}}}
	builder.entry.Header, builder.unsharedBytes = s.Interner.InternHeader(header)
	if siteCount > 1 {
		builder.entry.Progress.otherSites = &otherSites{deliveries: make([]delivery, 0, siteCount-1)}
		builder.records = make([]feed.Record, siteCount-1)
	}
	return builder
}

// addDelivery adds the next site, and returns its Publish record, which has no position yet. If added has no receipts, all targets are pending.
func (b *entryBuilder) addDelivery(added delivery, audience feed.Audience) *feed.Record {
	latest, addedBytes := b.interner.internSiteAudience(added.Site, audience)
	shared := latest.audience
	if addedBytes > 0 {
		// With new targets, the terms and the final receipts are probably new as well.
		b.unsharedBytes += 2*addedBytes + termsBytes
	}
	b.terms.RequiredCount += int32(latest.requiredCount)
	e := b.entry
	added.Receipts = cmp.Or(added.Receipts, latest.pending)
	if b.terms.firstSite == nil {
		added.Record, e.Progress.Receipts = &e.Record, added.Receipts
		b.terms.firstSite, b.terms.firstRosterVersion = added.Site, added.rosterVersion
	} else {
		others := e.Progress.otherSites
		added.Record = &b.records[len(others.deliveries)]
		others.deliveries = append(others.deliveries, added)
		others.required.AddCounts(protocol.Counts{Total: latest.requiredCount, Pending: latest.requiredCount}, 1)
		if added.Receipts != latest.pending {
			others.required.AddCounts(latest.pending.CountChanges(added.Receipts, shared.Required), 1)
		}
	}
	*added.Record = feed.Record{Kind: feed.Publish, Header: &e.Header, Audience: shared}
	return added.Record
}

// addInboxMemory accounts for the gateway's own inbox, which holds a message for as long as no program reads it.
func (b *entryBuilder) addInboxMemory(own *roster.LabelIndex, targets memberset.Set) {
	if targets.Intersects(own.Gateways()) {
		b.unsharedBytes += inboxBytes
	}
}

func (b *entryBuilder) finishEntry() *Entry {
	b.entry.terms = b.interner.internTerms(b.terms)
	b.entry.Progress.unsharedUnits = uint16(min((b.unsharedBytes+unsharedUnitBytes-1)/unsharedUnitBytes, math.MaxUint16))
	return b.entry
}
