package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// removal is a voter whose links are refused for good, although the log still counts it. It can join no cold start.
type removal struct {
	name string
	// index is that of the proposal that removed it, or 0 if the log that ended at searchedThrough lacks it.
	index           uint64
	searchedThrough position
}

// SetRemovedVoter names such a voter, or "". isRemoval recognizes the proposal that removed it.
func (g *Group) SetRemovedVoter(name string, isRemoval func(proposal []byte) bool) {
	removed, last := &g.coldStart.removed, g.storage.getLast()
	if removed.name == name && removed.searchedThrough == last {
		return
	}
	*removed = removal{name: name, searchedThrough: last}
	if name == "" || last.index <= g.storage.snapshot.index {
		return
	}
	entries, err := g.storage.Entries(g.storage.snapshot.index+1, last.index+1, maxSnapshotBytes)
	mustSucceed(err)
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() == pb.EntryNormal && isRemoval(entry.GetData()) {
			removed.index = entry.GetIndex()
			return
		}
	}
}

// findRemovedVoter returns a removed voter that a cold start does not need, or "". The others share a voter with each
// of its majorities. Each of their logs must have the removal, which shows that no disk is older than that.
func (r *resumer) findRemovedVoter(participants []participant) string {
	removed := r.coldStart.removed
	if removed.index == 0 || removed.name == r.replica.self || len(r.replica.appliedMembers.listVoters()) < 2 ||
		slices.ContainsFunc(participants, func(other participant) bool {
			return other.last.index < removed.index || !r.storage.hasEntry(other.last)
		}) {
		return ""
	}
	return removed.name
}
