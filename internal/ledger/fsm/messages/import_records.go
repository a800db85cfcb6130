package messages

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Importer fills a store from the records of an export.
type Importer struct {
	*Store
	cacheBytes         uint64
	importedPageLength int
	// nextArchived is the first message that no archival has examined.
	nextArchived uint64
	// MissingSiteNumber is that of the export's header.
	MissingSiteNumber uint64
}

// NewImporter returns an importer that archives messages as a leader with limits does.
func NewImporter(store *Store, limits *protocol.Limits) Importer {
	return Importer{Store: store, cacheBytes: limits.MessageCacheBytes, importedPageLength: limits.GetPageLength()}
}

// FinishMessages follows the last record.
func (m *Importer) FinishMessages() {
	slices.SortStableFunc(m.Recent.expired, func(a, b *Entry) int { return cmp.Compare(a.Progress.ExpiresAt, b.Progress.ExpiresAt) })
}

// ImportSerial is the inverse of ExportSerial.
func ImportSerial(serial export.Serial) message.Serial {
	return message.Serial{Epoch: message.Epoch(serial.Epoch), Sequence: serial.Sequence}
}

// AddExportedSender precedes the messages of that sender.
func (m *Importer) AddExportedSender(record *export.Sender) {
	origin := m.addSender(message.Sender(record.Name))
	origin.LastSequence = record.LastSequence
	for subject, serial := range record.Subjects {
		origin.subjects[subject] = ImportSerial(serial)
	}
	if record.LastForgotten != nil {
		origin.subjects[forgottenSubject] = ImportSerial(*record.LastForgotten)
	}
	m.SubjectCount += len(origin.subjects)
}

// AddMessage requires the messages in order of number.
func (m *Importer) AddMessage(record *export.Message) error {
	e, err := m.buildEntry(record)
	if err != nil {
		return fmt.Errorf("%w: message %d: %w", export.ErrDamaged, record.Number, err)
	}
	origin := m.Senders[e.Header.Sender]
	e.Progress.isSuperseded = e.Header.Subject != "" && origin.subjects[e.Header.Subject] != e.GetSerial()
	m.indexEntry(origin, e.getView())
	if e.Progress.GetResolution().FreezesLate() && !record.Resolution.HasProvenFreezes {
		m.History.Freezes.Contested = append(m.History.Freezes.Contested, e.Number)
	}
	switch {
	case e.Progress.IsExpired() && e.isAnnounced():
		m.Recent.expired = append(m.Recent.expired, e)
	case !e.Progress.IsExpired() && !e.IsZoneMessage():
		heap.Push(&m.Recent.Expiries, e)
	}
	if !e.Progress.isSuperseded {
		m.TrackClosure(origin, e)
	}
	m.archiveOldMessages()
	return nil
}

func (m *Importer) buildEntry(record *export.Message) (*Entry, error) {
	header := message.Header{
		ID:       message.ID{Sender: message.Sender(record.Sender), Serial: ImportSerial(record.Serial)},
		Priority: message.Priority(record.Priority), MinFormat: message.Format(record.MinFormat), Size: record.Size,
		Digest: record.Digest, ContentType: record.ContentType, Subject: record.Subject,
	}
	for _, attribute := range record.Attributes {
		header.Attributes = append(header.Attributes, message.Attribute{Key: attribute[0], Value: attribute[1]})
	}
	builder := m.newEntryBuilder(&header, len(record.Deliveries))
	builder.terms.Retention, builder.terms.ThresholdCount = record.Retention, record.ThresholdCount
	for i := range record.Deliveries {
		if err := m.addDelivery(&builder, &record.Deliveries[i]); err != nil {
			return nil, err
		}
		m.Results.ImportResults(header.ID, record.Deliveries[i].Site, record.Deliveries[i].Results)
	}
	if record.AssumesSingleSite && record.CompletedAt == 0 && record.Number <= m.MissingSiteNumber {
		// An earlier release accepted it without a site that it learned of later, so its targets must never suffice.
		builder.terms.ThresholdCount = builder.terms.RequiredCount + 1
	}
	e := builder.finishEntry()
	e.acceptance = acceptance{
		Number: record.Number, key: record.Key, Fingerprint: record.Fingerprint,
		acceptedAt: ledgertime.Wall(record.AcceptedAt), ClearableUntil: ledgertime.Upper(record.ClearableUntil),
	}
	e.Progress.ExpiresAt, e.Progress.completedAt = ledgertime.Lower(record.ExpiresAt), ledgertime.Wall(record.CompletedAt)
	if record.IsExpired {
		expirePosition := feed.Position(record.Deliveries[0].ExpirePosition)
		e.Progress.expiry = &expiry{
			record: feed.Record{Kind: feed.Expire, Position: expirePosition, Reference: e.Record.Position}, at: ledgertime.Wall(record.ExpiredAt),
		}
	}
	if record.Resolution != nil {
		e.Progress.otherSites.resolution = importResolution(record.Resolution, e.getView())
	}
	return e, nil
}

func (m *Importer) addDelivery(builder *entryBuilder, record *export.Delivery) error {
	target := m.FindSite(record.Site)
	if target == nil {
		return errors.New("it has a target in the unknown site " + record.Site)
	}
	imported := receipts.State{Awaited: receipts.LevelSets{protocol.LevelDelivered: record.Undelivered, protocol.LevelApplied: record.Unapplied}}
	for _, refusal := range record.Refusals {
		reason, err := protocol.ParseEnum[protocol.Reason]("reason", refusal.Reason, protocol.ReasonNames)
		if err != nil {
			return err
		}
		imported.Refusals = append(imported.Refusals, protocol.Refusal{Reason: reason, Detail: refusal.Detail, Members: refusal.Members})
	}
	if target == m.Own {
		builder.addInboxMemory(target.Index, record.Targets)
	}
	added := delivery{
		Site: target, rosterVersion: record.RosterVersion, Receipts: m.Interner.InternReceipts(imported),
		expirePosition: feed.Position(record.ExpirePosition),
	}
	published := builder.addDelivery(added, feed.Audience{Targets: record.Targets, Required: record.Required})
	published.Position = feed.Position(record.PublishPosition)
	return nil
}

func importResolution(record *export.Resolution, view entryView) *resolution.State {
	imported := &resolution.State{
		Selectors: protocol.Resolve{To: record.To, Require: record.Require}, AllowEmptyRequire: record.AllowEmptyRequire,
		Threshold: protocol.Threshold{Count: record.ThresholdCount, PartsPerMillion: record.ThresholdPartsPerMillion},
		EndCause:  protocol.FailureCause(record.EndCause), IsVerification: record.IsVerification,
		SiteCount: record.SiteCount, MayHaveExcess: record.MayHaveExcess,
		Excess: resolution.Excess{TargetCount: record.ExcessTargetCount, RequiredCount: record.ExcessRequiredCount},
	}
	for _, u := range record.Sites {
		imported.Unresolved = append(imported.Unresolved, resolution.Site{
			Site: view.getDelivery(u.Slot).Site, Slot: u.Slot, CanRequire: u.CanRequire,
			IsOutdated: u.IsOutdated, Confirmed: u.Confirmed, HasEveryTarget: u.HasEveryTarget,
			Transfer: protocol.TransferCheck{
				Named: u.Named, MayBeRequired: u.MayBeRequired,
				IsAwaitedForTransfer: u.IsAwaitedForTransfer, IsRequiredForTransfer: u.IsRequiredForTransfer,
			},
		})
	}
	return imported
}

// archiveOldMessages keeps the recent messages within the cache, as a leader does.
func (m *Importer) archiveOldMessages() {
	start, _ := SearchNumber(m.Entries, m.nextArchived)
	if m.Recent.MemoryBytes <= m.cacheBytes || len(m.Entries)-start < m.importedPageLength {
		return
	}
	order := &Archival{PageLength: m.importedPageLength}
	for _, e := range m.Entries[start : start+m.importedPageLength] {
		order.Numbers, m.nextArchived = append(order.Numbers, e.Number), e.Number+1
	}
	m.ApplyArchival(order)
}

// AddFeedRecord follows all messages.
func (m *Importer) AddFeedRecord(record *export.FeedRecord) {
	// A Purge through position 0 has no effect, so it also stands for a record without content.
	imported := &feed.Record{Position: feed.Position(record.Position), Kind: feed.Purge, Reference: feed.Position(record.PurgesThrough)}
	target := m.FindSite(record.Site)
	if published := record.Publish; published != nil {
		imported.Kind = feed.Publish
		imported.Header = m.findHeader(message.ID{Sender: message.Sender(published.Sender), Serial: ImportSerial(published.Serial)})
		imported.Audience, _ = m.Interner.internTargets(feed.Audience{Targets: published.Targets, Required: published.Required})
	} else if record.Expires != 0 {
		imported.Kind, imported.Reference = feed.Expire, feed.Position(record.Expires)
	}
	if target.Feed.Append(imported); m.PageLength > 0 {
		m.sealFeedPage(target)
	}
}
