package messages

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A removal refuses its members in the runs at once, which reads no page and decides every answer. What follows for each
// archived message (its stored outcome, its audit events and its watches) is left to steps of a few pages.
// No message enters the range of a core.UnfinishedRemoval, and none leaves it without those effects, so each gets them once.

// MaxRemovalPageCount bounds the pages of one step.
const MaxRemovalPageCount = 2

// refuseArchived refuses the pending ones of members in each archived message for target.
func (s *Store) refuseArchived(target *core.Site, members memberset.Set) {
	removal := core.UnfinishedRemoval{Site: target.Name, Members: members, NextNumber: math.MaxUint64}
	for _, origin := range s.listSenders() {
		messages := origin.streams[target]
		if messages == nil {
			continue
		}
		runs := messages.getRuns(false)
		for i := range *runs {
			run := &(*runs)[i]
			if !run.Receipts.GetPending().Intersects(members) {
				continue
			}
			run.Receipts = s.Interner.InternReceipts(run.Receipts.WithRefusal(members, protocol.ReasonRemoved, ""))
			if start, end := receipts.SearchRanges(origin.Spans, run.SerialRange); start < end {
				removal.NextNumber = min(removal.NextNumber, origin.Spans[start].page.firstNumber)
				removal.LastNumber = max(removal.LastNumber, origin.Spans[end-1].page.lastNumber)
			}
		}
		if len(*runs) > 1 {
			s.Archive.editRuns(runs, func(runs *receipts.Runs) { runs.MergeRuns(0, len(*runs)) })
		}
	}
	if removal.LastNumber != 0 {
		s.UnfinishedRemovals = append(slices.Clip(s.UnfinishedRemovals), removal)
		s.ContinueRemovals()
	}
}

// awaitsRemoval reports whether number is in the range of an unfinished removal.
func (s *Store) awaitsRemoval(number uint64) bool {
	return slices.ContainsFunc(s.UnfinishedRemovals, func(removal core.UnfinishedRemoval) bool { return removal.Covers(number) })
}

// ContinueRemovals carries out one step. It takes the lowest page first, so that overlapping removals share the later ones.
func (s *Store) ContinueRemovals() {
	for pageCount := 0; pageCount < MaxRemovalPageCount && len(s.UnfinishedRemovals) > 0; pageCount++ {
		first, end := uint64(math.MaxUint64), uint64(math.MaxUint64)
		for _, removal := range s.UnfinishedRemovals {
			first = min(first, removal.NextNumber)
		}
		if index := s.Archive.searchPage(first); index < len(s.Archive.Pages) {
			page := s.Archive.Pages[index]
			messages, hasNewOutcome := s.Archive.loadPage(page), false
			for _, m := range messages {
				hasNewOutcome = s.finishRemovals(m) || hasNewOutcome
			}
			if end = page.lastNumber + 1; hasNewOutcome {
				s.Archive.storePage(page, messages)
			}
		}
		var remaining []core.UnfinishedRemoval
		for _, removal := range s.UnfinishedRemovals {
			if removal.NextNumber = max(removal.NextNumber, end); removal.NextNumber <= removal.LastNumber {
				remaining = append(remaining, removal)
			}
		}
		s.UnfinishedRemovals = remaining
	}
}

// finishRemovals applies to m the effects of each unfinished removal that covers it. The caller stores or purges m.
func (s *Store) finishRemovals(m *archivedMessage) (hasNewOutcome bool) {
	origin, isRefused := s.Senders[m.header.Sender], false
	for _, removal := range s.UnfinishedRemovals {
		d := m.findDestination(s.FindSite(removal.Site))
		if !removal.Covers(m.Number) || d == nil || !d.Targets.Intersects(removal.Members) {
			continue
		}
		for _, refusal := range origin.findArchivedReceipts(m, d).Refusals {
			if refusal.Reason != protocol.ReasonRemoved || !refusal.Members.Intersects(removal.Members) {
				continue
			}
			if isRefused = true; s.isAudited(&m.header, &m.terms) {
				refused := refusal.Members.Intersection(removal.Members).Intersection(d.Targets)
				s.RecordReceipt(m.GetID(), d.site, audit.StateRefused, refusal.Reason.String(), refused)
			}
		}
	}
	if !isRefused {
		return false
	}
	if m.outcome == protocol.OutcomePending {
		s.updateArchivedOutcome(origin, m, true)
		hasNewOutcome = m.outcome != protocol.OutcomePending
	}
	s.notifyArchived(origin, m, InArchive)
	return hasNewOutcome
}
