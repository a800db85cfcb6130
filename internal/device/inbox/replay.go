package inbox

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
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

func (u *uplink) startReplay(now monotonic.Time) {
	if u.send == nil {
		return
	}
	u.replay.waiting = u.streams.rankStreams()
	if len(u.replay.waiting) == 0 && u.registeredAt != 0 {
		// The relay learns from receipts which start a link belongs to.
		u.sendMessage(wire.Receipt{Incarnation: u.incarnation}.Append(u.scratch[:0]), false)
	}
	for _, s := range u.replay.waiting {
		s.needsReplay, s.reportedApplied = true, message.Serial{}
	}
	u.continueReplay(now, firstReplayBytes)
	u.sendHandledState()
}

func (u *uplink) advanceReplay(now monotonic.Time) {
	if now >= u.replay.getDeadline() {
		u.continueReplay(now, u.config.scaleWithRate(replayDivisor, minReplayBytes, firstReplayBytes))
	}
}

func (u *uplink) continueReplay(now monotonic.Time, budget int) {
	r := &u.replay
	for ; budget > 0 && len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		if s := r.waiting[0]; s.needsReplay {
			budget -= 2 * len(s.runs) * estimateClaimBytes(s.sender) // A run may also be claimed as applied.
			u.queueRuns(s)
		}
	}
	r.dueAt = now.Add(replayInterval)
	u.sendClaims(false)
	u.claims = nil
}

func (u *uplink) queueRuns(s *stream) {
	s.needsReplay = false
	u.claims, u.appliedAt = append(u.claims, s.runs...), 0
}

// repeatClaim answers an offer or gap that ends with a confirmed serial. The Attach may have
// omitted the sender, or the first receipt may have overtaken it, which made the relay forget it.
func (u *uplink) repeatClaim(s *stream, serial message.Serial) {
	if len(s.runs) == 0 || serial.After(s.getConfirmed()) {
		return
	}
	claims := s.runs[len(s.runs)-1:]
	if s.needsReplay {
		s.needsReplay = false
		claims = s.appendAppliedClaims(slices.Clone(s.runs))
	}
	u.sendReceipts(claims, false)
}
