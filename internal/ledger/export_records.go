package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// exporter translates a state into the records of an export, and importer translates them back.
// A part of the state that must outlive a history needs a line in both.
type exporter struct {
	*state
	writeRecord func(export.Record)
}

// writeState omits the audit events and the payloads.
func (x *exporter) writeState() error {
	x.writeReadableState()
	return x.getReadError()
}

func (x *exporter) writeReadableState() {
	defer paging.Recover()
	x.writeHeader()
	for _, target := range x.sites {
		x.writeSite(target)
	}
	for index := range x.members.states {
		x.writeMember(memberset.Index(index))
	}
	x.exportMessages(x.writeRecord)
	x.exportZones(x.writeRecord)
}

// exportMessages writes the senders, the messages and the feeds. It panics with a paging.ReadError if a page is unreadable.
func (s *messageStore) exportMessages(writeRecord func(export.Record)) {
	for _, origin := range s.listSenders() {
		writeRecord(exportSender(origin))
	}
	recent := s.entries
	for _, page := range s.archive.pages {
		for _, m := range s.archive.loadPage(page) {
			for ; len(recent) > 0 && recent[0].number < m.number; recent = recent[1:] {
				writeRecord(s.exportMessage(recent[0]))
			}
			writeRecord(s.exportMessage(s.senders[m.header.Sender].unpackMessage(m)))
		}
	}
	for _, e := range recent {
		writeRecord(s.exportMessage(e))
	}
	for _, target := range s.sites {
		for record := range target.feed.AllReadableAfter(0) {
			writeRecord(exportFeedRecord(target, record))
		}
	}
}

func (x *exporter) writeHeader() {
	header := &export.Header{
		Site: x.siteName, Epoch: uint64(x.getMessageEpoch()), Time: int64(x.Stamp.Lower), WallTime: int64(x.Stamp.Wall),
		LastNumber: x.LastNumber, VoidNumber: x.History.VoidNumber,
		AuditHead: exportAuditPosition(x.AuditHead),
	}
	for _, loss := range x.Losses {
		header.AuditLosses = append(header.AuditLosses,
			export.AuditLoss{Since: int64(loss.Since), Until: int64(loss.Until), Epoch: uint64(loss.Epoch)})
	}
	x.writeRecord(header)
}

func exportAuditPosition(position audit.Position) export.AuditPosition {
	return export.AuditPosition{Epoch: uint64(position.Epoch), Number: position.Number}
}

func exportSerial(serial message.Serial) export.Serial {
	return export.Serial{Epoch: uint64(serial.Epoch), Sequence: serial.Sequence}
}

func convertKeys[To, From ~string, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for key, value := range source {
		converted[To(key)] = value
	}
	return converted
}

func convertIndexes[To, From ~uint32, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for index, value := range source {
		converted[To(index)] = value
	}
	return converted
}

func (x *exporter) writeSite(target *site) {
	base := &target.feed.Base
	record := &export.Site{
		Roster: exportRoster(target.getRoster()), PurgedThrough: uint64(base.PurgedThrough), Tombstones: map[string][]export.Tombstone{},
		AnsweredFingerprints: x.AnsweredMembers[target.name].Fingerprints,
	}
	for sender := range base.Tombstones {
		for _, last := range base.ListTombstones(sender) {
			record.Tombstones[string(sender)] = append(record.Tombstones[string(sender)],
				export.Tombstone{Serial: exportSerial(last.Serial), Members: last.Members})
		}
	}
	for _, replacement := range x.Replacements {
		if replacement.Site != target.name {
			continue
		}
		record.Replacements = append(record.Replacements, export.Replacement{
			RosterVersion: replacement.RosterVersion, AuditHead: exportAuditPosition(replacement.AuditHead),
			Names: convertIndexes[uint32](replacement.Names), Fingerprints: convertIndexes[uint32](replacement.Fingerprints),
			LastSequences: convertKeys[string](replacement.LastSequences), LateSequences: convertKeys[string](replacement.LateSequences),
		})
	}
	x.writeRecord(record)
}

func (x *exporter) writeMember(index memberset.Index) {
	member, robot := &x.members.states[index], x.zones.getRobot(index)
	x.writeRecord(&export.Member{
		Index: uint32(index), Capabilities: exportCapabilities(member.Capabilities), IsDuplicate: member.Lock.State == keylock.Duplicate,
		StopGuarantee: (*export.StopGuarantee)(robot.Guarantee), EarlierMaxStaleness: robot.EarlierMaxStaleness,
		RefusedSequence: robot.RefusedSequence, IsOffSite: member.IsOffSite, WithdrawnName: member.WithdrawnName,
		IsUnreachable: member.IsUnreachable, LastZones: member.Zones,
	})
}

func exportSender(origin *sender) *export.Sender {
	record := &export.Sender{Name: string(origin.name), LastSequence: origin.lastSequence, Subjects: map[string]export.Serial{}}
	for subject, serial := range origin.subjects {
		if subject == forgottenSubject {
			record.LastForgotten = new(exportSerial(serial))
		} else {
			record.Subjects[subject] = exportSerial(serial)
		}
	}
	return record
}

func (s *messageStore) exportMessage(e *entry) *export.Message {
	header, current := &e.header, e.progress
	record := &export.Message{
		Number: e.number, Sender: string(header.Sender), Serial: exportSerial(e.getSerial()),
		Priority: uint8(header.Priority), MinFormat: uint8(header.MinFormat), Size: header.Size, Digest: header.Digest,
		ContentType: header.ContentType, Subject: header.Subject, Key: e.key, Fingerprint: e.fingerprint,
		Retention: e.retention, ThresholdCount: e.thresholdCount,
		AcceptedAt: int64(e.acceptedAt), CompletedAt: int64(current.completedAt), ExpiresAt: int64(current.expiresAt),
		ClearableUntil: int64(e.clearableUntil-s.Stamp.Upper) + int64(s.Stamp.Lower),
		Resolution:     exportResolution(current.getResolution()),
	}
	for _, attribute := range header.Attributes {
		record.Attributes = append(record.Attributes, [2]string{attribute.Key, attribute.Value})
	}
	if current.isExpired() {
		record.IsExpired, record.ExpiredAt = true, int64(current.expiry.at)
	} else if e.number > s.StartedThrough && !e.isZoneMessage() {
		record.ExpiresAt = int64(s.Stamp.Lower) + int64(e.retention)
	}
	for _, d := range e.getView().allSlots {
		exported := export.Delivery{
			Site: d.site.name, RosterVersion: d.rosterVersion, Targets: d.record.Targets, Required: d.record.Required,
			Undelivered: d.receipts.awaited[LevelDelivered], Unapplied: d.receipts.awaited[LevelApplied],
			PublishPosition: uint64(d.record.Position), ExpirePosition: uint64(d.expirePosition),
		}
		for _, refusal := range slices.SortedFunc(slices.Values(d.receipts.refusals), compareRefusals) {
			exported.Refusals = append(exported.Refusals,
				export.Refusal{Reason: refusal.Reason.String(), Detail: refusal.Detail, Members: refusal.Members})
		}
		record.Deliveries = append(record.Deliveries, exported)
	}
	return record
}

// compareRefusals makes an export independent of the order of arrival. A refusal by expiry stays the last.
func compareRefusals(a, b Refusal) int {
	getRank := func(reason Reason) int {
		if reason == ReasonExpired {
			return len(reasonNames)
		}
		return int(reason)
	}
	return cmp.Or(cmp.Compare(getRank(a.Reason), getRank(b.Reason)), cmp.Compare(a.Detail, b.Detail))
}

func exportResolution(r *resolution) *export.Resolution {
	if r == nil {
		return nil
	}
	exported := &export.Resolution{
		To: r.selectors.To, Require: r.selectors.Require, AllowEmptyRequire: r.allowEmptyRequire,
		ThresholdCount: r.threshold.Count, ThresholdPartsPerMillion: r.threshold.PartsPerMillion,
		EndCause: string(r.endCause), IsVerification: r.isVerification, SiteCount: r.siteCount, MayHaveExcess: r.mayHaveExcess,
	}
	for _, u := range r.unresolved {
		exported.Sites = append(exported.Sites, export.UnresolvedSite{
			Slot: u.slot, CanRequire: u.canRequire, IsOutdated: u.isOutdated, Confirmed: u.confirmed, HasEveryTarget: u.hasEveryTarget,
			Named: u.transfer.named, MayBeRequired: u.transfer.mayBeRequired,
			IsAwaitedForTransfer: u.transfer.isAwaitedForTransfer, IsRequiredForTransfer: u.transfer.isRequiredForTransfer,
		})
	}
	return exported
}

func exportFeedRecord(target *site, source *feed.Record) *export.FeedRecord {
	record := &export.FeedRecord{Site: target.name, Position: uint64(source.Position)}
	switch source.Kind {
	case feed.Publish:
		record.Publish = &export.FeedPublish{
			Sender: string(source.Header.Sender), Serial: exportSerial(source.Header.GetSerial()),
			Targets: source.Targets, Required: source.Required,
		}
	case feed.Expire:
		record.Expires = uint64(source.Reference)
	case feed.Purge:
		record.PurgesThrough = uint64(source.Reference)
	default:
		// It ends with the history, and only its position stays.
	}
	return record
}

// exportZones writes the table of zones, and then each zone.
func (s *zoneRegistry) exportZones(writeRecord func(export.Record)) {
	table := &s.zones
	writeRecord(&export.ZoneTable{
		Subscribers: table.Subscribers, State: exportPublication(table.State), Superseded: table.Superseded,
		Marker: exportPublication(table.Marker),
	})
	for _, z := range table.Zones {
		record := &export.Zone{
			Name: z.Name, Reopening: exportZonePayload(&z.Reopening),
			IsInClearPeriod: z.IsInClearPeriod, IsInAppliedPeriod: z.IsInAppliedPeriod,
		}
		for _, c := range z.Closures {
			record.Closures = append(record.Closures, export.Closure{
				Holder: c.Holder, ID: c.ID, Reason: c.Reason, Caller: c.Caller, ClosedAt: int64(c.ClosedAt), Payload: exportZonePayload(&c.Payload),
			})
		}
		writeRecord(record)
	}
}

func exportPublication(p publication) export.Publication {
	exported := export.Publication{Sent: p.Sent}
	for _, latest := range p.Messages {
		exported.Messages = append(exported.Messages, export.LatestMessage{Number: latest.Number, Members: latest.Members})
	}
	return exported
}

func exportZonePayload(p *publishedPayload) *export.ZonePayload {
	if len(p.Data) == 0 {
		return nil
	}
	return &export.ZonePayload{ContentType: p.ContentType, Data: p.Data, Publication: exportPublication(p.Publication), Refusers: p.Refusers}
}
