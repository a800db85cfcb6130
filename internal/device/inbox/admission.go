package inbox

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	minDefaultBacklog = 1 << 14
	maxDefaultBacklog = 1 << 19
	// maxSenderCount is what 64 sites can have with the default max_sender_count.
	maxSenderCount = 1 << 18
	// maxUnresolvedCount is four times what one relay may have outstanding for a sender.
	maxUnresolvedCount = 1024
	// The unsynced data is bounded by a quarter second at the advertised rate, within these limits.
	minBufferBytes = 1 << 20
	maxBufferBytes = 64 << 20
)

// admission bounds memory. Data that does not fit is dropped, and a fresh
// Attach makes the relay repeat it once there is room.
type admission struct {
	config  *Config
	log     *store.Log
	commits *commits

	// backlogCost is the sum of entry.getCost over all backlogs.
	backlogCost int
	// resumeCost is the backlogCost below which dropped offers fit again, or 0 if none was dropped for it.
	resumeCost int
	// isStalled means that data was dropped because the disk was failing or slow.
	isStalled bool
	// hasDroppedSafety means that this included a safety message or a gap, and hasReclaimed that partial payloads were discarded for it.
	hasDroppedSafety, hasReclaimed bool
	// hasTooManySenders is permanent: senders are never forgotten.
	hasTooManySenders bool
}

// getCost counts the entry and the extents of its payload, which take about the same memory.
func (e *entry) getCost() int {
	if e.blob == nil {
		return 1
	}
	return 1 + int(e.blob.Size()/blockBytes)
}

func (a *admission) getBufferLimit() int {
	return a.config.scaleWithRate(4, minBufferBytes, maxBufferBytes)
}

// getBufferedBytes excludes the commit that is being synced, which may be larger than the limit by itself.
func (a *admission) getBufferedBytes() int {
	if a.commits.isSyncing {
		return a.log.BufferedBytes() - a.commits.checkpoints.lastBytes
	}
	return a.log.BufferedBytes()
}

// admitBytes reports whether the log can take more data. Safety messages have a reserve.
func (a *admission) admitBytes(isSafety bool) bool {
	limit := a.getBufferLimit()
	if isSafety {
		limit *= 2
	}
	isAdmitted := a.log.Err() == nil && (isSafety || a.log.GetSpaceError() == nil) && a.getBufferedBytes() < limit
	a.isStalled = a.isStalled || !isAdmitted
	a.hasDroppedSafety = a.hasDroppedSafety || isSafety && !isAdmitted
	return isAdmitted
}

// admitEntry reports whether s, which is nil if there are too many senders, can take an offer or a gap.
func (a *admission) admitEntry(s *stream, serial message.Serial, isSafety bool) bool {
	if s == nil {
		if !a.hasTooManySenders {
			a.config.Logger.Error("inbox ignores new senders", "max_sender_count", maxSenderCount)
		}
		a.hasTooManySenders = true
		return false
	}
	limit := a.config.MaxBacklog
	if isSafety {
		limit += limit / 4
	}
	if a.backlogCost >= limit && s.role == roleApplication {
		a.resumeCost = max(a.resumeCost, limit-limit/8)
		return false
	}
	// After corruption, a whole backlog can be pending. What precedes it must still be admitted.
	laterCount := len(s.pending) - countThrough(s.pending, serial)
	if len(s.pending)-laterCount+len(s.gaps) >= maxUnresolvedCount || len(s.pending) >= 2*a.config.MaxBacklog+maxUnresolvedCount {
		a.isStalled = true
		return false
	}
	return a.admitBytes(isSafety)
}

// resumeIfRecovered sends a fresh Attach when dropped or lost data can be accepted again.
func (in *Inbox) resumeIfRecovered(now monotonic.Time) {
	state := &in.admission
	isDue := in.uplink.mustReattach || state.isStalled || state.backlogCost < state.resumeCost || in.uplink.isPartial != in.streams.hasManySenders()
	switch {
	case in.log.Err() != nil:
		isDue = in.uplink.mustReattach // The relay must not count the lost data as held.
	case in.log.GetSpaceError() != nil:
		isDue = in.uplink.mustReattach || state.hasDroppedSafety && state.getBufferedBytes() < state.getBufferLimit()*3/2
	case in.IsCongested():
		return
	}
	if isDue && in.uplink.send != nil {
		in.restartDelivery(now, in.uplink.send)
	}
}

// IsCongested reports whether half of the write buffer is used. A source that
// pauses meanwhile never has data dropped for lack of buffer. On a full disk it must not pause, since safety messages still fit.
func (in *Inbox) IsCongested() bool {
	bufferedBytes := in.admission.getBufferedBytes()
	if in.log.GetSpaceError() != nil {
		bufferedBytes -= in.log.PostponedBytes()
	}
	return bufferedBytes >= in.admission.getBufferLimit()/2
}

// IsStorageFailed reports whether the disk is full or failing, or the application's backlog is at its bound.
func (in *Inbox) IsStorageFailed() bool {
	return in.log.Err() != nil || in.log.GetSpaceError() != nil || in.transfers.space.lacksSpace || in.reader.failures.isDiskFailing || in.admission.hasTooManySenders ||
		in.admission.backlogCost >= in.config.MaxBacklog || in.admission.resumeCost > 0
}
