package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Only its origin can expire a message. While that is unreachable, a safety message stops counting for readiness at the end of its retention.
const (
	// retentionMargin covers the delay from a record to the start of its retention. A further 1% covers the rates of the clocks.
	retentionMargin = 2 * time.Second
	// retentionStoreInterval bounds by how much a restart extends a remaining retention, besides the downtime.
	retentionStoreInterval = time.Minute
)

// retentionEnds has a time by which the retention of all safety messages of each sender ends, or Never if that is unknown.
type retentionEnds map[message.Sender]monotonic.Time

func (r retentionEnds) extendEnd(now monotonic.Time, sender message.Sender, retentions wire.Retentions) {
	end := monotonic.Never
	if remaining, isKnown := retentions[sender]; isKnown {
		end = now.Add(remaining + remaining/100)
	}
	r[sender] = max(r[sender], end)
}

// hasEnded is false for a sender of the server's own site.
func (r retentionEnds) hasEnded(now monotonic.Time, sender message.Sender) bool {
	end, isNoted := r[sender]
	return isNoted && end <= now.Add(-retentionMargin)
}

func (r retentionEnds) getRemaining(now monotonic.Time, sender message.Sender) (remaining time.Duration, isKnown bool) {
	// The 1% is added again by the receiver.
	return max(0, r[sender].Sub(now)) / 101 * 100, r[sender] != monotonic.Never
}

// NoteRetention precedes the Publish record of a safety message from another site. retentions came with the record.
func (s *Server) NoteRetention(now monotonic.Time, sender message.Sender, retentions wire.Retentions) {
	s.summaries.feedEnds.extendEnd(now, sender, retentions)
}

// GetRemainingRetention returns an upper bound for the safety messages of sender in the server's copy of its feed.
func (s *Server) GetRemainingRetention(sender message.Sender) (remaining time.Duration, isKnown bool) {
	return s.summaries.feedEnds.getRemaining(s.now, sender)
}

// getRetentionEnds returns the bounds for the messages that summary names.
func (s *Server) getRetentionEnds(summary *safetySummary) retentionEnds {
	if summary.adoptedEnds != nil {
		return summary.adoptedEnds
	}
	return s.summaries.feedEnds
}

// AddRetentions returns a copy of one of the server's summaries, with the remaining retentions.
func (s *Server) AddRetentions(summary *wire.SafetySummary) *wire.SafetySummary {
	completed, ends := *summary, s.getRetentionEnds(s.summaries.byOrigin[summary.Key.Origin])
	completed.Retentions = wire.Retentions{}
	for sender, named := range summary.LastSerials {
		if remaining, isKnown := ends.getRemaining(s.now, sender); isKnown && slices.ContainsFunc(named, hasMembers) {
			completed.Retentions[sender] = remaining
		}
	}
	return &completed
}

// markAgedSummaries periodically has each summary stored again whose remaining retention has decreased.
func (s *Server) markAgedSummaries(now monotonic.Time) {
	previous := s.summaries.agedAt
	if now.Sub(previous) < retentionStoreInterval {
		return
	}
	s.summaries.agedAt = now
	for _, listed := range s.ListSummaries() {
		summary := s.summaries.byOrigin[listed.Key.Origin]
		for sender := range summary.LastSerials {
			if end := s.getRetentionEnds(summary)[sender]; end > previous && end != monotonic.Never && previous != 0 {
				s.summaries.changed = appendDistinct(s.summaries.changed, summary)
			}
		}
	}
}
