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
	// closureReserveBytes of the reserve's part for store.ClassUrgent are not for large payloads.
	closureReserveBytes = 64 << 10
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
func (e *entry) applyClass(log *store.Log) store.Class {
	if e.isSafety && !e.isUrgent {
		e.isUrgent = !e.isLarge() || int64(e.blob.Size()) <= min(log.GetUrgentBytes()-closureReserveBytes, maxUrgentPayloadBytes)
	}
	if !e.isUrgent {
		return store.ClassBulk
	}
	if e.blob != nil {
		e.blob.MarkUrgent()
	}
	return store.ClassUrgent
}

// isLarge reports whether spaceLimit applies to the entry.
func (e *entry) isLarge() bool { return e.blob != nil && e.blob.Size() > blockBytes }

func (e *entry) hasOpenTransfer() bool { return e.arrival != nil && e.arrival.transferID != 0 }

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
	waiting       []*stream
	admitted      *entry
	admittedBytes int64
	// urgent is the large safety payload that is being fetched into the reserve, or nil.
	urgent *entry
	// lacksSpace means that none of those payloads fitted at the last measurement.
	lacksSpace  bool
	isMeasuring bool
	measureAt   monotonic.Time
	// discardAt is 0 unless the disk is full.
	discardAt monotonic.Time
	// hasSyncFailed is set until the next Advance.
	hasSyncFailed bool
}

// admitChunk leaves the buffer's part for safety messages to those that a full disk can store.
func (in *Inbox) admitChunk(fetched *entry) bool {
	return in.admission.admitBytes(fetched.isUrgent || fetched.isSafety && in.log.PostponedBytes() == 0)
}

// admitTransfer reports whether the transfer of e may start, and otherwise makes its stream wait for space or for the admitted transfer.
func (l *spaceLimit) admitTransfer(log *store.Log, s *stream, e *entry) bool {
	if admitted := l.admitted; admitted != nil && admitted.hasOpenTransfer() && admitted.arrival.stream == s {
		return false // A later payload could take its space. Its end starts the next transfers.
	}
	isLimited := l.isActive && e.isLarge()
	if !isLimited {
		e.applyClass(log)
	} else if l.urgent == nil && e.applyClass(log) == store.ClassUrgent {
		l.urgent = e
	}
	if !isLimited || e.isUrgent || e == l.admitted {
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
	if limit.admitted != nil && !limit.admitted.hasOpenTransfer() {
		limit.admitted, limit.measureAt = nil, now
	}
	if limit.urgent != nil && !limit.urgent.hasOpenTransfer() {
		limit.urgent, limit.measureAt = nil, now
	}
	if len(limit.waiting) == 0 || limit.isMeasuring {
		return deadline
	}
	if now < limit.measureAt {
		return min(deadline, limit.measureAt)
	}
	limit.isMeasuring, limit.measureAt = true, now.Add(measureInterval)
	in.log.MeasureSpace(func(now monotonic.Time, availableBytes int64) {
		limit.isMeasuring = false
		in.admitWaiting(now, availableBytes-int64(in.log.PostponedBytes()))
	})
	return deadline
}

// admitWaiting starts the transfer of the first waiting payload that fits, unless one is admitted, or of all if the space is ample.
func (in *Inbox) admitWaiting(now monotonic.Time, availableBytes int64) {
	limit := &in.transfers.space
	var totalBytes int64
	if limit.admitted != nil {
		totalBytes = limit.admittedBytes
	}
	for _, s := range limit.waiting {
		if candidate := s.findWaitingEntry(); candidate != nil {
			neededBytes := candidate.computeNeededBytes()
			if totalBytes += neededBytes; limit.admitted == nil && neededBytes <= availableBytes {
				limit.admitted, limit.admittedBytes = candidate, neededBytes
			}
		}
	}
	waiting := limit.waiting
	limit.lacksSpace = limit.admitted == nil
	limit.isActive, limit.waiting = limit.lacksSpace || availableBytes < ampleSpaceFactor*totalBytes, nil
	// A safety payload may fit the reserve by now. The other streams return to limit.waiting.
	for _, s := range waiting {
		if len(s.pending) > 0 {
			in.advanceStream(now, s)
		}
	}
}
