package inbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// streamTable has the stream of each sender. Senders are never forgotten.
type streamTable struct {
	site string
	// list is in order of creation, which keeps all output deterministic.
	list []*stream
	// active has the streams that a checkpoint or a receipt must consider, so that idle senders cost no time.
	// Every other stream isIdle and equals its element in the base checkpoint. It may change only after activateStream.
	active   []*stream
	bySender map[message.Sender]*stream
	// senderBytes sums estimateClaimBytes over list.
	senderBytes int
	// adoptionIDs precede the positions in an Attach. See Inbox.BeginAdoption.
	adoptionIDs []message.ID
	// fallback is the argument of Inbox.SetFallback.
	fallback string
}

// activateStream returns the stream of sender for a change, or nil if it has none.
func (t *streamTable) activateStream(sender message.Sender) *stream {
	found := t.bySender[sender]
	if found != nil && !found.isActive {
		found.isActive, t.active = true, append(t.active, found)
	}
	return found
}

// isIdle reports whether only a message or a call that names the sender can change s.
func (s *stream) isIdle() bool {
	return len(s.backlog)+len(s.pending)+len(s.gaps) == 0 && s.refetch == nil && !s.isDecoderUnavailable && !s.lostThrough.After(s.deleted) &&
		s.durableCommitted == s.committed && s.durableDeleted == s.deleted && !s.hasUnreportedApplied()
}

// deactivateIdleStreams follows each checkpoint.
func (t *streamTable) deactivateIdleStreams() {
	t.active = slices.DeleteFunc(t.active, func(s *stream) bool {
		s.isActive = !s.isInBase || !s.isIdle()
		return !s.isActive
	})
}

// findStream is activateStream, but creates a missing stream unless there are too many.
func (t *streamTable) findStream(sender message.Sender) *stream {
	found := t.activateStream(sender)
	if found == nil && len(t.list) < maxSenderCount {
		found = &stream{sender: sender, role: t.getRole(sender), index: len(t.list), isActive: true}
		t.list, t.active, t.bySender[sender] = append(t.list, found), append(t.active, found), found
		t.senderBytes += estimateClaimBytes(sender)
	}
	return found
}

func (t *streamTable) getRole(sender message.Sender) streamRole {
	switch {
	case t.site == "":
	case sender == zonestate.GetStateSender(t.site):
		return roleZoneState
	case sender == zonestate.GetMarkerSender(sender.Site()):
		return roleMarker
	}
	return roleApplication
}

func (t *streamTable) validateCursor(cursor Cursor) error {
	senderCount := len(t.list)
	for sender := range cursor {
		if t.bySender[sender] == nil {
			if _, err := message.ParseSender(string(sender)); err != nil {
				return fmt.Errorf("cursor: %w", err)
			}
			senderCount++
		}
	}
	if senderCount > maxSenderCount {
		return fmt.Errorf("cursor raises the number of senders to %d; the limit is %d", senderCount, maxSenderCount)
	}
	return nil
}

// applyCursor calls apply for each sender of cursor. It creates and activates streams in a deterministic order.
func (t *streamTable) applyCursor(cursor Cursor, apply func(*stream, Ranges)) {
	var inactive []message.Sender
	for sender, ranges := range cursor {
		s := t.bySender[sender]
		if len(ranges) == 0 || s != nil && s.role != roleApplication {
			continue
		}
		if s != nil && s.isActive {
			apply(s, ranges)
		} else if len(sender) <= message.MaxSenderLength {
			inactive = append(inactive, sender)
		}
	}
	slices.Sort(inactive)
	for _, sender := range inactive {
		if s := t.findStream(sender); s != nil && s.role == roleApplication {
			apply(s, cursor[sender])
		}
	}
}

// rankStreams returns the streams with a confirmed entry. If an Attach cannot list them
// all, they are ordered by the cost of their omission, and then from the newest.
func (t *streamTable) rankStreams() []*stream {
	ranked := slices.DeleteFunc(slices.Clone(t.list), func(s *stream) bool { return s.getConfirmed() == message.Serial{} })
	if t.hasManySenders() {
		slices.SortFunc(ranked, func(a, b *stream) int {
			return cmp.Or(cmp.Compare(b.getOmissionCost(), a.getOmissionCost()), b.index-a.index)
		})
	}
	return ranked
}

// getOmissionCost bounds the messages that a relay would offer again. Safety messages and refetches come first.
func (s *stream) getOmissionCost() uint64 {
	cost := min(s.getConfirmed().Sequence, math.MaxInt64)
	if s.hasSafety || s.refetch != nil {
		cost += math.MaxInt64
	}
	return cost
}

func (t *streamTable) hasManySenders() bool { return t.senderBytes > maxAttachBytes }

func estimateClaimBytes(sender message.Sender) int { return len(sender) + claimOverheadBytes }

// SetFallback makes each Attach name a gateway of another site, which a recovered ledger may not know.
func (in *Inbox) SetFallback(name string) { in.streams.fallback = name }

func (t *streamTable) buildAttach() (attach wire.Attach) {
	if t.fallback != "" {
		attach.NameFallback(t.fallback)
	}
	attach.Resolved = append(attach.Resolved, t.listAdoptionIDs()...)
	for _, s := range t.list {
		if confirmed := s.getConfirmed(); s.lostThrough.After(confirmed) && s.lastSafety.After(confirmed) && s.sender.Site() != t.site && len(attach.Resolved) < maxLostSafetyIDCount {
			attach.ReportLostSafety(message.ID{Sender: s.sender, Serial: s.lastSafety}, confirmed)
		}
	}
	budget := maxAttachBytes
	for _, s := range t.rankStreams() {
		budget -= estimateClaimBytes(s.sender)
		if budget < 0 {
			break
		}
		attach.Resolved = append(attach.Resolved, message.ID{Sender: s.sender, Serial: s.getConfirmed()})
	}
	if t.hasManySenders() {
		attach.MarkPartial()
	}
	return attach
}
