package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Unconfirmed payloads can themselves fill the disk. They are kept until they have expired, delay a safety message or a gap,
// or have waited for fullDiskTimeout.

func (in *Inbox) isDiskFull() bool {
	return store.IsNoSpace(in.log.Err()) || in.log.GetSpaceError() != nil
}

// reclaimSpace returns when to call it again. The bases of deltas go first, for any message.
func (in *Inbox) reclaimSpace(now monotonic.Time) monotonic.Time {
	limit := &in.transfers.space
	isSyncBlocked := limit.hasSyncFailed || in.log.Err() != nil
	limit.hasSyncFailed = false
	if len(in.bases.list) > 0 && (in.isDiskFull() || limit.lacksSpace) {
		in.bases.discardBases(now)
		for len(in.transfers.rebuilds) > 0 { // Each keeps the files of its base.
			in.abandonDelta(now, in.transfers.rebuilds[0])
		}
	}
	if !in.isDiskFull() {
		limit.discardAt = 0
		return monotonic.Never
	}
	if state := &in.admission; !state.hasReclaimed && (state.hasDroppedSafety || isSyncBlocked && in.resolver.hasUnsyncedSafety()) {
		state.hasReclaimed = true
		in.discardTransfers(now, in.streams.list, func(fetched *entry) bool { return !fetched.isSafety })
	}
	if in.log.GetSpaceError() == nil {
		return monotonic.Never
	}
	if limit.discardAt == 0 {
		limit.discardAt = now.Add(fullDiskTimeout)
	} else if now >= limit.discardAt {
		limit.discardAt, limit.isActive, limit.admitted = now.Add(fullDiskTimeout), true, nil
		// Safety payloads that have exhausted their part of the reserve would delay every closure.
		isUrgentBlocked := in.log.HasPostponedRecords(store.ClassUrgent)
		isSelected := func(e *entry) bool {
			isUnstarted := e.isSafety && e.isFetching() && e.arrival.transferID == 0 && e.blob.MissingBytes() == e.blob.Size()
			isDiscarded := e.isLarge() && !isUnstarted && (!e.isUrgent || isUrgentBlocked)
			in.admission.hasDroppedSafety = in.admission.hasDroppedSafety || isDiscarded && e.isSafety
			return isDiscarded
		}
		for _, s := range in.streams.active {
			in.resolver.dropPostponedMessages(s, isSelected)
		}
		in.discardTransfers(now, in.streams.active, isSelected)
	}
	return limit.discardAt
}

// dropPostponedMessages forgets the selected messages that wait for space, and the stored ones that wait for an earlier message,
// which may need their space. Neither were ever confirmed, unless a record was corrupt. A relay repeats them.
func (v *resolver) dropPostponedMessages(s *stream, isSelected func(*entry) bool) {
	isDropped := func(e *entry) bool { return e.record != nil && v.log.IsPostponed(e.record) && isSelected(e) }
	if offset := slices.IndexFunc(s.backlog[s.confirmedCount:], isDropped); offset >= 0 {
		index := s.confirmedCount + offset
		for _, later := range s.backlog[index:] {
			v.admission.backlogCost -= later.getCost()
		}
		s.pending = append(slices.Clone(s.backlog[index:]), s.pending...)
		s.backlog = slices.Delete(s.backlog, index, len(s.backlog))
	}
	s.pending = slices.DeleteFunc(s.pending, func(e *entry) bool {
		isUnconfirmed := e.record != nil && v.log.CorruptionCount() == 0 && e.serial.After(s.lostThrough)
		if e.gap != nil {
			s.gaps = append(s.gaps, *e.gap)
		} else if !isDropped(e) && (!isUnconfirmed || e.isSafety && !isSelected(e)) {
			return false
		}
		v.releaseEntry(e)
		return true
	})
}

// reclaimForGap discards the partial payloads in a gap that a full disk cannot store.
func (in *Inbox) reclaimForGap(now monotonic.Time, s *stream, gap *wire.Gap) {
	if in.isDiskFull() {
		in.discardTransfers(now, []*stream{s}, func(fetched *entry) bool { return !fetched.serial.After(getGapEnd(gap)) })
	}
}

// discardTransfers frees the selected partial payloads, and all that no offer refers to, without a write.
func (in *Inbox) discardTransfers(now monotonic.Time, streams []*stream, isSelected func(*entry) bool) {
	var refetched []*entry
	for _, s := range streams {
		in.transfers.forgetTransfers(now, s, isSelected)
		if s.refetch != nil {
			refetched = in.refetches.releasePayloads(now, refetched, s.refetch, isSelected)
		}
	}
	in.payloads.DeleteUnreferenced()
	// Entries may share a payload, so none is retained before all are released.
	for _, e := range refetched {
		e.blob = in.payloads.Retain(e.arrival.header.Digest, e.arrival.header.Size)
	}
	in.admission.isStalled = true
}

func (v *resolver) hasUnsyncedSafety() bool {
	return slices.ContainsFunc(v.unsynced, func(s *stream) bool {
		return slices.ContainsFunc(s.backlog[s.confirmedCount:], func(e *entry) bool { return e.isSafety || e.gap != nil })
	})
}
