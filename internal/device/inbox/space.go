package inbox

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// minReserveBytes holds several commits with MaxStateBytes.
	minReserveBytes = 4 * MaxStateBytes
	// maxUrgentPayloadBytes bounds a safety payload that may use the reserve. Zone states are smaller.
	maxUrgentPayloadBytes = 512 << 10
	// fullDiskTimeout is how long unconfirmed payloads keep their space on a full disk, so that a short fault loses no progress.
	fullDiskTimeout = 5 * time.Second
	// measureInterval is the period at which a payload that does not fit is compared with the free space again.
	measureInterval = 250 * time.Millisecond
	// spaceLimit ends once the free space is ampleSpaceFactor times what the waiting payloads need.
	ampleSpaceFactor = 4
)

// ComputeReserveBytes returns the size of a store.Reserve that can take the live records of any segment.
func ComputeReserveBytes(capabilities identity.Capabilities) int64 {
	config := Config{Capabilities: capabilities}
	return int64(max(config.scaleWithRate(8, minSegmentBytes, maxSegmentBytes)*3/2, minReserveBytes))
}

// applyClass returns the class of the entry's record, and gives it to the payload, which that record must not overtake.
func (e *entry) applyClass() store.Class {
	if !e.isSafety || e.blob != nil && e.blob.Size() > maxUrgentPayloadBytes {
		return store.ClassBulk
	}
	if e.blob != nil {
		e.blob.MarkUrgent()
	}
	return store.ClassUrgent
}

// isLarge reports whether spaceLimit applies to the entry.
func (e *entry) isLarge() bool { return !e.isSafety && e.blob != nil && e.blob.Size() > blockBytes }

// computeNeededBytes returns the disk space of the missing bytes and their frames.
func (e *entry) computeNeededBytes() int64 {
	missingBytes := e.blob.CountMissingBytes()
	return missingBytes + missingBytes/128 + blockBytes
}

// spaceLimit follows a discard of unconfirmed payloads. Large payloads are then fetched one at a time, and only if they fit.
// Otherwise the same transfers would fill the disk again, and none would ever end.
type spaceLimit struct {
	isActive bool
	// waiting has the streams whose next large payload has not been admitted. admitted is the last that was, or nil.
	waiting  []*stream
	admitted *entry
	// lacksSpace means that none of those payloads fitted at the last measurement.
	lacksSpace  bool
	isMeasuring bool
	measureAt   monotonic.Time
	// discardAt is 0 unless the disk is full.
	discardAt monotonic.Time
	// hasSyncFailed is set until the next Advance.
	hasSyncFailed bool
}

// admitTransfer reports whether the transfer of e may start, and otherwise makes its stream wait.
func (l *spaceLimit) admitTransfer(s *stream, e *entry) bool {
	if !l.isActive || !e.isLarge() || e == l.admitted {
		return true
	}
	if !slices.Contains(l.waiting, s) {
		l.waiting = append(l.waiting, s)
	}
	return false
}

// findWaitingEntry returns the entry for which admitTransfer was false, or nil if that is gone.
func (s *stream) findWaitingEntry() *entry {
	for _, candidate := range s.pending {
		if candidate.isFetching() && candidate.arrival.transferID == 0 && candidate.isLarge() {
			return candidate
		}
	}
	return nil
}

// advanceSpace frees space on a full disk, admits the payloads that fit, and returns when to call it again.
func (in *Inbox) advanceSpace(now monotonic.Time) monotonic.Time {
	limit := &in.transfers.space
	deadline := in.reclaimSpace(now)
	limit.waiting = slices.DeleteFunc(limit.waiting, func(s *stream) bool { return s.findWaitingEntry() == nil })
	if limit.lacksSpace = limit.lacksSpace && len(limit.waiting) > 0; limit.lacksSpace {
		in.log.RequestSpace(now)
	}
	if admitted := limit.admitted; admitted != nil && (admitted.arrival == nil || admitted.arrival.transferID == 0) {
		limit.admitted, limit.measureAt = nil, now
	}
	if len(limit.waiting) == 0 || limit.isMeasuring || limit.admitted != nil {
		return deadline
	}
	if now < limit.measureAt {
		return min(deadline, limit.measureAt)
	}
	limit.isMeasuring, limit.measureAt = true, now.Add(measureInterval)
	in.log.MeasureSpace(func(_ monotonic.Time, availableBytes int64) {
		limit.isMeasuring = false
		in.transfers.admitWaiting(availableBytes - int64(in.log.PostponedBytes()))
	})
	return deadline
}

// admitWaiting starts the transfer of the first waiting payload that fits, or of all if the space is ample.
func (t *transferTable) admitWaiting(availableBytes int64) {
	limit := &t.space
	var totalBytes int64
	for _, s := range limit.waiting {
		if candidate := s.findWaitingEntry(); candidate != nil {
			neededBytes := candidate.computeNeededBytes()
			if totalBytes += neededBytes; limit.admitted == nil && neededBytes <= availableBytes {
				limit.admitted = candidate
			}
		}
	}
	if limit.lacksSpace = limit.admitted == nil; limit.lacksSpace {
		return
	}
	waiting := limit.waiting
	limit.isActive, limit.waiting = availableBytes < ampleSpaceFactor*totalBytes, nil
	for _, s := range waiting {
		t.startTransfers(s)
	}
}
