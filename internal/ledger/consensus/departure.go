package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// Of three voters, any two admitted runs hold every committed entry. A run that stops in an orderly way therefore
// sends its last position. An admitted run whose log is no worse then has every committed entry, and nothing more
// can be committed without it. It may coordinate a cold start with the next run of that node, whatever its disk.
// Only one peer gets the position: a second one could not know that the first has used it and committed more.

// departure is the final state of a run.
type departure struct {
	name              string
	id, lineage, term uint64
	last              position
}

// EncodeDeparture returns the argument of HandleDeparture on recipient, which is the voter that was heard last, or "".
// No other node may get data, and only Close may follow the call.
func (g *Group) EncodeDeparture() (recipient string, data []byte) {
	var heardAt monotonic.Time
	for _, other := range g.peers.entries {
		if other.heardAt > heardAt && containsVoter(g.Voters(), other.name) {
			recipient, heardAt = other.name, other.heardAt
		}
	}
	run := &g.replica.identity
	return recipient, appendPosition(codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, run.id), run.lineage), g.storage.term), g.storage.getLast())
}

// HandleDeparture processes the result of EncodeDeparture on the node from.
func (g *Group) HandleDeparture(from string, data []byte) error {
	reader := codec.NewReader(data)
	departed := departure{name: from, id: reader.Uint(), lineage: reader.Uint(), term: reader.Uint(), last: readPosition(&reader)}
	if err := reader.Finish(); err != nil {
		return err
	}
	if departed.id != 0 && g.replica.appliedMembers.findByName(from).voterID == departed.id && departed.lineage == g.replica.identity.lineage {
		g.resumer.departed, g.resumer.successorID = departed, 0
	}
	return nil
}

// hasCompleteLog reports whether the departure proves that this log has every committed entry.
func (r *resumer) hasCompleteLog() bool {
	members, run := r.replica.appliedMembers, &r.replica.identity
	if r.departed.id == 0 || len(members.listVoters()) != 3 || members.findByName(r.departed.name).voterID != r.departed.id {
		return false
	}
	hasPendingChange := slices.ContainsFunc(r.storage.changeEntries, func(entry *pb.Entry) bool {
		change, err := decodeMembershipChange(entry)
		mustSucceed(err)
		return entry.GetIndex() > r.replica.applied.index && !slices.Equal(change.members.buildConfState().Voters, members.buildConfState().Voters)
	})
	isAdmitted := members.findByName(r.replica.self).voterID == run.id
	return (isAdmitted || r.successorID == run.id) && !hasPendingChange && r.storage.getLast().compare(r.departed.last) >= 0
}

// findExcusedVoter returns the name of a silent voter that a cold start does not need, or "".
func (r *resumer) findExcusedVoter(now monotonic.Time) string {
	if !r.hasCompleteLog() {
		return ""
	}
	for _, voter := range r.replica.appliedMembers.listVoters() {
		if voter.Name != r.departed.name && !r.peers.isReachable(now, voter.Name) {
			return voter.Name
		}
	}
	return ""
}
