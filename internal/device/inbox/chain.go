package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// resolver moves the entries of each stream from pending to the backlog, in order, and frees those that leave either.
type resolver struct {
	log        *store.Log
	payloads   *payload.Table
	admission  *admission
	transfers  *transferTable
	uplink     *uplink
	subscriber *subscriber

	// unsynced lists the streams with resolved entries that are not confirmed yet.
	unsynced []*stream
	// rewound lists the streams that may still lack an entry that they had confirmed.
	rewound []*stream
	scratch []byte
}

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
func (v *resolver) addPending(s *stream, e *entry) {
	s.hasSafety = s.hasSafety || e.isSafety
	index, isKnown := searchEntries(s.pending, e.serial)
	if isKnown {
		v.releaseEntry(s.pending[index])
		s.pending[index] = e
		return
	}
	s.pending = append(s.pending, nil) // Less machine code than slices.Insert.
	copy(s.pending[index+1:], s.pending[index:])
	s.pending[index] = e
}

// releaseEntry frees what an entry holds. The caller removes it from its list.
func (v *resolver) releaseEntry(e *entry) {
	v.subscriber.takeCachedMessage(e)
	if e.arrival != nil {
		if e.arrival.phase == phaseDecoding {
			e.arrival.stream.decoderCount-- // The decoder may never return.
		}
		v.transfers.cancelTransfer(e)
		e.arrival = nil
	}
	if e.record != nil {
		v.log.Release(e.record)
	}
	if e.blob != nil {
		v.payloads.Delete(e.blob.Digest())
	}
}

// addGap queues a gap, which replaces the incomplete messages in its range.
func (v *resolver) addGap(s *stream, gap wire.Gap) {
	s.pending = slices.DeleteFunc(s.pending, func(candidate *entry) bool {
		isReplaced := candidate.isFetching() && !getGapStart(&gap).After(candidate.serial) && !candidate.serial.After(getGapEnd(&gap))
		if isReplaced {
			v.releaseEntry(candidate)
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
		in.refetches.advanceRefetch(now, s.parent.refetch)
		return
	}
	in.writer.completeMessages(now, s)
	in.writer.markOverdueDecoders(now, s)
	decoderCount := s.decoderCount
	for in.resolver.resolveMessage(s) || in.resolver.resolveGap(s) || in.refetches.skipCommitted(now, s) {
		in.syncs.requestSync(now.Add(moreOffersDelay))
	}
	if s.decoderCount < decoderCount {
		in.writer.completeMessages(now, s)
	}
	in.transfers.startTransfers(in.log, s)
}

// resolveMessage moves the next stored message to the backlog, if it is not blocked.
// The first message of each epoch is a candidate: a ledger that lost state never completes the older chain.
func (v *resolver) resolveMessage(s *stream) bool {
	for index := 0; index < len(s.pending); {
		candidate := s.pending[index]
		if candidate.record != nil && !candidate.previous.After(s.getResolved()) {
			v.appendToBacklog(s, candidate)
			return true
		}
		index = countThrough(s.pending, message.Serial{Epoch: candidate.serial.Epoch, Sequence: ^uint64(0)})
	}
	return false
}

// resolveGap stores the next part of a gap that is not blocked.
func (v *resolver) resolveGap(s *stream) bool {
	resolved := s.getResolved()
	s.gaps = slices.DeleteFunc(s.gaps, func(gap wire.Gap) bool { return !getGapEnd(&gap).After(resolved) })
	for index := range s.gaps {
		if part := s.trimGap(&s.gaps[index]); part != nil {
			v.storeGap(s, part)
			return true
		}
	}
	return false
}

// storeGap resolves a gap that follows the resolved serial.
func (v *resolver) storeGap(s *stream, gap *wire.Gap) {
	v.scratch = gap.Append(v.scratch[:0])
	v.appendToBacklog(s, &entry{serial: getGapEnd(gap), gap: gap, record: v.log.AppendClass(store.ClassUrgent, kindGap, v.scratch[1:])})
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
	if gap.Reason == wire.GapExpired && gap.Epoch > resolved.Epoch {
		first = 0 // A gap names only the epoch of its end.
	}
	replacesUndecoded := s.isBlocking(gap)
	for _, covered := range s.pending[first:countThrough(s.pending, getGapEnd(gap))] {
		if covered.isFetching() || replacesUndecoded && s.lacksVerdict(covered) {
			continue
		}
		if !covered.previous.After(resolved) {
			return nil // It waits for its decoder.
		}
		if end := covered.previous; !getGapStart(&part).After(end) || end.Epoch < gap.Epoch && gap.Reason == wire.GapExpired {
			part.Epoch, part.Last = end.Epoch, end.Sequence
			part.First = min(getFirstSequenceAfter(resolved, end.Epoch, gap.First), part.Last)
			break
		}
	}
	return &part
}

// appendToBacklog resolves an entry, and drops the pending messages that it passes.
func (v *resolver) appendToBacklog(s *stream, e *entry) {
	passedCount := countThrough(s.pending, e.serial)
	for _, passed := range s.pending[:passedCount] {
		if passed != e {
			v.releaseEntry(passed)
		}
	}
	s.pending, s.backlog = removeFirst(s.pending, passedCount), append(s.backlog, e)
	v.admission.backlogCost += e.getCost()
	if !s.isUnsynced {
		s.isUnsynced, v.unsynced = true, append(v.unsynced, s)
	}
}

// rewindStream handles a confirmed entry that turned out to be corrupt. It is
// missing again, and later messages wait until a relay has repeated it.
func (v *resolver) rewindStream(s *stream, index int) {
	if confirmed := s.getConfirmed(); confirmed.After(s.lostThrough) {
		s.lostThrough = confirmed
	}
	if !slices.Contains(v.rewound, s) {
		v.rewound = append(v.rewound, s)
	}
	if lost := s.backlog[index]; lost.isSafety {
		s.lostGaps = append(s.lostGaps, wire.Gap{
			Previous: lost.previous, Sender: s.sender, Epoch: lost.serial.Epoch, First: lost.serial.Sequence, Last: lost.serial.Sequence, Reason: wire.GapExpired,
		})
	}
	var kept []*entry
	for offset, later := range s.backlog[index:] {
		v.admission.backlogCost -= later.getCost()
		if later.gap != nil {
			s.lostGaps = append(s.lostGaps, *later.gap)
		}
		switch {
		case offset == 0 && later.blob != nil:
			v.log.Release(later.record)
			v.transfers.orphans = append(v.transfers.orphans, later.blob.Digest())
		case offset == 0 || later.gap != nil:
			v.releaseEntry(later)
		default:
			kept = append(kept, later)
		}
	}
	s.pending = append(kept, s.pending...)
	s.backlog, s.confirmedCount = slices.Delete(s.backlog, index, len(s.backlog)), min(s.confirmedCount, index)
	s.recoveredThrough = s.getSerialBefore(countThrough(s.backlog, s.recoveredThrough))
	s.runs, s.baseRunsEnd = trimRuns(s.runs[:0], s.runs, s.getConfirmed()), message.Serial{}
	s.unretainedSafety, v.uplink.mustReattach = message.Serial{}, true
}

// HasLostSafety reports whether the application cannot read a safety message that was confirmed, because of a rewind or a failed read.
func (in *Inbox) HasLostSafety() bool {
	v := &in.resolver
	v.rewound = slices.DeleteFunc(v.rewound, func(s *stream) bool {
		isHeld := !s.lastSafety.After(s.getConfirmed())
		if isHeld {
			s.lostGaps = nil
		}
		return isHeld
	})
	return len(v.rewound) > 0 || in.reader.failures.withholdsSafety()
}

func (v *resolver) resolveMessages(s *stream) {
	for isResolved := true; isResolved; {
		isResolved = v.resolveMessage(s)
	}
}

func (v *resolver) deleteCommitted(s *stream) {
	count := s.countCommitted()
	for _, committed := range s.backlog[:count] {
		v.admission.backlogCost -= committed.getCost()
		v.releaseEntry(committed)
	}
	s.deleted = s.getSerialBefore(count)
	s.backlog, s.confirmedCount = removeFirst(s.backlog, count), s.confirmedCount-count
}
