package messages

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Entry is one recent message, or a copy of an archived one. Only the progress pointer changes.
type Entry struct {
	Header feed.Header
	// Record is the Publish record for the first target site.
	Record feed.Record
	acceptance
	*terms

	Progress *progress
}

// acceptance is what the ledger assigns to a message when it accepts it.
type acceptance struct {
	Number         uint64
	key            IdempotencyKey
	Fingerprint    uint64
	acceptedAt     ledgertime.Wall
	ClearableUntil ledgertime.Upper
}

// Location says where the state holds a message.
type Location uint8

// The values of Location. A message only moves to a later one.
const (
	InMemory Location = iota
	InArchive
	purged
)

// terms is the part of an entry that many messages have in common.
type terms struct {
	Retention                     time.Duration
	ThresholdCount, RequiredCount int32
	// firstSite and firstRosterVersion belong to the first delivery.
	firstSite          *core.Site
	firstRosterVersion uint64
}

// progress is the changing part of an entry. Get it from editProgress before changing it.
type progress struct {
	// ExpiresAt is when expiry is due, once retention runs, and then when the history started.
	ExpiresAt   ledgertime.Lower
	completedAt ledgertime.Wall
	// Receipts belongs to the first delivery.
	Receipts *receipts.State
	// expiry is nil until the message expires.
	expiry *expiry
	// otherSites is nil for a message to one site.
	otherSites *otherSites
	generation uint32
	// unsharedUnits is the memory of the values that this message was the first to use and of its inbox entry, in units of unsharedUnitBytes.
	unsharedUnits uint16
	isSuperseded  bool
	Location      Location
}

// expiry is immutable.
type expiry struct {
	// record is the Expire record for the first target site.
	record feed.Record
	at     ledgertime.Wall
}

type otherSites struct {
	// deliveries follow the first in order of site name.
	deliveries []delivery
	// required counts the required targets of deliveries.
	required   protocol.Counts
	resolution *resolution.State
}

// delivery is the state of one message in one target site. One without targets only fills a slot: that of
// an unresolved site, or the first slot of a message that waits in a backlog, since entry.record is immutable.
type delivery struct {
	Site *core.Site
	// Record is the Publish record in the site's feed, and holds the targets.
	Record         *feed.Record
	Receipts       *receipts.State
	rosterVersion  uint64
	expirePosition feed.Position
}

// isAnnounced is false while the message waits in a backlog.
func (d *delivery) isAnnounced() bool { return d.Record.Position != 0 }

// entryView is an entry with its progress at one instant. A job may use it, but not entry.progress.
type entryView struct {
	Entry    *Entry
	progress *progress
}

func (e *Entry) getView() entryView { return entryView{Entry: e, progress: e.Progress} }

// GetSerial returns the epoch and the sequence of the message.
func (e *Entry) GetSerial() message.Serial { return e.Header.GetSerial() }

// GetID returns the sender and the serial of the message.
func (e *Entry) GetID() message.ID { return e.Header.GetID() }

// IsPurged reports whether the store has forgotten the message.
func (e *Entry) IsPurged() bool     { return e.Progress.Location == purged }
func (p *progress) IsExpired() bool { return p.expiry != nil }

func (p *progress) CountDeliveries() int {
	if p.otherSites == nil {
		return 1
	}
	return 1 + len(p.otherSites.deliveries)
}

func (p *progress) GetReceipts(slot int) *receipts.State {
	if slot > 0 {
		return p.otherSites.deliveries[slot-1].Receipts
	}
	return p.Receipts
}

func (v entryView) getDelivery(slot int) delivery {
	if slot > 0 {
		return v.progress.otherSites.deliveries[slot-1]
	}
	first := delivery{Site: v.Entry.firstSite, Record: &v.Entry.Record, Receipts: v.progress.Receipts, rosterVersion: v.Entry.firstRosterVersion}
	if v.progress.IsExpired() {
		first.expirePosition = v.progress.expiry.record.Position
	}
	return first
}

// allSlots yields each slot and its delivery, with or without targets.
func (v entryView) allSlots(yield func(int, delivery) bool) {
	for slot := range v.progress.CountDeliveries() {
		if !yield(slot, v.getDelivery(slot)) {
			return
		}
	}
}

// allDeliveries yields the slots whose delivery has targets, in order of site name.
func (v entryView) allDeliveries(yield func(int, delivery) bool) {
	for slot, d := range v.allSlots {
		if !d.Record.Targets.IsEmpty() && !yield(slot, d) {
			return
		}
	}
}

// AllDeliveries yields the slots whose delivery has targets, in order of site name.
func (e *Entry) AllDeliveries(yield func(int, delivery) bool) { e.getView().allDeliveries(yield) }

// isAnnounced is false while e waits in the backlog for any site.
func (e *Entry) isAnnounced() bool {
	for _, d := range e.AllDeliveries {
		if !d.isAnnounced() {
			return false
		}
	}
	return true
}

// FindDelivery returns the delivery to target, if that has targets.
func (e *Entry) FindDelivery(target *core.Site) (found delivery, isTargeted bool) {
	for _, d := range e.AllDeliveries {
		if d.Site == target {
			return d, true
		}
	}
	return delivery{}, false
}

// editProgress returns the progress of e, after copying it if a snapshot shares it.
func (s *RecentMessages) editProgress(e *Entry) *progress {
	if e.Progress.generation != s.generation {
		copied := *e.Progress
		copied.generation = s.generation
		if others := copied.otherSites; others != nil {
			copied.otherSites = &otherSites{deliveries: slices.Clone(others.deliveries), required: others.required, resolution: others.resolution}
		}
		e.Progress = &copied
	}
	return e.Progress
}

// SetReceipts replaces the receipts of the delivery at slot and updates what follows from them.
func (s *RecentMessages) SetReceipts(e *Entry, slot int, newReceipts *receipts.State) {
	edited, before := s.editProgress(e), e.getView().getDelivery(slot)
	if s.isAudited(&e.Header, e.terms) {
		s.recordReceipts(e.GetID(), before.Site, before.Record.Targets, before.Receipts, newReceipts)
	} else if len(newReceipts.Refusals) > 0 && !e.IsZoneMessage() {
		s.recordRefusals(e.GetID(), before.Site, before.Receipts, newReceipts, true)
	}
	// Without a refusal, the only possible change of the outcome is a completion, which saves two evaluations.
	mayFail, wasIncomplete := len(newReceipts.Refusals) > 0, edited.completedAt == 0
	if mayFail && wasIncomplete {
		defer s.recordOutcomeChange(e, e.getDeliveredOutcome())
	}
	if slot == 0 {
		edited.Receipts = newReceipts
	} else {
		edited.otherSites.deliveries[slot-1].Receipts = newReceipts
		edited.otherSites.required.AddCounts(before.Receipts.CountChanges(newReceipts, before.Record.Required), 1)
	}
	if e.IsZoneMessage() && len(newReceipts.Refusals) > 0 && !edited.IsExpired() {
		s.InvalidateClearances()
	}
	if !newReceipts.Awaited[protocol.LevelDelivered].Equal(before.Receipts.Awaited[protocol.LevelDelivered]) {
		s.recordCompletion(e)
	}
	if !mayFail && wasIncomplete && edited.completedAt != 0 {
		s.recordOutcome(&e.Header, e.terms, protocol.OutcomeComplete)
	}
	s.messageObserver.HandleMessageChange(e)
}

func (s *RecentMessages) recordCompletion(e *Entry) {
	if e.Progress.completedAt == 0 && e.GetOutcome(protocol.LevelDelivered) == protocol.OutcomeComplete {
		s.editProgress(e).completedAt = s.getCompletionTime(&e.acceptance)
	}
}

func (s *RecentMessages) getCompletionTime(accepted *acceptance) ledgertime.Wall {
	return max(s.Stamp.Wall, accepted.acceptedAt)
}

// indexEntry adds a message, which is the newest of origin, to every table that finds messages.
func (s *RecentMessages) indexEntry(origin *Sender, added entryView) {
	e := added.Entry
	s.Entries = append(s.Entries, e)
	origin.Entries = append(origin.Entries, e)
	s.Recent.addEntry(added)
	for slot, d := range added.allSlots {
		item, current := StreamItem{Entry: e, Slot: slot}, added.progress.GetResolution()
		if slot > 0 && current.SearchSite(d.Site) >= 0 && current.IsVerification {
			s.Unverified.setItems(origin.name, d.Site, append(s.Unverified.getItems(origin.name, d.Site), item))
		}
		if d.isAnnounced() {
			origin.appendToStream(item, &d)
		} else if !d.Record.Targets.IsEmpty() || current.BlocksFeed(d.Site) {
			s.Backlogs.setItems(origin.name, d.Site, append(s.Backlogs.getItems(origin.name, d.Site), item))
		}
	}
}

func (s *Sender) appendToStream(item StreamItem, d *delivery) {
	s.findOrAddStream(d.Site).appendItem(item, d.Receipts)
}

func (s *Sender) findOrAddStream(target *core.Site) *stream {
	messages := s.streams[target]
	if messages == nil {
		messages = &stream{}
		s.streams[target] = messages
	}
	return messages
}

// IsZoneMessage reports whether the ledger itself published the message. Such a message has no retention, and expires once it is superseded.
func (t *terms) IsZoneMessage() bool { return t.Retention == 0 }

// FindNumberedEntry returns a recent message, or nil. The messages of a publication stay recent.
func (s *RecentMessages) FindNumberedEntry(number uint64) *Entry {
	if position, found := SearchNumber(s.Entries, number); found {
		return s.Entries[position]
	}
	return nil
}
