package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// Entries refer to data outside the log, which each node copies by itself. A run votes without that data, so that
// failover never waits for a transfer. Each run reports its Holdings to the leader, which counts it as redundancy,
// and removes the voters that it replaces, only once it is complete.

// completionTickCount is the number of heartbeats for which a complete run may lack the data of a new entry.
const completionTickCount = 20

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
}

// holdingsTracker reports a follower's Holdings, and tells a leader which runs are complete.
type holdingsTracker struct {
	storage *storage
	replica *replica
	peers   *peerTable
	// readHoldings and sendReport are Config.GetHoldings and Config.SendHoldings.
	readHoldings func() Holdings
	sendReport   func(name string, data []byte)

	reportTimer monotonic.PeriodicTimer
	// scratch holds the last report that was sent.
	scratch []byte
	// recentIndexes holds the leader's applied index at the latest ticks, oldest first.
	recentIndexes [completionTickCount]uint64
	// barrierIndex is at least the index of each proposal that was accepted under an earlier membership.
	barrierIndex uint64
}

func (h *holdingsTracker) beginTerm(lastIndex uint64) {
	h.barrierIndex = lastIndex
	for i := range h.recentIndexes {
		h.recentIndexes[i] = lastIndex
	}
}

func (h *holdingsTracker) getOwnHoldings() Holdings {
	if h.readHoldings == nil {
		return Holdings{CompleteIndex: h.replica.applied.index}
	}
	holdings := h.readHoldings()
	holdings.CompleteIndex = min(holdings.CompleteIndex, h.replica.applied.index)
	return holdings
}

// reportHoldings needs no timer of its own, because each heartbeat advances a follower.
func (h *holdingsTracker) reportHoldings(now monotonic.Time, leader string) {
	if h.sendReport == nil || leader == "" || leader == h.replica.self ||
		!isRecent(now, h.peers.getPeer(leader).heardAt, statusLifetime) || !h.reportTimer.IsDue(now, health.HeartbeatInterval*9/10) {
		return
	}
	holdings := h.getOwnHoldings()
	h.scratch = codec.AppendUint(h.scratch[:0], h.replica.identity.id)
	h.scratch = codec.AppendUint(codec.AppendUint(h.scratch, holdings.CompleteIndex), holdings.MissingBytes)
	h.sendReport(leader, h.scratch)
}

func (h *holdingsTracker) handleReport(now monotonic.Time, from string, data []byte) error {
	reader := codec.NewReader(data)
	id, holdings := reader.Uint(), Holdings{CompleteIndex: reader.Uint(), MissingBytes: reader.Uint()}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("holdings from %s: %w", from, err)
	}
	if sender := h.peers.getPeer(from); sender.id == id && h.replica.role == raft.StateLeader {
		view := h.getHoldingsView(sender)
		view.Holdings, view.reportedAt = holdings, now
	}
	return nil
}

// getHoldingsView returns the view of the run that was heard last.
func (h *holdingsTracker) getHoldingsView(other *peer) *holdingsView {
	if other.holdings.id != other.id || other.holdings.term != h.storage.term {
		other.holdings = holdingsView{id: other.id, term: h.storage.term, joinIndex: h.replica.applied.index}
	}
	return &other.holdings
}

func (h *holdingsTracker) tickCompletion(now monotonic.Time) {
	indexes := h.recentIndexes[:]
	indexes[copy(indexes, indexes[1:])] = h.replica.applied.index
	for _, other := range h.peers.entries {
		if other.hasResponded(now, other.id, 2*health.HeartbeatInterval) {
			h.getHoldingsView(other) // This sets the joinIndex of a new run.
		}
	}
}

// getHoldings returns what the leader knows of a node, and whether that covers minIndex and every entry that is not new.
func (h *holdingsTracker) getHoldings(now monotonic.Time, name string, minIndex uint64) (holdings Holdings, isComplete bool) {
	minIndex = max(minIndex, h.recentIndexes[0])
	if name == h.replica.self {
		holdings = h.getOwnHoldings()
		return holdings, holdings.CompleteIndex >= minIndex
	}
	view := h.getHoldingsView(h.peers.getPeer(name))
	holdings = view.Holdings
	if h.readHoldings == nil {
		holdings.CompleteIndex = h.replica.getMatchIndex(view.id)
	} else if !isRecent(now, view.reportedAt, reportLifetime) {
		return holdings, false
	}
	return holdings, holdings.CompleteIndex >= max(minIndex, view.joinIndex)
}
