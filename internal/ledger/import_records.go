package ledger

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// importer builds a state from the records of an export. That state has no history and no epoch in force, and begins
// both with the charter that names it. Equal records and limits give equal states and pages on every voter.
type importer struct {
	*state
	messages messageImporter
}

// messageImporter fills a store from the records of an export.
type messageImporter struct {
	*messageStore
	cacheBytes         uint64
	importedPageLength int
	// nextArchived is the first message that no archival has examined.
	nextArchived uint64
	// missingSiteNumber is that of the export's header.
	missingSiteNumber uint64
}

func newImporter(config stateConfig, limits *Limits) *importer {
	s := newState(config)
	return &importer{state: s, messages: newMessageImporter(s.messageStore, limits)}
}

// newMessageImporter returns an importer that archives messages as a leader with limits does.
func newMessageImporter(store *messageStore, limits *Limits) messageImporter {
	return messageImporter{messageStore: store, cacheBytes: limits.MessageCacheBytes, importedPageLength: limits.GetPageLength()}
}

// finishMessages follows the last record.
func (m *messageImporter) finishMessages() {
	slices.SortStableFunc(m.recent.expired, func(a, b *entry) int { return cmp.Compare(a.progress.expiresAt, b.progress.expiresAt) })
}

// silentObserver belongs to a state that no replica serves.
type silentObserver struct{}

func (silentObserver) retainPayload(*feed.Header, []byte)                {}
func (silentObserver) releasePayload(*feed.Header)                       {}
func (silentObserver) handleFeedChange(string)                           {}
func (silentObserver) handleMessageChange(*entry)                        {}
func (silentObserver) hasWatches(message.Sender) bool                    { return false }
func (silentObserver) isWatched(message.ID, bool) bool                   { return false }
func (silentObserver) handleRosterChange()                               {}
func (silentObserver) shareRoster(decoded *roster.Roster) *roster.Roster { return decoded }
func (silentObserver) handleAuditEvent(*audit.Event)                     {}

// addRecord ignores audit events and payloads, which are not part of the state.
func (m *importer) addRecord(record export.Record) (err error) {
	// The checksum excludes damage, but not a faulty writer, whose dangling references must not end the gateway.
	defer func() {
		if cause := recover(); cause != nil {
			err = cmp.Or(m.getReadError(), fmt.Errorf("%w: %v", export.ErrDamaged, cause))
		}
	}()
	switch record := record.(type) {
	case *export.Header:
		return m.addHeader(record)
	case *export.Site:
		return m.addSite(record)
	case *export.Member:
		m.importMember(record)
		m.importRobot(record)
	case *export.Sender:
		m.messages.addExportedSender(record)
	case *export.Message:
		return m.messages.addMessage(record)
	case *export.FeedRecord:
		m.messages.addFeedRecord(record)
	case *export.ZoneTable:
		m.importZoneTable(record)
	case *export.Zone:
		m.importZone(record)
	}
	return nil
}

// finishState follows the last record.
func (m *importer) finishState() error {
	if m.own == nil || m.own.getRoster().Settings.IsZero() {
		return fmt.Errorf("%w: it lacks the roster or the settings of site %s", export.ErrDamaged, m.siteName)
	}
	m.messages.finishMessages()
	return nil
}

func (m *importer) addHeader(header *export.Header) error {
	if header.Site != m.siteName {
		return fmt.Errorf("the export is of site %q, not of %q", header.Site, m.siteName)
	}
	m.Epoch, m.NeedsEpoch = message.Epoch(header.Epoch), true
	m.Stamp = stamp{Lower: lowerTime(header.Time), Upper: upperTime(header.Time), Wall: wallTime(header.WallTime)}
	m.LastNumber, m.StartedThrough = header.LastNumber, header.LastNumber
	m.History.VoidNumber, m.messages.missingSiteNumber = header.VoidNumber, header.MissingSiteNumber
	m.AuditHead = importAuditPosition(header.AuditHead)
	for _, loss := range header.AuditLosses {
		m.Losses = append(m.Losses, audit.Loss{Since: audit.Time(loss.Since), Until: audit.Time(loss.Until), Epoch: message.Epoch(loss.Epoch)})
	}
	return nil
}

func importAuditPosition(at export.AuditPosition) audit.Position {
	return audit.Position{Epoch: message.Epoch(at.Epoch), Number: at.Number}
}

func importSerial(serial export.Serial) message.Serial {
	return message.Serial{Epoch: message.Epoch(serial.Epoch), Sequence: serial.Sequence}
}

func (m *importer) addSite(record *export.Site) error {
	imported, err := importRoster(&record.Roster)
	if err != nil {
		return fmt.Errorf("%w: roster of site %s: %w", export.ErrDamaged, record.Roster.Site, err)
	}
	m.installRoster(imported)
	target := m.findSite(imported.Site)
	base := &target.feed.Base
	base.PurgedThrough, base.Tombstones = feed.Position(record.PurgedThrough), feed.LastSerials{}
	for name, tombstones := range record.Tombstones {
		for _, last := range tombstones {
			sender := message.Sender(name)
			base.Tombstones[sender] = append(base.Tombstones[sender], feed.LastSerial{Serial: importSerial(last.Serial), Members: last.Members})
		}
	}
	if len(record.AnsweredFingerprints) > 0 {
		m.setAnsweredMembers(target, answeredMembers{Fingerprints: record.AnsweredFingerprints, ExtensionCount: 1})
	}
	for _, replacement := range record.Replacements {
		m.Replacements = append(m.Replacements, Replacement{
			Site: target.name, RosterVersion: replacement.RosterVersion, AuditHead: importAuditPosition(replacement.AuditHead),
			Names: convertIndexes[memberset.Index](replacement.Names), Fingerprints: convertIndexes[memberset.Index](replacement.Fingerprints),
			LastSequences: convertKeys[message.Sender](replacement.LastSequences),
			LateSequences: convertKeys[message.Sender](replacement.LateSequences),
		})
	}
	return nil
}

// importMember adopts what outlives a history of one member.
func (s *memberRegistry) importMember(record *export.Member) {
	index := memberset.Index(record.Index)
	member := &s.members.states[index]
	member.Capabilities, member.IsUnreachable = importCapabilities(record.Capabilities), record.IsUnreachable
	member.IsOffSite, member.WithdrawnName = record.IsOffSite, record.WithdrawnName
	if len(record.LastZones) > 0 {
		s.declarePosition(index, record.LastZones, position.Lapsed)
	}
	if record.IsDuplicate {
		member.Lock = member.Lock.Apply(keylock.Event{Kind: keylock.InheritDuplicate}, 0)
	}
}

// importRobot adopts the guarantee and the refusal of one member.
func (s *zoneRegistry) importRobot(record *export.Member) {
	if record.StopGuarantee != nil || record.EarlierMaxStaleness != 0 || record.RefusedSequence != 0 {
		robot := s.zones.editRobot(memberset.Index(record.Index))
		robot.Guarantee = (*roster.StopGuarantee)(record.StopGuarantee)
		robot.EarlierMaxStaleness, robot.RefusedSequence = record.EarlierMaxStaleness, record.RefusedSequence
	}
}

func (m *messageImporter) addExportedSender(record *export.Sender) {
	origin := m.addSender(message.Sender(record.Name))
	origin.lastSequence = record.LastSequence
	for subject, serial := range record.Subjects {
		origin.subjects[subject] = importSerial(serial)
	}
	if record.LastForgotten != nil {
		origin.subjects[forgottenSubject] = importSerial(*record.LastForgotten)
	}
	m.subjectCount += len(origin.subjects)
}

func (m *messageImporter) addMessage(record *export.Message) error {
	e, err := m.buildEntry(record)
	if err != nil {
		return fmt.Errorf("%w: message %d: %w", export.ErrDamaged, record.Number, err)
	}
	origin := m.senders[e.header.Sender]
	e.progress.isSuperseded = e.header.Subject != "" && origin.subjects[e.header.Subject] != e.getSerial()
	m.indexEntry(origin, e.getView())
	if e.progress.getResolution().freezesLate() {
		// An export does not say which freezes were in the tail of a log.
		m.History.Freezes.Contested = append(m.History.Freezes.Contested, e.number)
	}
	switch {
	case e.progress.isExpired() && e.isAnnounced():
		m.recent.expired = append(m.recent.expired, e)
	case !e.progress.isExpired() && !e.isZoneMessage():
		heap.Push(&m.recent.expiries, e)
	}
	if !e.progress.isSuperseded {
		m.trackClosure(origin, e)
	}
	m.archiveOldMessages()
	return nil
}

func (m *messageImporter) buildEntry(record *export.Message) (*entry, error) {
	header := message.Header{
		ID:       message.ID{Sender: message.Sender(record.Sender), Serial: importSerial(record.Serial)},
		Priority: message.Priority(record.Priority), MinFormat: message.Format(record.MinFormat), Size: record.Size,
		Digest: record.Digest, ContentType: record.ContentType, Subject: record.Subject,
	}
	for _, attribute := range record.Attributes {
		header.Attributes = append(header.Attributes, message.Attribute{Key: attribute[0], Value: attribute[1]})
	}
	builder := m.newEntryBuilder(&header, len(record.Deliveries))
	builder.terms.retention, builder.terms.thresholdCount = record.Retention, record.ThresholdCount
	for i := range record.Deliveries {
		if err := m.addDelivery(&builder, &record.Deliveries[i]); err != nil {
			return nil, err
		}
	}
	if record.AssumesSingleSite && record.CompletedAt == 0 && record.Number <= m.missingSiteNumber {
		// An earlier release accepted it without a site that it learned of later, so its targets must never suffice.
		builder.terms.thresholdCount = builder.terms.requiredCount + 1
	}
	e := builder.finishEntry()
	e.acceptance = acceptance{
		number: record.Number, key: record.Key, fingerprint: record.Fingerprint,
		acceptedAt: wallTime(record.AcceptedAt), clearableUntil: upperTime(record.ClearableUntil),
	}
	e.progress.expiresAt, e.progress.completedAt = lowerTime(record.ExpiresAt), wallTime(record.CompletedAt)
	if record.IsExpired {
		expirePosition := feed.Position(record.Deliveries[0].ExpirePosition)
		e.progress.expiry = &expiry{
			record: feed.Record{Kind: feed.Expire, Position: expirePosition, Reference: e.record.Position}, at: wallTime(record.ExpiredAt),
		}
	}
	if record.Resolution != nil {
		e.progress.otherSites.resolution = importResolution(record.Resolution, e.getView())
	}
	return e, nil
}

func (m *messageImporter) addDelivery(builder *entryBuilder, record *export.Delivery) error {
	target := m.findSite(record.Site)
	if target == nil {
		return errors.New("it has a target in the unknown site " + record.Site)
	}
	imported := receipts{awaited: levelSets{LevelDelivered: record.Undelivered, LevelApplied: record.Unapplied}}
	for _, refusal := range record.Refusals {
		reason, err := parseEnum[Reason]("reason", refusal.Reason, reasonNames)
		if err != nil {
			return err
		}
		imported.refusals = append(imported.refusals, Refusal{Reason: reason, Detail: refusal.Detail, Members: refusal.Members})
	}
	if target == m.own {
		builder.addInboxMemory(target.index, record.Targets)
	}
	added := delivery{
		site: target, rosterVersion: record.RosterVersion, receipts: m.interner.internReceipts(imported),
		expirePosition: feed.Position(record.ExpirePosition),
	}
	published := builder.addDelivery(added, feed.Audience{Targets: record.Targets, Required: record.Required})
	published.Position = feed.Position(record.PublishPosition)
	return nil
}

func importResolution(record *export.Resolution, view entryView) *resolution {
	imported := &resolution{
		selectors: Resolve{To: record.To, Require: record.Require}, allowEmptyRequire: record.AllowEmptyRequire,
		threshold: Threshold{Count: record.ThresholdCount, PartsPerMillion: record.ThresholdPartsPerMillion},
		endCause:  FailureCause(record.EndCause), isVerification: record.IsVerification,
		siteCount: record.SiteCount, mayHaveExcess: record.MayHaveExcess,
	}
	for _, u := range record.Sites {
		imported.unresolved = append(imported.unresolved, unresolvedSite{
			site: view.getDelivery(u.Slot).site, slot: u.Slot, canRequire: u.CanRequire,
			isOutdated: u.IsOutdated, confirmed: u.Confirmed, hasEveryTarget: u.HasEveryTarget,
			transfer: transferCheck{
				named: u.Named, mayBeRequired: u.MayBeRequired,
				isAwaitedForTransfer: u.IsAwaitedForTransfer, isRequiredForTransfer: u.IsRequiredForTransfer,
			},
		})
	}
	return imported
}

// archiveOldMessages keeps the recent messages within the cache, as a leader does.
func (m *messageImporter) archiveOldMessages() {
	start, _ := searchNumber(m.entries, m.nextArchived)
	if m.recent.memoryBytes <= m.cacheBytes || len(m.entries)-start < m.importedPageLength {
		return
	}
	order := &archival{PageLength: m.importedPageLength}
	for _, e := range m.entries[start : start+m.importedPageLength] {
		order.Numbers, m.nextArchived = append(order.Numbers, e.number), e.number+1
	}
	m.applyArchival(order)
}

func (m *messageImporter) addFeedRecord(record *export.FeedRecord) {
	// A Purge through position 0 has no effect, so it also stands for a record without content.
	imported := &feed.Record{Position: feed.Position(record.Position), Kind: feed.Purge, Reference: feed.Position(record.PurgesThrough)}
	target := m.findSite(record.Site)
	if published := record.Publish; published != nil {
		imported.Kind = feed.Publish
		imported.Header = m.findHeader(message.ID{Sender: message.Sender(published.Sender), Serial: importSerial(published.Serial)})
		imported.Audience, _ = m.interner.internTargets(feed.Audience{Targets: published.Targets, Required: published.Required})
	} else if record.Expires != 0 {
		imported.Kind, imported.Reference = feed.Expire, feed.Position(record.Expires)
	}
	if target.feed.Append(imported); m.PageLength > 0 {
		m.sealFeedPage(target)
	}
}

// importZoneTable adopts the record that precedes the zones of an export.
func (s *zoneRegistry) importZoneTable(record *export.ZoneTable) {
	s.zones.Subscribers, s.zones.State, s.zones.Superseded = record.Subscribers, importPublication(record.State), record.Superseded
	s.zones.Marker = importPublication(record.Marker)
}

// importZone adds one zone of an export.
func (s *zoneRegistry) importZone(record *export.Zone) {
	z := s.zones.findOrAddZone(record.Name)
	z.Reopening = importZonePayload(record.Reopening)
	z.IsInClearPeriod, z.IsInAppliedPeriod = record.IsInClearPeriod, record.IsInAppliedPeriod
	for _, c := range record.Closures {
		z.Closures = append(z.Closures, zoneClosure{
			Holder: c.Holder, ID: c.ID, Reason: c.Reason, Caller: c.Caller, ClosedAt: wallTime(c.ClosedAt), Payload: importZonePayload(c.Payload),
		})
	}
	if z.isClosed() {
		// Only a state of the new history can confirm the closure.
		s.startClosedPeriod(z)
	}
}

func importPublication(record export.Publication) publication {
	imported := publication{Sent: record.Sent}
	for _, latest := range record.Messages {
		imported.Messages = append(imported.Messages, latestMessage{Number: latest.Number, Members: latest.Members})
	}
	return imported
}

func importZonePayload(record *export.ZonePayload) publishedPayload {
	if record == nil {
		return publishedPayload{}
	}
	imported := newPublishedPayload(ZonePayload{ContentType: record.ContentType, Data: record.Data})
	imported.Publication, imported.Refusers = importPublication(record.Publication), record.Refusers
	return imported
}
