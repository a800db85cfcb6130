package inbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/wire"
)

// Senders are never forgotten, so what a device tells a new relay about them is bounded, and the rest is paced.
// A relay offers the messages of an omitted sender again until it has that sender's claims.
const (
	maxAttachBytes = 16 << 10
	// firstReplayBytes of claims follow an Attach at once. The rest take an eighth of the advertised rate.
	firstReplayBytes = 32 << 10
	replayInterval   = 250 * time.Millisecond
	replayDivisor    = 8 * uint64(time.Second/replayInterval)
	minReplayBytes   = 2 << 10
	// claimOverheadBytes approximates a claim without its sender.
	claimOverheadBytes = 16
)

// replay repeats the retained runs for a relay or an incarnation that has not seen them.
type replay struct {
	// waiting has the streams whose runs may be unsent; stream.needsReplay decides.
	waiting []*stream
	dueAt   monotonic.Time
}

func (r *replay) getDeadline() monotonic.Time {
	if len(r.waiting) == 0 {
		return monotonic.Never
	}
	return r.dueAt
}

// rankStreams returns the streams with a confirmed entry. If an Attach cannot list them
// all, they are ordered by the cost of their omission, and then from the newest.
func (in *Inbox) rankStreams() []*stream {
	ranked := slices.DeleteFunc(slices.Clone(in.streams), func(s *stream) bool { return s.getConfirmed() == message.Serial{} })
	if in.hasManySenders() {
		slices.Reverse(ranked)
		slices.SortStableFunc(ranked, func(a, b *stream) int { return cmp.Compare(b.getOmissionCost(), a.getOmissionCost()) })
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

func (in *Inbox) hasManySenders() bool { return in.senderBytes > maxAttachBytes }

func estimateClaimBytes(sender message.Sender) int { return len(sender) + claimOverheadBytes }

func (in *Inbox) buildAttach() (attach wire.Attach) {
	budget := maxAttachBytes
	for _, s := range in.rankStreams() {
		if budget -= estimateClaimBytes(s.sender); budget < 0 {
			break
		}
		attach.Resolved = append(attach.Resolved, message.ID{Sender: s.sender, Serial: s.getConfirmed()})
	}
	if in.hasManySenders() {
		attach.MarkPartial()
	}
	return attach
}

func (in *Inbox) startReplay(now monotonic.Time) {
	if in.uplink.send == nil {
		return
	}
	if in.replay.waiting = in.rankStreams(); len(in.replay.waiting) == 0 && in.uplink.registeredAt != 0 {
		// The relay learns from receipts which start a link belongs to.
		in.sendMessage(wire.Receipt{Incarnation: in.uplink.incarnation}.Append(in.scratch[:0]), false)
	}
	for _, s := range in.replay.waiting {
		s.needsReplay, s.reportedApplied = true, message.Serial{}
	}
	in.continueReplay(now, firstReplayBytes)
	in.sendHandledState()
}

func (in *Inbox) advanceReplay(now monotonic.Time) {
	if now >= in.replay.getDeadline() {
		in.continueReplay(now, in.config.scaleWithRate(replayDivisor, minReplayBytes, firstReplayBytes))
	}
}

func (in *Inbox) continueReplay(now monotonic.Time, budget int) {
	r := &in.replay
	for ; budget > 0 && len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		if s := r.waiting[0]; s.needsReplay {
			budget -= 2 * len(s.runs) * estimateClaimBytes(s.sender) // A run may also be claimed as applied.
			in.queueRuns(s)
		}
	}
	r.dueAt = now.Add(replayInterval)
	in.sendClaims(false)
	in.uplink.claims = nil
}

func (in *Inbox) queueRuns(s *stream) {
	s.needsReplay = false
	in.uplink.claims, in.uplink.appliedAt = append(in.uplink.claims, s.runs...), 0
}

// repeatClaim answers an offer or gap that ends with a confirmed serial. The Attach may have
// omitted the sender, or the first receipt may have overtaken it, which made the relay forget it.
func (in *Inbox) repeatClaim(s *stream, serial message.Serial) {
	if len(s.runs) == 0 || serial.After(s.getConfirmed()) {
		return
	}
	claims := s.runs[len(s.runs)-1:]
	if s.needsReplay {
		s.needsReplay = false
		claims = s.appendAppliedClaims(slices.Clone(s.runs))
	}
	in.sendReceipts(claims, false)
}
