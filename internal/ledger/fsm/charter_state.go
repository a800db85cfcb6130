package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// ApplyCharter applies the first entry of a history, which follows the entry at base.
func (s *State) ApplyCharter(founded charter.Charter, base history.Position) {
	var logged *roster.Roster
	if s.Own != nil {
		logged = s.Own.GetRoster()
		kept := s.Charters.Bases[max(len(s.Charters.Bases)+1-zones.MaxBaseCount, 0):]
		s.Charters.Bases = append(slices.Clip(kept), charter.LogEnd{History: s.GetHistory(), Position: base})
	}
	if founded.Kind == charter.Restore || founded.Kind == charter.Recover && logged == nil {
		s.Charters.HasLostLog = true
	}
	if founded.Kind == charter.Restore {
		s.Charters.ExcludedFromRestore = founded.Excluded
	}
	if previous := s.Charters.Pending; previous != nil {
		// The history before this one never had an epoch, so nothing has accounted for its losses.
		founded.Continuity = min(founded.Continuity, previous.Continuity)
	}
	next := founded.BuildRoster(logged)
	founded.Roster, founded.Removals = nil, roster.Removals{}
	s.Charters.History, s.Charters.Pending, s.LeavingVoters = founded.History, &founded, s.selectStillLeaving(&founded, logged, next)
	s.installRoster(next)
	switch {
	case founded.Kind == charter.Start:
		s.DeclareInitialPositions()
	case logged != nil:
		s.WeakenGuarantees()
		s.AssumeLostLimit(max(next.FormerStopTime, logged.Settings.FindShortenedStopTime(&next.Settings)))
	default:
		s.AssumeLostLimit(next.FormerStopTime)
	}
}

// selectStillLeaving returns the voters of founded that continue an unfinished change as leaving ones. That change is
// cancelled if next has a voter that logged lacks, which shows a later change, or if too few of the others are left.
func (s *State) selectStillLeaving(founded *charter.Charter, logged, next *roster.Roster) []string {
	if len(s.LeavingVoters) == 0 || slices.ContainsFunc(next.Voters, func(voter roster.Voter) bool { return !slices.Contains(logged.Voters, voter) }) {
		return nil
	}
	leaving := slices.DeleteFunc(slices.Clone(s.LeavingVoters), func(name string) bool {
		voter := founded.FindVoter(name)
		return voter == nil || !slices.Contains(next.Voters, voter.Member)
	})
	if len(leaving) == 0 || len(next.Voters)-len(leaving) < min(protocol.FaultTolerantVoterCount, len(logged.Voters)-len(s.LeavingVoters)) {
		return nil
	}
	return leaving
}

// finishFounding follows the start of each epoch.
func (s *State) finishFounding() {
	founded := s.Charters.Pending
	if founded == nil {
		return
	}
	s.Charters.Pending = nil
	event := audit.Event{Kind: audit.KindStart, Caller: founded.Caller, Detail: DescribeCharter(founded)}
	if founded.Kind == charter.Start {
		s.RecordEvent(event)
		return
	}
	event.Kind = audit.KindRecovery
	s.RecordEvent(event)
	s.BeginHold(founded.Continuity, fmt.Sprintf("history %d has replaced another", founded.History.Number))
}

// DescribeCharter returns the detail of the audit event of a founding.
func DescribeCharter(founded *charter.Charter) string {
	text := fmt.Sprintf("history %s with voters %s", founded.History, strings.Join(founded.ListVoterNames(), " "))
	switch {
	case founded.Kind == charter.Upgrade:
		text += ", from an earlier release"
	case founded.Kind == charter.Restore:
		text += ", from a backup"
	case !founded.Base.IsEmpty():
		text += fmt.Sprintf(", from index %d of history %s", founded.Base.Position.Index, founded.Base.History)
	}
	if len(founded.Excluded) > 0 {
		text += ", without " + strings.Join(founded.Excluded, " ")
	}
	return text
}

// restoreRemovals repeats the roster.Removals of a lost history. The ledger keeps its last voter.
func (s *State) restoreRemovals(removals roster.Removals) *protocol.Error {
	own := s.Own.GetRoster()
	next := own.CloneNextVersion()
	next.ApplyRemovals(removals)
	if len(next.Voters) == 0 {
		return protocol.Errorf(protocol.Conflict, "site", "a lost history of site %s has removed all its present voters; replace them", s.SiteName)
	}
	restored := next.ListRemovals().Difference(own.ListRemovals())
	if restored.IsEmpty() {
		return nil
	}
	for _, removed := range restored.Members {
		if slices.Contains(own.Voters, roster.Voter{Site: s.SiteName, Index: removed.Index}) {
			s.ForgetRemovedVoter(own.Members[removed.Index].Name)
		}
	}
	if err := s.installWithdrawal(next, false); err != nil {
		return err
	}
	for _, removed := range restored.Members {
		s.RecordEvent(audit.Event{Kind: audit.KindRemove, Members: memberset.Of(removed.Index), Detail: "removed in a lost history"})
	}
	if restored.Issuer != nil {
		s.RecordEvent(audit.Event{Kind: audit.KindAuthority, Detail: describeIssuer(next.Issuer) + ", from a lost history"})
	}
	for _, token := range restored.Tokens {
		s.RecordEvent(audit.Event{Kind: audit.KindRevokeToken, Detail: token.ID})
	}
	return nil
}
