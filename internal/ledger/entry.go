package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// entry is one recent message, or a copy of an archived one. Only the progress pointer changes.
type entry struct {
	header feed.Header
	// record is the Publish record for the first target site.
	record feed.Record
	acceptance
	*terms

	progress *progress
}

// acceptance is what the ledger assigns to a message when it accepts it.
type acceptance struct {
	number         uint64
	key            idempotencyKey
	fingerprint    uint64
	acceptedAt     wallTime
	clearableUntil upperTime
}

// location says where the state holds a message.
type location uint8

const (
	inMemory location = iota
	inArchive
	purged
)

// terms is the part of an entry that many messages have in common.
type terms struct {
	retention                     time.Duration
	thresholdCount, requiredCount int32
	// firstSite and firstRosterVersion belong to the first delivery.
	firstSite          *site
	firstRosterVersion uint64
}

// progress is the changing part of an entry. Get it from editProgress before changing it.
type progress struct {
	// expiresAt is when expiry is due, once retention runs, and then when the history started.
	expiresAt   lowerTime
	completedAt wallTime
	// receipts belongs to the first delivery.
	receipts *receipts
	// expiry is nil until the message expires.
	expiry *expiry
	// otherSites is nil for a message to one site.
	otherSites *otherSites
	generation uint32
	// unsharedUnits is the memory of the values that this message was the first to use and of its inbox entry, in units of unsharedUnitBytes.
	unsharedUnits uint16
	isSuperseded  bool
	location      location
}

// expiry is immutable.
type expiry struct {
	// record is the Expire record for the first target site.
	record feed.Record
	at     wallTime
}

type otherSites struct {
	// deliveries follow the first in order of site name.
	deliveries []delivery
	// required counts the required targets of deliveries.
	required   Counts
	resolution *resolution
}

// delivery is the state of one message in one target site. One without targets only fills a slot: that of
// an unresolved site, or the first slot of a message that waits in a backlog, since entry.record is immutable.
type delivery struct {
	site *site
	// record is the Publish record in the site's feed, and holds the targets.
	record         *feed.Record
	receipts       *receipts
	rosterVersion  uint64
	expirePosition feed.Position
}

// isAnnounced is false while the message waits in a backlog.
func (d *delivery) isAnnounced() bool { return d.record.Position != 0 }

// entryView is an entry with its progress at one instant. A job may use it, but not entry.progress.
type entryView struct {
	entry    *entry
	progress *progress
}

func (e *entry) getView() entryView        { return entryView{entry: e, progress: e.progress} }
func (e *entry) getSerial() message.Serial { return e.header.GetSerial() }
func (e *entry) getID() message.ID         { return e.header.GetID() }
func (e *entry) isPurged() bool            { return e.progress.location == purged }
func (p *progress) isExpired() bool        { return p.expiry != nil }

func (p *progress) countDeliveries() int {
	if p.otherSites == nil {
		return 1
	}
	return 1 + len(p.otherSites.deliveries)
}

func (p *progress) getReceipts(slot int) *receipts {
	if slot > 0 {
		return p.otherSites.deliveries[slot-1].receipts
	}
	return p.receipts
}

func (v entryView) getDelivery(slot int) delivery {
	if slot > 0 {
		return v.progress.otherSites.deliveries[slot-1]
	}
	first := delivery{site: v.entry.firstSite, record: &v.entry.record, receipts: v.progress.receipts, rosterVersion: v.entry.firstRosterVersion}
	if v.progress.isExpired() {
		first.expirePosition = v.progress.expiry.record.Position
	}
	return first
}

// allSlots yields each slot and its delivery, with or without targets.
func (v entryView) allSlots(yield func(int, delivery) bool) {
	for slot := range v.progress.countDeliveries() {
		if !yield(slot, v.getDelivery(slot)) {
			return
		}
	}
}

// allDeliveries yields the slots whose delivery has targets, in order of site name.
func (v entryView) allDeliveries(yield func(int, delivery) bool) {
	for slot, d := range v.allSlots {
		if !d.record.Targets.IsEmpty() && !yield(slot, d) {
			return
		}
	}
}

func (e *entry) allDeliveries(yield func(int, delivery) bool) { e.getView().allDeliveries(yield) }

// isAnnounced is false while e waits in the backlog for any site.
func (e *entry) isAnnounced() bool {
	for _, d := range e.allDeliveries {
		if !d.isAnnounced() {
			return false
		}
	}
	return true
}

func (e *entry) findDelivery(target *site) (found delivery, isTargeted bool) {
	for _, d := range e.allDeliveries {
		if d.site == target {
			return d, true
		}
	}
	return delivery{}, false
}

// editProgress returns the progress of e, after copying it if a snapshot shares it.
func (s *recentMessages) editProgress(e *entry) *progress {
	if e.progress.generation != s.generation {
		copied := *e.progress
		copied.generation = s.generation
		if others := copied.otherSites; others != nil {
			copied.otherSites = &otherSites{deliveries: slices.Clone(others.deliveries), required: others.required, resolution: others.resolution}
		}
		e.progress = &copied
	}
	return e.progress
}

// setReceipts replaces the receipts of the delivery at slot and updates what follows from them.
func (s *recentMessages) setReceipts(e *entry, slot int, newReceipts *receipts) {
	edited, before := s.editProgress(e), e.getView().getDelivery(slot)
	if s.isAudited(&e.header, e.terms) {
		s.recordReceipts(e.getID(), before.site, before.record.Targets, before.receipts, newReceipts)
	}
	if slot == 0 {
		edited.receipts = newReceipts
	} else {
		edited.otherSites.deliveries[slot-1].receipts = newReceipts
		edited.otherSites.required.addCounts(before.receipts.countChanges(newReceipts, before.record.Required), 1)
	}
	if e.isZoneMessage() && len(newReceipts.refusals) > 0 && !edited.isExpired() {
		s.invalidateClearances()
	}
	if !newReceipts.awaited[LevelDelivered].Equal(before.receipts.awaited[LevelDelivered]) {
		s.recordCompletion(e)
	}
	s.messageObserver.handleMessageChange(e)
}

func (s *recentMessages) recordCompletion(e *entry) {
	if e.progress.completedAt == 0 && e.getOutcome(LevelDelivered) == OutcomeComplete {
		s.editProgress(e).completedAt = s.getCompletionTime(&e.acceptance)
	}
}

func (s *recentMessages) getCompletionTime(accepted *acceptance) wallTime {
	return max(s.Stamp.Wall, accepted.acceptedAt)
}

// indexEntry adds a message, which is the newest of origin, to every table that finds messages.
func (s *recentMessages) indexEntry(origin *sender, added entryView) {
	e := added.entry
	s.entries = append(s.entries, e)
	origin.entries = append(origin.entries, e)
	s.recent.addEntry(added)
	for slot, d := range added.allSlots {
		item, current := streamItem{entry: e, slot: slot}, added.progress.getResolution()
		if slot > 0 && current.searchSite(d.site) >= 0 && current.isVerification {
			s.unverified.setItems(origin.name, d.site, append(s.unverified.getItems(origin.name, d.site), item))
		}
		if d.isAnnounced() {
			origin.appendToStream(item, &d)
		} else if !d.record.Targets.IsEmpty() || current.blocksFeed(d.site) {
			s.backlogs.setItems(origin.name, d.site, append(s.backlogs.getItems(origin.name, d.site), item))
		}
	}
}

func (s *sender) appendToStream(item streamItem, d *delivery) {
	s.findOrAddStream(d.site).appendItem(item, d.receipts)
}

func (s *sender) findOrAddStream(target *site) *stream {
	messages := s.streams[target]
	if messages == nil {
		messages = &stream{}
		s.streams[target] = messages
	}
	return messages
}
