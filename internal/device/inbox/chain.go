package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func getGapStart(gap *wire.Gap) message.Serial {
	return message.Serial{Epoch: gap.Epoch, Sequence: gap.First}
}

func getGapEnd(gap *wire.Gap) message.Serial {
	return message.Serial{Epoch: gap.Epoch, Sequence: gap.Last}
}

// isNeeded reports whether an offer adds anything to the stream. Relays that
// have purged different amounts of history can name different predecessors of
// one message; the lowest is kept, because the gap that leads to the other may never come.
func (s *stream) isNeeded(serial, previous message.Serial) bool {
	if !serial.After(s.getResolved()) {
		return false
	}
	index, isKnown := searchEntries(s.pending, serial)
	return !isKnown || s.pending[index].previous.After(previous)
}

// addPending inserts a message for which isNeeded is true.
func (in *Inbox) addPending(s *stream, added *entry) {
	s.hasSafety = s.hasSafety || added.isSafety
	index, isKnown := searchEntries(s.pending, added.serial)
	if isKnown {
		in.releaseEntry(s.pending[index])
		s.pending[index] = added
		return
	}
	s.pending = slices.Insert(s.pending, index, added)
}

// releaseEntry frees what an entry holds. The caller removes it from its list.
func (in *Inbox) releaseEntry(released *entry) {
	in.subscriber.takeCachedMessage(released)
	if released.arrival != nil {
		in.transfers.cancelTransfer(released)
		released.arrival = nil
	}
	if released.record != nil {
		in.log.Release(released.record)
	}
	if released.blob != nil {
		in.payloads.Delete(released.blob.Digest())
	}
}

// addGap queues a gap, which replaces the incomplete messages in its range.
func (in *Inbox) addGap(s *stream, gap wire.Gap) {
	s.pending = slices.DeleteFunc(s.pending, func(candidate *entry) bool {
		isReplaced := candidate.isFetching() && !getGapStart(&gap).After(candidate.serial) && !candidate.serial.After(getGapEnd(&gap))
		if isReplaced {
			in.releaseEntry(candidate)
		}
		return isReplaced
	})
	if !slices.Contains(s.gaps, gap) {
		s.gaps = append(s.gaps, gap)
	}
}

// advanceStream resolves all that is resolvable, and fills the free decoder and transfer slots.
func (in *Inbox) advanceStream(now monotonic.Time, s *stream) {
	if s.parent != nil {
		in.advanceRefetch(now, s.parent.refetch)
		return
	}
	in.completeMessages(now, s)
	for in.resolveMessage(s) || in.resolveGap(s) || in.skipCommitted(now, s) {
		in.requestSync(now.Add(moreOffersDelay))
	}
	in.transfers.startTransfers(s)
}

// resolveMessage moves the next stored message to the backlog, if it is not blocked.
// The first message of each epoch is a candidate: a ledger that lost state never completes the older chain.
func (in *Inbox) resolveMessage(s *stream) bool {
	for index := 0; index < len(s.pending); {
		candidate := s.pending[index]
		if candidate.record != nil && !candidate.previous.After(s.getResolved()) {
			in.appendToBacklog(s, candidate)
			return true
		}
		index = countThrough(s.pending, message.Serial{Epoch: candidate.serial.Epoch, Sequence: ^uint64(0)})
	}
	return false
}

// resolveGap stores the next part of a gap that is not blocked.
func (in *Inbox) resolveGap(s *stream) bool {
	resolved := s.getResolved()
	s.gaps = slices.DeleteFunc(s.gaps, func(gap wire.Gap) bool { return !getGapEnd(&gap).After(resolved) })
	for index := range s.gaps {
		if part := s.trimGap(&s.gaps[index]); part != nil {
			in.storeGap(s, part)
			return true
		}
	}
	return false
}

// storeGap resolves a gap that follows the resolved serial.
func (in *Inbox) storeGap(s *stream, gap *wire.Gap) {
	in.scratch = gap.Append(in.scratch[:0])
	in.appendToBacklog(s, &entry{serial: getGapEnd(gap), gap: gap, record: in.log.Append(kindGap, in.scratch[1:])})
}

// trimGap returns the part of gap between the resolved serial and the first
// complete message in its range, or nil if no part can be resolved now.
func (s *stream) trimGap(gap *wire.Gap) *wire.Gap {
	resolved := s.getResolved()
	if gap.Previous.After(resolved) {
		return nil
	}
	part := *gap
	part.Previous, part.First = resolved, getFirstSequenceAfter(resolved, gap.Epoch, gap.First)
	first, _ := searchEntries(s.pending, getGapStart(&part))
	for _, covered := range s.pending[first:countThrough(s.pending, getGapEnd(gap))] {
		if covered.isFetching() {
			continue
		}
		if !covered.previous.After(resolved) {
			return nil // It waits for its decoder.
		}
		if !getGapStart(&part).After(covered.previous) {
			part.Last = covered.previous.Sequence
			break
		}
	}
	return &part
}

// appendToBacklog resolves an entry, and drops the pending messages that it passes.
func (in *Inbox) appendToBacklog(s *stream, resolved *entry) {
	passedCount := countThrough(s.pending, resolved.serial)
	for _, passed := range s.pending[:passedCount] {
		if passed != resolved {
			in.releaseEntry(passed)
		}
	}
	s.pending, s.backlog = removeFirst(s.pending, passedCount), append(s.backlog, resolved)
	in.admission.backlogCost += resolved.getCost()
	if !s.isUnsynced {
		s.isUnsynced, in.unsynced = true, append(in.unsynced, s)
	}
}

// rewindStream handles a confirmed entry that turned out to be corrupt. It is
// missing again, and later messages wait until a relay has repeated it.
func (in *Inbox) rewindStream(s *stream, index int) {
	var kept []*entry
	for offset, later := range s.backlog[index:] {
		in.admission.backlogCost -= later.getCost()
		switch {
		case offset == 0 && later.blob != nil:
			in.log.Release(later.record)
			in.transfers.orphans = append(in.transfers.orphans, later.blob.Digest())
		case offset == 0 || later.gap != nil:
			in.releaseEntry(later)
		default:
			kept = append(kept, later)
		}
	}
	s.pending = append(kept, s.pending...)
	s.backlog, s.confirmedCount = slices.Delete(s.backlog, index, len(s.backlog)), index
	s.runs = trimRuns(s.runs[:0], s.runs, s.getResolved())
	in.uplink.mustReattach = true
}
