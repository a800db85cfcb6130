package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxBaseCount bounds charterState.Bases and LostLogs. A log of an earlier history counts as one with lost entries.
const maxBaseCount = 64

// charterState is what the state keeps of the charters in its log. Its slices are replaced, never modified.
type charterState struct {
	History history.Identity `cbor:"1,keyasint,omitzero"`
	// Bases has, for each history that a later one continued, the last entry that it contributed.
	Bases []charter.LogEnd `cbor:"2,keyasint,omitempty"`
	// LostLogs has the last logs for which the ledger has returned to held.
	LostLogs []lostLog `cbor:"4,keyasint,omitempty"`
	// Pending is the charter, without its roster and removals, until the history's first epoch.
	Pending *charter.Charter `cbor:"3,keyasint,omitempty"`
}

// getHistory returns the history that the last applied entry belongs to.
func (s *stateCore) getHistory() history.Identity { return s.Charters.History }

// applyCharter applies the first entry of a history, which follows the entry at base.
func (s *state) applyCharter(founded charter.Charter, base history.Position) {
	var logged *roster.Roster
	if s.own != nil {
		logged = s.own.getRoster()
		kept := s.Charters.Bases[max(len(s.Charters.Bases)+1-maxBaseCount, 0):]
		s.Charters.Bases = append(slices.Clip(kept), charter.LogEnd{History: s.getHistory(), Position: base})
	}
	if previous := s.Charters.Pending; previous != nil {
		// The history before this one never had an epoch, so nothing has accounted for its losses.
		founded.Continuity = min(founded.Continuity, previous.Continuity)
	}
	next := founded.BuildRoster(logged)
	founded.Roster, founded.Removals = nil, roster.Removals{}
	s.Charters.History, s.Charters.Pending, s.LeavingVoters = founded.History, &founded, nil
	s.installRoster(next)
	switch {
	case founded.Kind == charter.Start:
		s.declareInitialPositions()
	case logged != nil:
		s.weakenGuarantees()
		s.assumeLostLimit(max(next.FormerStopTime, logged.Settings.FindShortenedStopTime(&next.Settings)))
	default:
		s.assumeLostLimit(next.FormerStopTime)
	}
}

// declareInitialPositions gives the members of a new site the zones of the fleet file.
func (s *memberRegistry) declareInitialPositions() {
	for i, member := range s.own.getRoster().Members {
		s.declarePosition(memberset.Index(i), member.InitialZones, position.Lapsed)
	}
}

// hasCharterSites reports whether the state has the roster of each site that a pending charter names.
// Without one of them, a message could be complete although members of that site never got it.
func (s *siteTable) hasCharterSites() bool {
	pending := s.Charters.Pending
	return pending == nil || !slices.ContainsFunc(pending.Sites, func(name string) bool { return s.findSite(name) == nil })
}

// finishFounding follows the start of each epoch.
func (s *state) finishFounding() {
	founded := s.Charters.Pending
	if founded == nil {
		return
	}
	s.Charters.Pending = nil
	event := audit.Event{Kind: audit.KindStart, Caller: founded.Caller, Detail: describeCharter(founded)}
	if founded.Kind == charter.Start {
		s.recordEvent(event)
		return
	}
	event.Kind = audit.KindRecovery
	s.recordEvent(event)
	s.beginHold(founded.Continuity, fmt.Sprintf("history %d has replaced another", founded.History.Number))
}

func describeCharter(founded *charter.Charter) string {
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

// hasEntriesOf reports whether this history has continued every entry that a log with end can have committed.
func (s *stateCore) hasEntriesOf(end charter.LogEnd) bool {
	return end.IsEmpty() || slices.ContainsFunc(s.Charters.Bases, func(base charter.LogEnd) bool {
		return base.History == end.History && end.Position.Compare(base.Position) <= 0
	})
}

// lostLog is the log of an excluded voter that goes beyond the base.
type lostLog struct {
	Voter string         `cbor:"1,keyasint"`
	End   charter.LogEnd `cbor:"2,keyasint"`
}

// applyLostLog holds the ledger, once for each voter and position: that voter's history may have closed a zone since
// the operator's check.
func (s *zoneRegistry) applyLostLog(lost lostLog) {
	known := s.Charters.LostLogs
	if slices.Contains(known, lost) || s.Phase.Current == PhaseHalted {
		return
	}
	s.Charters.LostLogs = append(slices.Clip(known[max(len(known)+1-maxBaseCount, 0):]), lost)
	s.enterHold(true, fmt.Sprintf("excluded voter %s has entries of history %d that this history lacks", lost.Voter, lost.End.History.Number))
}

// restoreRemovals repeats the removals and revocations of a lost history. The ledger keeps its last voter.
func (s *state) restoreRemovals(removals roster.Removals) *Error {
	own := s.own.getRoster()
	next := own.CloneNextVersion()
	next.ApplyRemovals(removals)
	if len(next.Voters) == 0 {
		return errorf(Conflict, "site", "a lost history of site %s has removed all its present voters; replace them", s.siteName)
	}
	restored := next.ListRemovals().Difference(own.ListRemovals())
	if restored.IsEmpty() {
		return nil
	}
	for _, removed := range restored.Members {
		if slices.Contains(own.Voters, roster.Voter{Site: s.siteName, Index: removed.Index}) {
			s.forgetRemovedVoter(own.Members[removed.Index].Name)
		}
	}
	if err := s.growRoster(next); err != nil {
		return err
	}
	for _, removed := range restored.Members {
		s.recordEvent(audit.Event{Kind: audit.KindRemove, Members: memberset.Of(removed.Index), Detail: "removed in a lost history"})
	}
	for _, token := range restored.Tokens {
		s.recordEvent(audit.Event{Kind: audit.KindRevokeToken, Detail: token.ID})
	}
	return nil
}
