package messages

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ExportMessages writes the senders, the messages and the feeds. It panics with a paging.ReadError if a page is unreadable.
func (s *Store) ExportMessages(writeRecord func(export.Record)) {
	for _, origin := range s.listSenders() {
		writeRecord(exportSender(origin))
	}
	recent := s.Entries
	for _, page := range s.Archive.Pages {
		for _, m := range s.Archive.loadPage(page) {
			for ; len(recent) > 0 && recent[0].Number < m.Number; recent = recent[1:] {
				writeRecord(s.exportMessage(recent[0]))
			}
			writeRecord(s.exportMessage(s.Senders[m.header.Sender].unpackMessage(m)))
		}
	}
	for _, e := range recent {
		writeRecord(s.exportMessage(e))
	}
	for _, target := range s.Sites {
		for record := range target.Feed.AllReadableAfter(0) {
			writeRecord(exportFeedRecord(target, record))
		}
	}
}

// ExportSerial converts a serial to its form in an export.
func ExportSerial(serial message.Serial) export.Serial {
	return export.Serial{Epoch: uint64(serial.Epoch), Sequence: serial.Sequence}
}

func exportSender(origin *Sender) *export.Sender {
	record := &export.Sender{Name: string(origin.name), LastSequence: origin.LastSequence, Subjects: map[string]export.Serial{}}
	for subject, serial := range origin.subjects {
		if subject == forgottenSubject {
			record.LastForgotten = new(ExportSerial(serial))
		} else {
			record.Subjects[subject] = ExportSerial(serial)
		}
	}
	return record
}

func (s *Store) exportMessage(e *Entry) *export.Message {
	header, current := &e.Header, e.Progress
	record := &export.Message{
		Number: e.Number, Sender: string(header.Sender), Serial: ExportSerial(e.GetSerial()),
		Priority: uint8(header.Priority), MinFormat: uint8(header.MinFormat), Size: header.Size, Digest: header.Digest,
		ContentType: header.ContentType, Subject: header.Subject, Key: e.key, Fingerprint: e.Fingerprint,
		Retention: e.Retention, ThresholdCount: e.ThresholdCount,
		AcceptedAt: int64(e.acceptedAt), CompletedAt: int64(current.completedAt), ExpiresAt: int64(current.ExpiresAt),
		ClearableUntil: int64(e.ClearableUntil-s.Stamp.Upper) + int64(s.Stamp.Lower),
		Resolution:     exportResolution(current.GetResolution()),
	}
	if current.GetResolution().FreezesLate() {
		record.Resolution.HasProvenFreezes = s.History.Freezes.IsProven(e.Number)
	}
	for _, attribute := range header.Attributes {
		record.Attributes = append(record.Attributes, [2]string{attribute.Key, attribute.Value})
	}
	if current.IsExpired() {
		record.IsExpired, record.ExpiredAt = true, int64(current.expiry.at)
	} else if e.Number > s.StartedThrough && !e.IsZoneMessage() {
		record.ExpiresAt = int64(s.Stamp.Lower) + int64(e.Retention)
	}
	for _, d := range e.getView().allSlots {
		exported := export.Delivery{
			Site: d.Site.Name, RosterVersion: d.rosterVersion, Targets: d.Record.Targets, Required: d.Record.Required,
			Undelivered: d.Receipts.Awaited[protocol.LevelDelivered], Unapplied: d.Receipts.Awaited[protocol.LevelApplied],
			PublishPosition: uint64(d.Record.Position), ExpirePosition: uint64(d.expirePosition), Results: s.Results.ExportResults(e.GetID(), d.Site.Name),
		}
		for _, refusal := range slices.SortedFunc(slices.Values(d.Receipts.Refusals), compareRefusals) {
			exported.Refusals = append(exported.Refusals,
				export.Refusal{Reason: refusal.Reason.String(), Detail: refusal.Detail, Members: refusal.Members})
		}
		record.Deliveries = append(record.Deliveries, exported)
	}
	return record
}

// compareRefusals makes an export independent of the order of arrival. A refusal by expiry stays the last.
func compareRefusals(a, b protocol.Refusal) int {
	getRank := func(reason protocol.Reason) int {
		if reason == protocol.ReasonExpired {
			return len(protocol.ReasonNames)
		}
		return int(reason)
	}
	return cmp.Or(cmp.Compare(getRank(a.Reason), getRank(b.Reason)), cmp.Compare(a.Detail, b.Detail))
}

func exportResolution(r *resolution.State) *export.Resolution {
	if r == nil {
		return nil
	}
	exported := &export.Resolution{
		To: r.Selectors.To, Require: r.Selectors.Require, AllowEmptyRequire: r.AllowEmptyRequire,
		ThresholdCount: r.Threshold.Count, ThresholdPartsPerMillion: r.Threshold.PartsPerMillion,
		EndCause: string(r.EndCause), IsVerification: r.IsVerification, SiteCount: r.SiteCount, MayHaveExcess: r.MayHaveExcess,
		ExcessTargetCount: r.Excess.TargetCount, ExcessRequiredCount: r.Excess.RequiredCount,
	}
	for _, u := range r.Unresolved {
		exported.Sites = append(exported.Sites, export.UnresolvedSite{
			Slot: u.Slot, CanRequire: u.CanRequire, IsOutdated: u.IsOutdated, Confirmed: u.Confirmed, HasEveryTarget: u.HasEveryTarget,
			Named: u.Transfer.Named, MayBeRequired: u.Transfer.MayBeRequired,
			IsAwaitedForTransfer: u.Transfer.IsAwaitedForTransfer, IsRequiredForTransfer: u.Transfer.IsRequiredForTransfer,
		})
	}
	return exported
}

func exportFeedRecord(target *core.Site, source *feed.Record) *export.FeedRecord {
	record := &export.FeedRecord{Site: target.Name, Position: uint64(source.Position)}
	switch source.Kind {
	case feed.Publish:
		record.Publish = &export.FeedPublish{
			Sender: string(source.Header.Sender), Serial: ExportSerial(source.Header.GetSerial()),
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
