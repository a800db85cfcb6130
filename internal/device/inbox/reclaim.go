package inbox

import (
	"errors"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// A partial payload can itself fill the disk. It is kept for resumption until it has expired or delays a safety message or a gap.

func (in *Inbox) isDiskFull() bool {
	err := in.log.Err()
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// reclaimForSafety discards the other partial payloads, once for each Attach, if a full disk delays a safety message or a gap.
// The bases of deltas go first, for any message.
func (in *Inbox) reclaimForSafety(now monotonic.Time) {
	if len(in.bases.list) > 0 && in.isDiskFull() {
		in.bases.discardBases(now)
		for len(in.transfers.rebuilds) > 0 { // Each keeps the files of its base.
			in.abandonDelta(now, in.transfers.rebuilds[0])
		}
	}
	if state := &in.admission; in.isDiskFull() && !state.hasReclaimed && (state.hasDroppedSafety || in.resolver.hasUnsyncedSafety()) {
		state.hasReclaimed = true
		in.discardTransfers(now, in.streams.list, func(fetched *entry) bool { return !fetched.isSafety })
	}
}

// reclaimForGap discards the partial payloads in a gap that a full disk cannot store.
func (in *Inbox) reclaimForGap(now monotonic.Time, s *stream, gap *wire.Gap) {
	if in.isDiskFull() {
		in.discardTransfers(now, []*stream{s}, func(fetched *entry) bool { return !fetched.serial.After(getGapEnd(gap)) })
	}
}

// discardTransfers frees the selected partial payloads, and all that no offer refers to, without a write.
func (in *Inbox) discardTransfers(now monotonic.Time, streams []*stream, isSelected func(*entry) bool) {
	for _, s := range streams {
		in.transfers.forgetTransfers(now, s, isSelected)
	}
	in.payloads.DeleteUnreferenced()
	in.admission.isStalled = true
}

func (v *resolver) hasUnsyncedSafety() bool {
	return slices.ContainsFunc(v.unsynced, func(s *stream) bool {
		return slices.ContainsFunc(s.backlog[s.confirmedCount:], func(e *entry) bool { return e.isSafety || e.gap != nil })
	})
}
