package ledger

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A change of voters takes two commands. The first adds the new voters to the roster and marks the old ones as leaving.
// The second drops those, once the consensus group consists of the others and these have every payload. In between,
// the roster makes a leaving voter keep and serve its replica, also after a restart, and keeps the new voters from
// taking their empty disks for a first boot.

// Voters returns the names of the nodes that take part in the ledger, including those that are joining or leaving.
func (r *Replica) Voters() []string {
	var names []string
	for _, name := range slices.Concat(r.QuorumVoters(), listVoterNames(r.desiredVoters), r.state.LeavingVoters) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// QuorumVoters returns the names of the voters of which a majority commits an entry.
func (r *Replica) QuorumVoters() []string { return listVoterNames(r.group.Voters()) }

// AppliedIndex returns the index of the last applied log entry.
func (r *Replica) AppliedIndex() uint64 { return r.group.AppliedIndex() }

// GetProgress returns the state of this replica's own log.
func (r *Replica) GetProgress(now monotonic.Time) consensus.Progress { return r.group.GetProgress(now) }

func listVoterNames(voters []consensus.Voter) []string {
	names := make([]string, len(voters))
	for i, voter := range voters {
		names[i] = voter.Name
	}
	return names
}

func (r *Replica) getHoldings() consensus.Holdings {
	holdings := consensus.Holdings{CompleteIndex: math.MaxUint64}
	if r.config.GetPayloadHoldings != nil {
		holdings = r.config.GetPayloadHoldings()
	}
	if r.countMissingAuditEvents() > 0 {
		holdings.CompleteIndex = 0
	}
	return holdings
}

func (r *Replica) sendHoldings(name string, data []byte) {
	r.scratch = append(append(r.scratch[:0], protocol.HoldingsMessage), data...)
	r.config.Host.SendToVoter(name, false, r.scratch)
}

// planVoterChange returns the first command of a change to names.
func (r *Replica) planVoterChange(names []string) (*protocol.SetVoters, *protocol.Error) {
	current := listVoterNames(core.ListDesiredVoters(r.Roster(), r.Rosters()))
	leaving := slices.DeleteFunc(current, func(name string) bool { return slices.Contains(names, name) })
	if len(names) <= roster.MaxVoterCount && len(names)+len(leaving) > roster.MaxVoterCount {
		return nil, protocol.Errorf(protocol.Invalid, "voters", "voters has %d names and replaces %d others, which exceeds the limit of %d together; replace fewer at a time",
			len(names), len(leaving), roster.MaxVoterCount)
	}
	return &protocol.SetVoters{Names: slices.Concat(names, leaving), Leaving: leaving}, nil
}

// proposeVoterChange is proposeCommand for a command with SetVoters.
func (r *Replica) proposeVoterChange(now monotonic.Time, change *fsm.Command, finish func(monotonic.Time, fsm.Result)) *protocol.Error {
	lead := r.leadership
	err := r.proposeCommand(now, change, func(now monotonic.Time, outcome fsm.Result) {
		lead.voterChangesInFlight--
		finish(now, outcome)
	})
	if err == nil {
		lead.voterChangesInFlight++
	}
	return err
}

// finishVoterChange proposes the second command. Behind the first command of a later change, it would undo that one.
func (r *Replica) finishVoterChange(now monotonic.Time) {
	lead := r.leadership
	if len(r.state.LeavingVoters) == 0 || lead.voterChangesInFlight > 0 || len(lead.exclusions) > 0 ||
		lead.finishedRosterVersion == r.Roster().Version || !r.group.IsVoterChangeComplete(now) {
		return
	}
	names := listVoterNames(r.desiredVoters)
	err := r.proposeVoterChange(now, &fsm.Command{Request: &protocol.Request{Operation: &protocol.SetVoters{Names: names}}}, func(_ monotonic.Time, outcome fsm.Result) {
		if outcome.Err != nil && outcome.Err.Code != protocol.NotLeader {
			r.config.Logger.Error("cannot finish the change of voters", "voters", names, "error", outcome.Err)
		}
	})
	if err == nil {
		lead.finishedRosterVersion = r.Roster().Version
	}
}

func (r *Replica) listVoterHealth(now monotonic.Time) (voters []protocol.VoterHealth) {
	for _, voter := range r.group.GetHealth(now) {
		voters = append(voters, protocol.VoterHealth{
			Name: voter.Name, Reachable: voter.IsReachable, Recovering: voter.IsRecovering || voter.IsLearner || voter.IsIncomplete,
			StorageFailed: voter.IsStorageFailed || r.hasPayloadStoreFailed(now, voter.Name), Lag: voter.LagEntries, MissingBytes: voter.MissingBytes,
			Leaving: slices.Contains(r.state.LeavingVoters, voter.Name),
		})
	}
	for _, name := range r.state.LeavingVoters {
		if !slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool { return voter.Name == name }) {
			voters = append(voters, protocol.VoterHealth{Name: name, Reachable: r.group.IsReachable(now, name), Leaving: true})
		}
	}
	return voters
}

func (r *Replica) checkVoterRemoval(now monotonic.Time, name string) *protocol.Error {
	return protocol.CheckVoterRemoval(r.config.Site, r.listVoterHealth(now), name)
}
