package relay

import (
	"maps"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// A receipt for another site's safety message leaves the relay only when its stored summary names that message.
// After a power loss, the site could otherwise report a wiped device as ready without a message that it has confirmed.

// startSummaryWrite records what the caller is about to store.
func (s *safetySummaries) startSummaryWrite(summary *wire.SafetySummary) {
	s.writing = append(s.writing, wire.SafetySummary{Key: summary.Key, LastSerials: maps.Clone(summary.LastSerials)})
}

// FinishSummaryWrite states that the results of TakeChangedSummaries are durable, and reports the claims that waited for them.
func (s *Server) FinishSummaryWrite(now monotonic.Time) {
	if len(s.summaries.writing) == 0 {
		return
	}
	for _, written := range s.summaries.writing {
		s.summaries.durable[written.Key.Origin] = written.LastSerials
	}
	s.summaries.writing = nil
	s.reportHeldClaims(now)
}

// SetSummaryWriteFailed makes claims stop waiting while the disk fails. A site's only relay must still confirm.
func (s *Server) SetSummaryWriteFailed(now monotonic.Time, isFailed bool) {
	if s.summaries.isWriteFailed != isFailed {
		s.summaries.isWriteFailed = isFailed
		s.reportHeldClaims(now)
	}
}

func (s *Server) reportHeldClaims(now monotonic.Time) {
	for _, session := range s.sessions {
		held := session.heldClaims
		session.heldClaims = nil
		for index := range held {
			session.reportCheckedClaim(now, &held[index].Claim, held[index].isUrgent)
		}
	}
}

// reportDurableClaim reports the part of claim that needs no further summary write, and returns whether that is all of it.
func (s *Server) reportDurableClaim(now monotonic.Time, claim *receipt.Claim, member memberset.Index, incarnation receipt.Incarnation, isUrgent bool) (isWhole bool) {
	var named, durable message.Serial
	if summary := s.summaries.byOrigin[claim.Sender.Site()]; summary != nil && s.config.StoresSummaries && !s.summaries.isWriteFailed {
		named, durable = summary.LastSerials.Find(claim.Sender, member), s.summaries.durable[summary.Key.Origin].Find(claim.Sender, member)
	}
	if !named.After(durable) || !claim.End().After(durable) {
		s.config.Upstream.ReportClaim(now, claim, member, incarnation, isUrgent)
		return true
	}
	if part := *claim; part.Epoch == durable.Epoch && part.First <= durable.Sequence {
		part.Last = durable.Sequence
		s.config.Upstream.ReportClaim(now, &part, member, incarnation, isUrgent)
	}
	return false
}

type heldClaim struct {
	receipt.Claim
	isUrgent bool
}

// holdClaim keeps claim for FinishSummaryWrite, in place of a shorter one of its run. The next replay has those beyond maxStoredClaims.
func (s *Session) holdClaim(claim *receipt.Claim, isUrgent bool) {
	for index := range s.heldClaims {
		if held := &s.heldClaims[index]; held.Sender == claim.Sender && held.Epoch == claim.Epoch && held.First == claim.First && held.Outcome == claim.Outcome {
			held.Last, held.isUrgent = max(held.Last, claim.Last), held.isUrgent || isUrgent
			return
		}
	}
	if len(s.heldClaims) < maxStoredClaims {
		s.heldClaims = append(s.heldClaims, heldClaim{*claim, isUrgent})
	}
}
