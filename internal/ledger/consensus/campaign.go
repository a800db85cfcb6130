package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// This file passes the group's events to its election, and that one's decisions to the library.

// SetTimeoutExtension makes a node that lacks CPU time wait longer before it campaigns, resigns or gives up on its quorum.
func (g *Group) SetTimeoutExtension(extension time.Duration) { g.election.timeoutExtension = extension }

// HandleUnreachable reports that the link to name is down or unresponsive.
func (g *Group) HandleUnreachable(now monotonic.Time, name string) {
	if g.role == raft.StateLeader {
		g.node.ReportUnreachable(g.getMembers().findByName(name).voterID)
	} else if g.election.leaderTerm == g.storage.term {
		g.election.handleUnreachable(now, name)
	}
}

func (g *Group) hasLiveLeader(now monotonic.Time) bool {
	return g.role == raft.StateLeader || g.election.hasLiveLeader(now)
}

// resetElectionTimer draws a new stagger and starts the election timeout.
func (g *Group) resetElectionTimer(now monotonic.Time) {
	stagger, self := g.drawDuration(health.ElectionStagger/2), g.getMembers().findByName(g.config.Self)
	for _, other := range g.getMembers() {
		// The former leader campaigns last.
		precedes := compareVoters(other.Voter, self.Voter) < 0 || self.Name == g.election.leaderName
		if other.voterID != 0 && other.Name != g.election.leaderName && precedes {
			stagger += health.ElectionStagger
			if self.IsRemote && !other.IsRemote {
				stagger += health.ElectionStagger
			}
		}
	}
	g.election.restartTimer(now, stagger)
}

// observeLeader notes a message from a leader, and reports whether the library should handle it.
func (g *Group) observeLeader(now monotonic.Time, sender *peer, term uint64, sentAt monotonic.Time) bool {
	if term < g.storage.term {
		return true
	}
	if term != g.election.leaderTerm {
		g.election.followLeader(now, sender.name, term, sentAt)
		g.resetElectionTimer(now)
	}
	// An old message would make the library abandon this voter's campaign, or make its log better than that of the candidate that it supports.
	isElecting := g.role == raft.StatePreCandidate && g.election.isCampaigning(now) || g.election.isYielding(now)
	return g.election.observeLeader(now, sentAt) || !isElecting
}

// admitElectionMessage notes a pre-vote, its response or a vote request, and reports whether the library should handle it.
func (g *Group) admitElectionMessage(now monotonic.Time, sender *peer, message *pb.Message) bool {
	isPreVote := message.GetType() == pb.MsgPreVote
	order := position{term: message.GetLogTerm(), index: message.GetIndex()}.compare(g.storage.getLast())
	switch {
	case message.GetType() == pb.MsgPreVoteResp:
		return message.GetReject() || !g.election.isYielding(now)
	case isPreVote && g.hasLiveLeader(now):
		return false
	case message.GetTerm() <= g.storage.term:
	case order < 0 && g.election.leaderName != g.config.Self:
		g.election.observeWorseLog(now)
	case order >= 0 && isPreVote:
		members := g.getMembers()
		isPreferred := compareVoters(members.findByName(g.config.Self).Voter, members.findByName(sender.name).Voter) < 0
		return g.election.admitPreVote(now, order == 0 && isPreferred)
	}
	return true
}

func (g *Group) advanceElection(now monotonic.Time) {
	switch {
	case !g.election.checkDeadline(now):
	case g.isVoter() && g.isStorageUsable(now):
		g.startCampaign(now)
	default:
		g.resetElectionTimer(now)
		mustSucceed(g.node.ForgetLeader())
	}
}

func (g *Group) startCampaign(now monotonic.Time) {
	g.election.recordPreVote(now, g.role == raft.StatePreCandidate)
	mustSucceed(g.node.Campaign())
}
