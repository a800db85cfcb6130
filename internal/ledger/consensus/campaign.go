package consensus

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// campaigner passes events to its election, and that one's decisions to the library.
type campaigner struct {
	random  *rand.Rand
	storage *storage
	replica *replica
	peers   *peerTable

	election *election
}

func (c *campaigner) handleUnreachable(now monotonic.Time, name string) {
	if c.replica.role == raft.StateLeader {
		c.replica.node.ReportUnreachable(c.replica.getMembers().findByName(name).voterID)
	} else if c.election.leaderTerm == c.storage.term {
		c.election.handleUnreachable(now, name)
	}
}

func (c *campaigner) hasLiveLeader(now monotonic.Time) bool {
	return c.replica.role == raft.StateLeader || c.election.hasLiveLeader(now)
}

// resetElectionTimer draws a new stagger and starts the election timeout.
func (c *campaigner) resetElectionTimer(now monotonic.Time) {
	stagger, self := time.Duration(c.random.Int64N(int64(health.ElectionStagger/8))), c.replica.getMembers().findByName(c.replica.self)
	for _, other := range c.replica.getMembers() {
		// The former leader campaigns last.
		precedes := compareVoters(other.Voter, self.Voter) < 0 || self.Name == c.election.leaderName
		if other.voterID != 0 && other.Name != c.election.leaderName && precedes {
			stagger += health.ElectionStagger
			if self.IsRemote && !other.IsRemote {
				stagger += health.ElectionStagger
			}
		}
	}
	c.election.restartTimer(now, stagger)
}

// observeLeader notes a message from a leader, and reports whether the library should handle it.
func (c *campaigner) observeLeader(now monotonic.Time, sender *peer, term uint64, sentAt monotonic.Time) bool {
	if term < c.storage.term {
		return true
	}
	if term != c.election.leaderTerm {
		c.election.followLeader(now, sender.name, term, sentAt)
		c.resetElectionTimer(now)
	}
	// An old message would make the library abandon this voter's campaign, or make its log better than that of the candidate that it supports.
	isElecting := c.replica.role == raft.StatePreCandidate && c.election.isCampaigning(now) || c.election.isYielding(now)
	return c.election.observeLeader(now, sentAt) || !isElecting
}

// admitElectionMessage notes a pre-vote, its response or a vote request, and reports whether the library should handle it.
func (c *campaigner) admitElectionMessage(now monotonic.Time, sender *peer, message *pb.Message) bool {
	isPreVote := message.GetType() == pb.MsgPreVote
	order := position{term: message.GetLogTerm(), index: message.GetIndex()}.compare(c.storage.getLast())
	switch {
	case message.GetType() == pb.MsgPreVoteResp:
		return message.GetReject() || !c.election.isYielding(now)
	case isPreVote && (c.hasLiveLeader(now) || c.election.awaitsLeader(now)):
		return false
	case message.GetTerm() <= c.storage.term:
	case order < 0 && c.election.leaderName != c.replica.self:
		c.election.observeWorseLog(now)
	case order >= 0 && isPreVote:
		members := c.replica.getMembers()
		isPreferred := compareVoters(members.findByName(c.replica.self).Voter, members.findByName(sender.name).Voter) < 0
		return c.election.admitPreVote(now, order == 0 && isPreferred)
	}
	return true
}

func (c *campaigner) advanceElection(now monotonic.Time) {
	switch {
	case !c.election.checkDeadline(now):
	case c.replica.isVoter() && c.replica.isStorageUsable(now):
		c.startCampaign(now)
	default:
		c.resetElectionTimer(now)
		mustSucceed(c.replica.node.ForgetLeader())
	}
}

func (c *campaigner) startCampaign(now monotonic.Time) {
	c.election.recordPreVote(now, c.replica.role == raft.StatePreCandidate)
	mustSucceed(c.replica.node.Campaign())
}

// restartAsFollower is, for the other nodes, like a restart with an intact disk: only unsent messages are lost.
func (c *campaigner) restartAsFollower(now monotonic.Time) {
	c.replica.replaceNode()
	c.peers.resetCatchUpWindows()
	c.resetElectionTimer(now)
}
