package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/receipt"
	"github.com/kernwick/kernwick/internal/wire"
)

// After a wipe or a restore, the application's cursor can be far ahead of the disk. The messages that it has
// committed are fetched only for their receipts, so later messages do not wait for them: a gap takes their
// position in the stream, and they move to stream.refetch. journal/catch-up.md has the measurements.
const (
	// committedDetail marks the gap that stands for a committed message.
	committedDetail = "committed"
	// maxRefetchTransfers bounds, per sender, the transfers that a live payload can queue behind.
	maxRefetchTransfers = 4
	// maxRefetchAttaches bounds the consecutive Attaches without a finished refetch.
	// A relay closes the link on a Want for a message that it does not know.
	maxRefetchAttaches = 3
)

// skipCommitted resolves the next message with a gap, if its payload is missing and a durable commit covers it.
// A sender of safety messages is exempt: clearance needs their claims first, and a relay takes a resolved one as held.
func (in *Inbox) skipCommitted(s *stream) bool {
	if len(s.pending) == 0 || s.hasSafety {
		return false
	}
	skipped, resolved := s.pending[0], s.getResolved()
	if !skipped.isFetching() || skipped.previous.After(resolved) || skipped.serial.After(s.committed) || skipped.serial.After(s.durableCommitted) ||
		s.refetch != nil && len(s.refetch.pending) >= maxUnresolvedCount {
		return false
	}
	if s.refetch == nil {
		s.refetch = &stream{sender: s.sender, parent: s}
		in.refetches = append(in.refetches, s.refetch)
	}
	in.cancelTransfer(skipped)
	skipped.previous, skipped.arrival.stream = resolved, s.refetch
	s.pending, s.refetch.pending = removeFirst(s.pending, 1), append(s.refetch.pending, skipped)
	serial := skipped.serial
	in.storeGap(s, &wire.Gap{
		Previous: resolved, Sender: s.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Detail: committedDetail,
	})
	return true
}

// advanceRefetch fills the free decoder and transfer slots of refetch.
func (in *Inbox) advanceRefetch(now monotonic.Time, refetch *stream) {
	in.completeMessages(now, refetch)
	in.startRefetchTransfers(refetch)
	if len(refetch.gaps) > 0 {
		in.requestSync(now.Add(moreOffersDelay))
	}
}

// startRefetchTransfers requests a payload only after the claim of its gap, so that the relay sends it in the bulk class.
func (in *Inbox) startRefetchTransfers(refetch *stream) {
	if in.uplink.send == nil || in.uplink.mustReattach {
		return
	}
	for _, candidate := range refetch.pending {
		if candidate.isFetching() && candidate.arrival.transferID == 0 {
			isLarge := candidate.blob.Size() > blockBytes
			if candidate.serial.After(refetch.parent.getConfirmed()) || refetch.openTransferCount >= maxRefetchTransfers || isLarge && refetch.openTransferCount > 0 {
				return
			}
			in.openTransfer(candidate)
		}
	}
}

// confirmRefetches claims the refetched messages that are durable or refused, and deletes them.
func (in *Inbox) confirmRefetches(now monotonic.Time) {
	in.refetches = slices.DeleteFunc(in.refetches, func(refetch *stream) bool {
		s := refetch.parent
		refetch.gaps = slices.DeleteFunc(refetch.gaps, func(gap wire.Gap) bool {
			isConfirmed := !getGapEnd(&gap).After(s.getConfirmed())
			if isConfirmed && gap.Reason != wire.GapExpired {
				in.claimRefetched(s, receipt.Claim{Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Outcome: receipt.Refused, Detail: gap.Detail})
			}
			return isConfirmed
		})
		for len(refetch.pending) > 0 {
			next := refetch.pending[0]
			if next.record == nil || !in.log.IsDurable(next.record) || next.serial.After(s.getConfirmed()) {
				break
			}
			epoch := next.serial.Epoch
			in.claimRefetched(s, receipt.Claim{
				Epoch: epoch, First: getFirstSequenceAfter(next.previous, epoch, 1), Last: next.serial.Sequence, Outcome: receipt.Delivered,
			})
			in.releaseEntry(next)
			refetch.pending = removeFirst(refetch.pending, 1)
		}
		if len(refetch.pending)+len(refetch.gaps) == 0 {
			s.refetch, s.reportedApplied, in.uplink.appliedAt = nil, message.Serial{}, now
			in.requestCheckpoint(now)
		}
		return s.refetch == nil
	})
}

// claimRefetched queues the claim for a refetched message.
func (in *Inbox) claimRefetched(s *stream, claim receipt.Claim) {
	claim.Sender, in.uplink.refetchAttachCount = s.sender, 0
	run := s.replaceOutcome(claim)
	if in.uplink.send != nil {
		in.uplink.claims = append(slices.DeleteFunc(in.uplink.claims, func(waiting receipt.Claim) bool {
			isShorter := waiting.Last <= run.Last
			waiting.Last = run.Last
			return isShorter && waiting == run
		}), run)
	}
}

// replaceOutcome gives the range of claim its outcome in the runs, and returns the run that then contains it.
func (s *stream) replaceOutcome(claim receipt.Claim) receipt.Claim {
	if len(s.runs) == 0 || (message.Serial{Epoch: s.runs[0].Epoch, Sequence: s.runs[0].First}).After(claim.End()) {
		return claim // Its run was dropped, and perhaps a gap after it too.
	}
	runs := appendRun(trimRuns(nil, s.runs, message.Serial{Epoch: claim.Epoch, Sequence: claim.First - 1}), claim)
	index := len(runs) - 1
	for _, later := range s.runs[countRunsThrough(s.runs, claim.End()):] {
		later.First = getFirstSequenceAfter(claim.End(), later.Epoch, later.First)
		runs = appendRun(runs, later)
	}
	s.runs = runs
	return runs[index]
}

// resumeRefetches repeats the open Wants after an Attach, or gives up the payloads that are still missing.
func (in *Inbox) resumeRefetches(now monotonic.Time) {
	if len(in.refetches) == 0 {
		in.uplink.refetchAttachCount = 0
		return
	}
	in.uplink.refetchAttachCount++
	for _, refetch := range in.refetches {
		if in.uplink.refetchAttachCount > maxRefetchAttaches {
			in.forgetMissingPayloads(now, refetch)
		}
		for _, candidate := range refetch.pending {
			if candidate.arrival != nil {
				in.closeTransfer(candidate)
			}
		}
		in.startRefetchTransfers(refetch)
	}
}
