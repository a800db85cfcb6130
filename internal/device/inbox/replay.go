package inbox

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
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
	// runsPerTurn is what one sender repeats before the next one's turn.
	runsPerTurn = 64
	// maxEpochEndCount bounds the claims of appendEpochEnds.
	maxEpochEndCount = 32
	// maxAppliedRunCount bounds the Applied claims of one sender that follow a commit at once. The replay has the rest.
	maxAppliedRunCount = 1024
)

// replay repeats the retained runs for a relay or an incarnation that has not seen them.
type replay struct {
	// waiting has the streams whose runs may be unsent. They take turns.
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
		s.needsReplay = true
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
	if u.countBacklogBytes != nil && u.countBacklogBytes() > 2*firstReplayBytes {
		budget = 0
	}
	for budget > 0 && len(r.waiting) > 0 {
		s, count := r.waiting[0], len(u.claims)
		u.claims, r.waiting = s.appendAppliedClaims(s.appendNextRuns(u.claims), runsPerTurn), r.waiting[1:]
		for _, claim := range u.claims[count:] {
			budget -= estimateClaimBytes(s.sender) + len(claim.Detail)
		}
		if s.unsentThrough != (message.Serial{}) || s.hasUnreportedApplied() {
			r.waiting = append(r.waiting, s)
		}
	}
	r.dueAt = now.Add(replayInterval)
	u.sendClaims(false)
	u.claims = nil
}

// appendNextRuns appends the claims of the newest unsent runs. Those show the sender's position, and a clearance is likeliest to need them.
func (s *stream) appendNextRuns(claims []receipt.Claim) []receipt.Claim {
	end := countRunsThrough(s.runs, s.unsentThrough)
	if s.needsReplay {
		end, s.needsReplay, s.reportedDeleted = len(s.runs), false, s.durableDeleted
		claims = s.appendEpochEnds(claims)
	} else if end < len(s.runs) && containsSerial(&s.runs[end], s.unsentThrough) {
		end++
	}
	start := max(0, end-runsPerTurn)
	s.unsentThrough = message.Serial{}
	if start > 0 {
		s.unsentThrough = s.runs[start-1].End()
	}
	return s.appendAppliedParts(append(claims, s.runs[start:end]...), s.runs[start:end], message.Serial{})
}

// appendEpochEnds appends the last run of each recent epoch, newest first, unless one turn has all runs. A relay finds
// the end of the common history from a sender's first claims, and the ledger may have lost the epochs of a whole turn.
func (s *stream) appendEpochEnds(claims []receipt.Claim) []receipt.Claim {
	runs, maxCount := s.runs, len(claims)+maxEpochEndCount
	if len(runs) <= runsPerTurn || runs[0].Epoch == runs[len(runs)-1].Epoch {
		return claims
	}
	for len(runs) > 0 && len(claims) < maxCount {
		if last := runs[len(runs)-1]; last.Outcome == receipt.Skipped { // A relay does not keep it.
			runs = runs[:len(runs)-1]
		} else {
			claims, runs = append(claims, last), runs[:countRunsThrough(runs, message.Serial{Epoch: last.Epoch})]
		}
	}
	return claims
}

// repeatClaim answers an offer or gap that ends with a confirmed serial. The Attach may have
// omitted the sender, or the first receipt may have overtaken it, which made the relay forget it.
func (u *uplink) repeatClaim(s *stream, serial message.Serial) {
	if len(s.runs) == 0 || serial.After(s.getConfirmed()) {
		return
	}
	claims := s.runs[len(s.runs)-1:]
	if s.needsReplay {
		claims = s.appendNextRuns(nil)
	}
	u.sendReceipts(claims, false)
}
