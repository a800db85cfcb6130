package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// Entries refer to data outside the log, which each node copies by itself. A run votes without that data, so that
// failover never waits for a transfer. Each run reports its Holdings to the leader, which counts it as redundancy,
// and removes the voters that it replaces, only once it is complete.
const (
	// completionTickCount is the number of heartbeats for which a complete run may lack the data of a new entry.
	completionTickCount = 20
	// reportTimeoutTickCount is the number of answered heartbeats after which a run without a report
	// is taken for a release that sends none. Its log alone then decides.
	reportTimeoutTickCount = 30
	// reportLifetime bounds the time for which a run that has ended still counts as complete.
	reportLifetime = 4 * health.HeartbeatInterval
)

// Holdings says how much of the data outside the log a node has.
type Holdings struct {
	// CompleteIndex is an index such that the data of all entries through it is durable.
	CompleteIndex uint64
	// MissingBytes is the size of the data that the node knows that it lacks.
	MissingBytes uint64
}

// holdingsView is the leader's knowledge of the Holdings of one run, in one term.
type holdingsView struct {
	Holdings
	id, term uint64
	// joinIndex is the leader's applied index when it first saw the run. An earlier run may have confirmed data through it.
	joinIndex uint64
	// reportedAt is when the latest report arrived, or 0.
	reportedAt monotonic.Time
	// answeredTickCount counts the heartbeats that the run has answered.
	answeredTickCount int
}

// completionState lasts for one term as the leader.
type completionState struct {
	// recentIndexes holds the applied index at the latest ticks, oldest first.
	recentIndexes [completionTickCount]uint64
	// barrierIndex is at least the index of each proposal that was accepted under an earlier membership.
	barrierIndex uint64
}

func newCompletionState(lastIndex uint64) completionState {
	state := completionState{barrierIndex: lastIndex}
	for i := range state.recentIndexes {
		state.recentIndexes[i] = lastIndex
	}
	return state
}

func (g *Group) getOwnHoldings() Holdings {
	if g.config.GetHoldings == nil {
		return Holdings{CompleteIndex: g.applied.index}
	}
	holdings := g.config.GetHoldings()
	holdings.CompleteIndex = min(holdings.CompleteIndex, g.applied.index)
	return holdings
}

// reportHoldings needs no timer of its own, because each heartbeat advances a follower.
func (g *Group) reportHoldings(now monotonic.Time) {
	leader := g.election.leaderName
	if g.config.SendHoldings == nil || leader == "" || leader == g.config.Self ||
		!isRecent(now, g.getPeer(leader).heardAt, statusLifetime) || !g.holdingsTimer.IsDue(now, health.HeartbeatInterval*9/10) {
		return
	}
	holdings := g.getOwnHoldings()
	g.scratch = codec.AppendUint(codec.AppendUint(codec.AppendUint(g.scratch[:0], g.identity.id), holdings.CompleteIndex), holdings.MissingBytes)
	g.config.SendHoldings(leader, g.scratch)
}

// HandleHoldings processes a message from another node's SendHoldings.
func (g *Group) HandleHoldings(now monotonic.Time, from string, data []byte) error {
	reader := codec.NewReader(data)
	id, holdings := reader.Uint(), Holdings{CompleteIndex: reader.Uint(), MissingBytes: reader.Uint()}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("holdings from %s: %w", from, err)
	}
	if sender := g.getPeer(from); sender.id == id && g.role == raft.StateLeader {
		view := g.getHoldingsView(sender)
		view.Holdings, view.reportedAt = holdings, now
	}
	return nil
}

// getHoldingsView returns the view of the run that was heard last.
func (g *Group) getHoldingsView(other *peer) *holdingsView {
	if other.holdings.id != other.id || other.holdings.term != g.storage.term {
		other.holdings = holdingsView{id: other.id, term: g.storage.term, joinIndex: g.applied.index}
	}
	return &other.holdings
}

func (g *Group) tickCompletion(now monotonic.Time) {
	indexes := g.leader.completion.recentIndexes[:]
	indexes[copy(indexes, indexes[1:])] = g.applied.index
	for _, other := range g.peers {
		if other.hasResponded(now, other.id, 2*health.HeartbeatInterval) {
			g.getHoldingsView(other).answeredTickCount++
		}
	}
}

// getHoldings returns what the leader knows of a node, and whether that covers minIndex and every entry that is not new.
func (g *Group) getHoldings(now monotonic.Time, name string, minIndex uint64) (holdings Holdings, isComplete bool) {
	minIndex = max(minIndex, g.leader.completion.recentIndexes[0])
	if name == g.config.Self {
		holdings = g.getOwnHoldings()
		return holdings, holdings.CompleteIndex >= minIndex
	}
	view := g.getHoldingsView(g.getPeer(name))
	holdings = view.Holdings
	if g.config.GetHoldings == nil || view.reportedAt == 0 && view.answeredTickCount >= reportTimeoutTickCount {
		holdings.CompleteIndex = g.getMatchIndex(view.id)
	} else if !isRecent(now, view.reportedAt, reportLifetime) {
		return holdings, false
	}
	return holdings, holdings.CompleteIndex >= max(minIndex, view.joinIndex)
}

// areDesiredVotersComplete reports whether a majority of the desired voters, and each
// one that is reachable, has all the data that was accepted under an earlier membership.
func (g *Group) areDesiredVotersComplete(now monotonic.Time) bool {
	completeCount := 0
	for _, voter := range g.desiredVoters {
		if !g.IsReachable(now, voter.Name) {
			continue
		}
		if _, isComplete := g.getHoldings(now, voter.Name, g.leader.completion.barrierIndex); !isComplete {
			return false
		}
		completeCount++
	}
	return completeCount >= computeMajority(len(g.desiredVoters))
}

// IsVoterChangeComplete reports whether this node leads exactly the desired voters, and no former voter has data that they need.
func (g *Group) IsVoterChangeComplete(now monotonic.Time) bool {
	return g.IsLeader() && !g.leader.isChangePending && g.areDesiredVotersComplete(now) && slices.Equal(g.Voters(), g.desiredVoters)
}
