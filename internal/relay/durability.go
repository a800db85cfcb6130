package relay

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// A receipt for another site's safety message leaves the relay only when a stored summary names that message, its own or a copy.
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

// ListAwaitedSummaries is ListSummaries for those whose write delays a claim.
func (s *Server) ListAwaitedSummaries() (summaries []*wire.SafetySummary) {
	for _, awaited := range s.summaries.awaited {
		summaries = append(summaries, awaited.refreshSummary(s.summaries.feedEnds))
	}
	return summaries
}

// FindSummary returns the element of ListSummaries for originSite, or nil.
func (s *Server) FindSummary(originSite string) *wire.SafetySummary {
	if summary := s.summaries.byOrigin[originSite]; summary != nil {
		return summary.refreshSummary(s.summaries.feedEnds)
	}
	return nil
}

// ConfirmSummaryCopy states that another relay has stored the summary of originSite with stored, and reports the claims that waited for it.
func (s *Server) ConfirmSummaryCopy(now monotonic.Time, originSite string, stored feed.LastSerials) {
	if slices.Contains(s.summaries.awaited, s.summaries.byOrigin[originSite]) {
		s.summaries.durable[originSite] = stored
		s.reportHeldClaims(now)
	}
}

func (s *Server) reportHeldClaims(now monotonic.Time) {
	s.summaries.awaited = nil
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
	summary := s.summaries.byOrigin[claim.Sender.Site()]
	if summary != nil && s.config.StoresSummaries {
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
	s.summaries.awaited = appendDistinct(s.summaries.awaited, summary)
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
