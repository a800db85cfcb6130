package consensus

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// StoreCommitIndex makes a restart apply what is now committed, without waiting for a leader.
func (g *Group) StoreCommitIndex() { g.storage.writeState() }

// DelayColdStart keeps this node from coordinating a cold start before earliest. It does not delay a forced recovery.
func (g *Group) DelayColdStart(earliest monotonic.Time) { g.coldStart.delayedUntil = earliest }

// WouldYieldTo reports whether a log of a separate history that ends in term would replace this one, by its generation or by its roster.
func (g *Group) WouldYieldTo(term uint64) bool {
	isListed := func(voters []Voter) bool { return voters == nil || containsVoter(voters, g.replica.self) }
	isExcluded := !isListed(g.reconfigurer.desiredVoters) || g.replica.reported.name == "" && !isListed(g.coldStart.rosterVoters)
	return g.IsSupersededBy(term) || getGeneration(term) == getGeneration(g.storage.getLast().term) && isExcluded
}

// SupersedeTerm starts a forced recovery with all voters, which loses no entry, into a generation after that of term.
// It returns false on a follower, while a voter is unreachable, and during another forced recovery.
func (g *Group) SupersedeTerm(now monotonic.Time, term uint64) bool {
	voters := g.Voters()
	if g.forced.isActive(now) || !containsVoter(voters, g.replica.self) || !g.IsLeader() && g.campaigner.hasLiveLeader(now) ||
		slices.ContainsFunc(voters, func(voter Voter) bool { return !g.IsReachable(now, voter.Name) }) {
		return false
	}
	// A later generation ends the run of each other voter too.
	generation := max(getGeneration(term), getGeneration(g.storage.getLast().term)+1)
	g.storage.raiseTerm(min(generation, maxGeneration) << generationShift)
	g.renewIdentity(now)
	g.forced.startRecovery(now, voters, func(_ monotonic.Time, err error) {
		if err != nil {
			g.logger.Error("cannot supersede the history of a separate forced recovery", "error", err)
		}
	})
	return true
}

// EndRun is like a restart of this node: it counts again only after an admission or a cold start.
func (g *Group) EndRun(now monotonic.Time) { g.renewIdentity(now) }
