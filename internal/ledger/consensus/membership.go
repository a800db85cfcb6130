package consensus

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kernwick/kernwick/internal/model/codec"
)

const (
	maxNameBytes = 255
	// maxMembers leaves room for the learners and the extra voter of a replacement.
	maxMembers = 2*MaxVoters + 2
	// maxPlaceholderID bounds the Raft IDs that stand for a voter whose run is unknown. No run has such an ID.
	maxPlaceholderID = 1 << 8
)

// member is a node and the Raft IDs of its runs that the group knows.
type member struct {
	Voter
	// voterID is the run that votes, or 0 if the node is not a voter.
	voterID uint64
	// learnerID is the run that is catching up to take over voterID, or 0.
	learnerID uint64
}

// membership is immutable, and sorted by compareVoters.
type membership []member

// compareVoters is the order of preference for leadership: local voters first, then by name.
func compareVoters(a, b Voter) int {
	if a.IsRemote == b.IsRemote {
		return cmp.Compare(a.Name, b.Name)
	}
	if a.IsRemote {
		return 1
	}
	return -1
}

func validateVoters(voters []Voter) error {
	if len(voters) == 0 || len(voters) > MaxVoters {
		return fmt.Errorf("voter count %d is outside the range 1 to %d", len(voters), MaxVoters)
	}
	for i, voter := range voters {
		if voter.Name == "" || len(voter.Name) > maxNameBytes {
			return fmt.Errorf("voter name %q is not 1 to %d bytes long", voter.Name, maxNameBytes)
		}
		if containsVoter(voters[:i], voter.Name) {
			return fmt.Errorf("voter %q is listed twice", voter.Name)
		}
	}
	return nil
}

func containsVoter(voters []Voter, name string) bool {
	return slices.ContainsFunc(voters, func(voter Voter) bool { return voter.Name == name })
}

// newMembership returns a membership in which every voter has a placeholder ID.
func newMembership(voters []Voter) membership {
	members := make(membership, len(voters))
	for i, voter := range slices.SortedFunc(slices.Values(voters), compareVoters) {
		members[i] = member{Voter: voter, voterID: uint64(i + 1)}
	}
	return members
}

// findByName returns the zero member if there is none.
func (m membership) findByName(name string) member {
	for _, candidate := range m {
		if candidate.Name == name {
			return candidate
		}
	}
	return member{}
}

// withMember returns a copy in which updated replaces the member of its name. A member without IDs is removed.
func (m membership) withMember(updated member) membership {
	result := slices.DeleteFunc(slices.Clone(m), func(old member) bool { return old.Name == updated.Name })
	if updated.voterID != 0 || updated.learnerID != 0 {
		result = append(result, updated)
	}
	slices.SortFunc(result, func(a, b member) int { return compareVoters(a.Voter, b.Voter) })
	return result
}

func (m membership) listVoters() []Voter {
	voters := make([]Voter, 0, len(m))
	for _, candidate := range m {
		if candidate.voterID != 0 {
			voters = append(voters, candidate.Voter)
		}
	}
	return voters
}

func (m membership) buildConfState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	for _, candidate := range m {
		if candidate.voterID != 0 {
			state.Voters = append(state.Voters, candidate.voterID)
		}
		if candidate.learnerID != 0 {
			state.Learners = append(state.Learners, candidate.learnerID)
		}
	}
	return state
}

func computeMajority(voterCount int) int { return voterCount/2 + 1 }

func appendMembership(buffer []byte, members membership) []byte {
	buffer = codec.AppendUint(buffer, len(members))
	for _, entry := range members {
		buffer = codec.AppendBytes(buffer, entry.Name)
		buffer = codec.AppendBool(buffer, entry.IsRemote)
		buffer = codec.AppendUint(buffer, entry.voterID)
		buffer = codec.AppendUint(buffer, entry.learnerID)
	}
	return buffer
}

func readMembership(reader *codec.Reader) membership {
	members := make(membership, reader.Bounded(maxMembers))
	for i := range members {
		voter := Voter{Name: reader.Text(maxNameBytes), IsRemote: reader.Bool()}
		members[i] = member{Voter: voter, voterID: reader.Uint(), learnerID: reader.Uint()}
	}
	if len(members.listVoters()) == 0 {
		reader.Fail("membership without a voter")
	}
	return members
}

// changeKind says why a membership was replaced.
type changeKind uint8

const (
	changeOrdinary changeKind = iota
	changeColdStart
	changeFounding
)

// membershipChange is the content of a configuration entry. It holds the whole new membership.
type membershipChange struct {
	kind changeKind
	// nonce is Resumption.Nonce, or 0 in an ordinary change.
	nonce   uint64
	members membership
	// founding is Founding.Data.
	founding []byte
}

// buildEntry returns a configuration entry, so that the library admits one change at a time.
// The library sees only a placeholder change; applyMembership tells it the real ones.
func (c membershipChange) buildEntry() *pb.Entry {
	data, err := proto.Marshal(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum()}},
		Context: append(appendMembership(codec.AppendUint([]byte{byte(c.kind)}, c.nonce), c.members), c.founding...),
	})
	mustSucceed(err)
	return &pb.Entry{Type: pb.EntryConfChangeV2.Enum(), Data: data}
}

func decodeMembershipChange(entry *pb.Entry) (membershipChange, error) {
	var wrapper pb.ConfChangeV2
	if err := proto.Unmarshal(entry.GetData(), &wrapper); err != nil {
		return membershipChange{}, fmt.Errorf("decode configuration entry %d: %w", entry.GetIndex(), err)
	}
	reader := codec.NewReader(wrapper.GetContext())
	change := membershipChange{
		kind: changeKind(reader.Bounded(uint64(changeFounding))), nonce: reader.Uint(), members: readMembership(&reader),
		founding: reader.Rest(),
	}
	return change, reader.Finish()
}

// mustSucceed panics on an error that only a violated invariant can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus invariant violated: %v", err))
	}
}
