package consensus

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// DelayFirstBoot keeps this node from coordinating a cold start before earliest, if it is the sole voter or most logs are empty.
func (g *Group) DelayFirstBoot(earliest monotonic.Time) { g.coldStart.firstBootAt = earliest }

// GetFirstBootWait returns how long DelayFirstBoot has delayed the last cold start, or 0 unless this node coordinated it.
func (g *Group) GetFirstBootWait() time.Duration { return g.coldStart.firstBootWait }

// SetRosterVoters sets the latest voters that are known from outside the log. No cold start begins while one of them
// has a leader or has committed more. They replace Config.Voters until this node has a log or is receiving one.
func (g *Group) SetRosterVoters(now monotonic.Time, voters []Voter) error {
	if err := validateVoters(voters); err != nil {
		return err
	}
	g.coldStart.rosterVoters = voters
	members := newMembership(voters)
	if g.storage.getLast().index > 0 || g.snapshots.activity != snapshotIdle || g.campaigner.hasLiveLeader(now) || slices.Equal(members, g.replica.appliedMembers) {
		return nil
	}
	g.snapshots.genesisVoters, g.replica.appliedMembers = voters, members
	g.renewIdentity(now)
	return nil
}

// SetRosterNewer states whether the voters of SetRosterVoters are from a later roster than the applied one.
func (g *Group) SetRosterNewer(isNewer bool) { g.coldStart.isRosterNewer = isNewer }

// SetCopied states whether the files of a voter are a copy. A cold start then waits as for mostly empty logs, and a sole voter needs a forced recovery.
func (g *Group) SetCopied(isCopy bool) { g.coldStart.isCopy = isCopy }

// RequireRosterVoters keeps a node that the roster lacks out of each cold start that a voter of the roster could contradict.
// Former voters and one voter with an old disk would otherwise resume an outdated history.
func (g *Group) RequireRosterVoters() { g.coldStart.needsRosterVoters = true }

// isPermittedByRoster applies RequireRosterVoters to a cold start from a log that ends at last.
func (r *resumer) isPermittedByRoster(now monotonic.Time, last position) bool {
	voters := r.coldStart.rosterVoters
	if !r.coldStart.needsRosterVoters || r.forced.isActive(now) || containsVoter(voters, r.replica.self) {
		return true
	}
	witnesses := r.statuses.listParticipants(now, voters)
	return len(voters) > 0 && len(witnesses) == len(voters) &&
		!slices.ContainsFunc(witnesses, func(witness participant) bool { return witness.last.compare(last) > 0 })
}
