package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// A removal closes a gateway's links at once, and a cold start needs every voter of the group.
// So the group drops the voter first. See journal/bugs/admin-10-cold-start-needs-removed-voter.md.

// voterExclusion lasts until the roster lacks the voter or every attempt is aborted, for at most exclusionLifetime and one period of leadership.
type voterExclusion struct {
	name      string
	startedAt monotonic.Time
	// attemptIDs has the attempts that are not aborted.
	attemptIDs []uint64
	// calls wait for the group.
	calls []*protocol.Call
}

func (l *leadership) findExclusion(name string) *voterExclusion {
	if index := slices.IndexFunc(l.exclusions, func(exclusion *voterExclusion) bool { return exclusion.name == name }); index >= 0 {
		return l.exclusions[index]
	}
	return nil
}

func (r *Replica) isRosterVoter(name string) bool {
	return slices.Contains(listVoterNames(r.desiredVoters), name) || slices.Contains(listVoterNames(core.ListDesiredVoters(r.Roster(), r.Rosters())), name)
}

// isBeingRemoved reports whether a voter of the group is about to lose its vote or its links.
func (r *Replica) isBeingRemoved(name string) bool {
	return r.leadership.findExclusion(name) != nil || slices.Contains(r.leadership.removalsInFlight, name) || !r.isRosterVoter(name)
}

// isSettled reports whether the state will answer removal without executing it.
func (r *Replica) isSettled(removal *protocol.Request) bool {
	_, hasResult := r.state.Nonces.FindResult(removal.Nonce)
	return hasResult || r.state.CheckTicket(removal) != nil
}

// submitRemove commits no removal of a member whose vote the group still needs.
func (s submission) submitRemove(r *protocol.Remove) *protocol.Error {
	_, isEnrolled := s.Roster().Find(r.Name)
	if !isEnrolled || !s.isRosterVoter(r.Name) || s.isSettled(s.request) {
		return s.proposeRemoval(r)
	}
	excluding := s
	excluding.call = &protocol.Call{Respond: func(response *protocol.Response) {
		err := response.Err
		if err == nil && slices.Contains(s.QuorumVoters(), r.Name) {
			err = protocol.Errorf(protocol.Unavailable, "name", "the ledger of site %s has not dropped the vote of %q yet; repeat the call", s.config.Site, r.Name)
		} else if err == nil && s.call.IsActive() {
			s.now = s.state.AppliedAt // The exclusion is answered while its entry is applied.
			err = s.proposeRemoval(r)
		}
		if err != nil {
			s.call.SendError(err)
		}
	}}
	return excluding.submitExcludeVoter(&protocol.ExcludeVoter{Name: r.Name, AttemptID: s.request.Nonce})
}

func (s submission) submitExcludeVoter(e *protocol.ExcludeVoter) *protocol.Error {
	if e.IsAborted {
		if exclusion := s.leadership.findExclusion(e.Name); exclusion != nil {
			exclusion.attemptIDs, s.hasNewWork = slices.DeleteFunc(exclusion.attemptIDs, func(id uint64) bool { return id == e.AttemptID }), true
		}
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	if e.RemovalNonce != 0 {
		if s.isSettled(&protocol.Request{Nonce: e.RemovalNonce, Ticket: s.request.Ticket, Operation: &protocol.Remove{Name: e.Name}}) {
			return protocol.Errorf(protocol.PreconditionFailed, protocol.CallIDParameter, "the removal of %q was executed, or precedes a change of that member", e.Name)
		}
	}
	home, index := roster.FindMember(e.Name, s.Rosters())
	if home == nil || !s.isRosterVoter(e.Name) {
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	err := cmp.Or(s.checkWorkingQuorum(s.now, e.Name), s.checkVoterRemoval(s.now, e.Name),
		s.state.CheckQuorumsWithout(roster.Voter{Site: home.Site, Index: index}, e.Name))
	if err != nil && s.now.Sub(s.leadership.startedAt) < health.MaxSilenceTimeout {
		// The successor of an excluded leader may not have heard every voter yet. The router repeats the call.
		return s.newNotLeaderError()
	} else if err != nil {
		return err
	}
	exclusion := s.leadership.findExclusion(e.Name)
	if exclusion == nil {
		exclusion = &voterExclusion{name: e.Name, startedAt: s.now}
		s.leadership.exclusions = append(s.leadership.exclusions, exclusion)
		s.updateDesiredVoters()
		if e.Name == s.config.Self {
			s.group.AvoidLeadership(s.now)
		}
	}
	exclusion.attemptIDs = append(exclusion.attemptIDs, e.AttemptID)
	exclusion.calls, s.hasNewWork = append(exclusion.calls, s.call), true
	return nil
}

// updateDesiredVoters passes desiredVoters to the group. During an exclusion, the other voters of the group stay as they are.
func (r *Replica) updateDesiredVoters() {
	voters := r.desiredVoters
	isExcluding := r.leadership != nil && len(r.leadership.exclusions) > 0
	if isExcluding {
		voters = slices.DeleteFunc(r.group.Voters(), func(voter consensus.Voter) bool {
			return r.leadership.findExclusion(voter.Name) != nil || !r.isRosterVoter(voter.Name)
		})
	}
	if err := r.group.SetDesiredVoters(voters); err != nil {
		r.config.Logger.Error("cannot change the voters", "error", err)
	} else if !isExcluding && len(r.state.LeavingVoters) > 0 {
		r.group.SetLeavingVoters(slices.DeleteFunc(core.ListDesiredVoters(r.state.Own.GetRoster(), r.state.ListRosters()), func(voter consensus.Voter) bool {
			return !slices.Contains(r.state.LeavingVoters, voter.Name)
		}))
	}
}

// advanceExclusions needs no deadline, because heartbeats wake the leader.
func (r *Replica) advanceExclusions(now monotonic.Time) {
	lead := r.leadership
	for _, exclusion := range slices.Clone(lead.exclusions) {
		age := now.Sub(exclusion.startedAt)
		if age >= exclusionCopyTimeout {
			r.group.HastenRemoval()
		}
		if len(exclusion.calls) > 0 && (age >= exclusionTimeout || !slices.Contains(r.QuorumVoters(), exclusion.name)) {
			r.answerExclusion(now, exclusion)
		}
		if len(exclusion.calls) == 0 && (age >= exclusionLifetime || len(exclusion.attemptIDs) == 0 || !r.isRosterVoter(exclusion.name)) {
			lead.exclusions = slices.DeleteFunc(lead.exclusions, func(other *voterExclusion) bool { return other == exclusion })
			r.updateDesiredVoters()
		}
	}
}

// answerExclusion waits for one more entry, with which the remaining voters store that the change is committed.
func (r *Replica) answerExclusion(now monotonic.Time, exclusion *voterExclusion) {
	calls := exclusion.calls
	err := r.proposeCommand(now, &fsm.Command{}, func(_ monotonic.Time, outcome fsm.Result) {
		for _, waiting := range calls {
			waiting.SendResponse(&protocol.Response{Err: outcome.Err})
		}
	})
	if err == nil {
		exclusion.calls = nil
	}
}

// endExclusions follows the end of a period of leadership.
func (r *Replica) endExclusions(ended *leadership, err *protocol.Error) {
	if len(ended.exclusions) > 0 {
		r.updateDesiredVoters()
	}
	for _, exclusion := range ended.exclusions {
		for _, waiting := range exclusion.calls {
			waiting.SendError(err)
		}
	}
}
