package messages

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// archivedMessage is a message in a page of the archive. Its size does not depend on
// the number of its sites: it shares its route, and its receipts are in the streams' runs.
type archivedMessage struct {
	header feed.Header
	acceptance
	terms
	*route

	// expiresAt and completedAt are those of progress, and outcome is that at LevelDelivered.
	expiresAt              ledgertime.Lower
	completedAt, expiredAt ledgertime.Wall
	isExpired              bool
	outcome                protocol.Outcome
	// PublishPositions and expirePositions are those of the records in the feeds of the destinations.
	PublishPositions, expirePositions packedPositions
}

// route is what the messages of a page with the same targets have in common. It is immutable.
type route struct {
	// commonTerms has no retention, since a sender may compute one for each message.
	commonTerms terms
	// destinations is by slot.
	destinations []destination
	// resolution is nil unless it is a verification.
	resolution *resolution.State
}

type destination struct {
	site *core.Site
	*feed.Audience
	rosterVersion uint64
	// basePosition is that of the route's first message.
	basePosition feed.Position
}

// packedPositions has a position for each destination, as runs of an equal distance from its basePosition. It is immutable.
type packedPositions []byte

func (r *route) packPositions(positions []feed.Position) (packed packedPositions) {
	getDistance := func(slot int) feed.Position { return positions[slot] - r.destinations[slot].basePosition }
	for start, end := 0, 1; end <= len(positions); end++ {
		if end == len(positions) || getDistance(end) != getDistance(start) {
			packed, start = codec.AppendUint(codec.AppendDelta(packed, getDistance(start), 0), end-start), end
		}
	}
	return packed
}

// UnpackPositions returns zeros if packed is empty.
func (r *route) UnpackPositions(packed packedPositions) []feed.Position {
	positions := make([]feed.Position, len(r.destinations))
	for reader, slot := codec.NewReader(packed), 0; reader.Len() > 0; {
		distance := codec.ReadDelta(&reader, feed.Position(0))
		for range reader.Bounded(uint64(len(positions) - slot)) {
			positions[slot] = r.destinations[slot].basePosition + distance
			slot++
		}
	}
	return positions
}

func (r *route) findDestination(target *core.Site) *destination {
	for i := range r.destinations {
		if d := &r.destinations[i]; d.site == target && !d.Targets.IsEmpty() {
			return d
		}
	}
	return nil
}

func (t *terms) withRetention(retention time.Duration) terms {
	changed := *t
	changed.Retention = retention
	return changed
}

func (r *route) matchesEntry(e *Entry) bool {
	if r.commonTerms != e.withRetention(0) || len(r.destinations) != e.Progress.CountDeliveries() || !r.resolution.IsEqual(e.Progress.GetResolution()) {
		return false
	}
	for slot, d := range e.getView().allSlots {
		if known := &r.destinations[slot]; known.site != d.Site || known.rosterVersion != d.rosterVersion || !known.Equal(d.Record.Audience) {
			return false
		}
	}
	return true
}

// findOrCreateRoute returns the route of e, which it shares with one of neighbors if it can.
func findOrCreateRoute(e *Entry, neighbors []*archivedMessage) *route {
	var rejected *route
	for _, neighbor := range slices.Backward(neighbors) {
		if neighbor.route != rejected && neighbor.matchesEntry(e) {
			return neighbor.route
		}
		rejected = neighbor.route
	}
	created := &route{commonTerms: e.withRetention(0), destinations: make([]destination, e.Progress.CountDeliveries()), resolution: e.Progress.GetResolution()}
	for slot, d := range e.getView().allSlots {
		created.destinations[slot] = destination{site: d.Site, Audience: d.Record.Audience, rosterVersion: d.rosterVersion, basePosition: d.Record.Position}
	}
	return created
}

// packMessage converts everything of e but its receipts.
func packMessage(e *Entry, neighbors []*archivedMessage) *archivedMessage {
	m := &archivedMessage{
		header: e.Header, acceptance: e.acceptance, terms: *e.terms, route: findOrCreateRoute(e, neighbors),
		expiresAt: e.Progress.ExpiresAt, completedAt: e.Progress.completedAt, outcome: e.GetOutcome(protocol.LevelDelivered),
	}
	positions := make([]feed.Position, len(m.destinations))
	for slot, d := range e.getView().allSlots {
		positions[slot] = d.Record.Position
	}
	m.PublishPositions = m.packPositions(positions)
	if e.Progress.IsExpired() {
		for slot, d := range e.getView().allSlots {
			positions[slot] = d.expirePosition
		}
		m.isExpired, m.expiredAt, m.expirePositions = true, e.Progress.expiry.at, m.packPositions(positions)
	}
	return m
}

// unpackMessage returns a copy of m for readers. Changing it has no effect, and it does not follow later changes.
func (s *Sender) unpackMessage(m *archivedMessage) *Entry {
	current := &progress{
		ExpiresAt: m.expiresAt, completedAt: m.completedAt, Location: InArchive,
		isSuperseded: m.header.Subject != "" && s.subjects[m.header.Subject] != m.header.GetSerial(),
	}
	e := &Entry{Header: m.header, acceptance: m.acceptance, terms: &m.terms, Progress: current}
	published, expired := m.UnpackPositions(m.PublishPositions), m.UnpackPositions(m.expirePositions)
	records, deliveries := make([]feed.Record, len(m.destinations)), make([]delivery, len(m.destinations))
	for slot, d := range m.destinations {
		records[slot] = feed.Record{Position: published[slot], Kind: feed.Publish, Header: &e.Header, Audience: d.Audience}
		deliveries[slot] = delivery{
			Site: d.site, Record: &records[slot], Receipts: s.findArchivedReceipts(m, &d).RestrictTo(d.Targets),
			rosterVersion: d.rosterVersion, expirePosition: expired[slot],
		}
	}
	e.Record, current.Receipts = records[0], deliveries[0].Receipts
	if m.isExpired {
		current.expiry = &expiry{record: feed.Record{Kind: feed.Expire, Position: expired[0], Reference: published[0]}, at: m.expiredAt}
	}
	if len(deliveries) > 1 {
		current.otherSites = &otherSites{deliveries: deliveries[1:], resolution: m.resolution}
		for _, d := range deliveries[1:] {
			current.otherSites.required.AddCounts(d.Receipts.CountStates(d.Record.Required), 1)
		}
	}
	return e
}

// findArchivedReceipts returns the receipts of m in d. They may also list members that m does not target.
func (s *Sender) findArchivedReceipts(m *archivedMessage, d *destination) *receipts.State {
	if d.Targets.IsEmpty() {
		return &receipts.State{}
	}
	return s.streams[d.site].getRuns(m.isExpired).FindReceipts(m.header.GetSerial())
}

// computeArchivedOutcome returns the outcome of m, which was pending before some of its targets confirmed or were refused.
// It stops at the first site that rules out the only outcome to which that change can lead.
func (s *Sender) computeArchivedOutcome(m *archivedMessage, isRefusal bool) protocol.Outcome {
	if m.resolution != nil && isRefusal || m.resolution.HasFinalThreshold() {
		return s.unpackMessage(m).GetOutcome(protocol.LevelDelivered)
	} else if m.resolution.CanRequire() {
		return protocol.OutcomePending
	}
	var required protocol.Counts
	for i := range m.destinations {
		d := &m.destinations[i]
		required.AddCounts(s.findArchivedReceipts(m, d).CountStates(d.Required), 1)
		if !isRefusal && !m.toleratesUnconfirmed(required) {
			return protocol.OutcomePending
		}
	}
	return computeOutcome(required, int(m.ThresholdCount), protocol.LevelDelivered)
}

// toleratesUnconfirmed reports whether a message can be complete if a part of its required targets has the states in part.
func (t *terms) toleratesUnconfirmed(part protocol.Counts) bool {
	return part.Total-part.Delivered <= int(t.RequiredCount-t.ThresholdCount)
}
