package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	// maxPeers bounds the peer table. The peer that was silent for longest is evicted.
	maxPeers = 64
	// statusLifetime is how long a peer counts as reachable, and its status as current.
	statusLifetime = time.Second
)

// peer is what this node knows about another one.
type peer struct {
	name string
	// id and isPenalized come from the latest message, which arrived at heardAt.
	id          uint64
	isPenalized bool
	heardAt     monotonic.Time
	// restartedAt is when the first status of its current run arrived.
	restartedAt monotonic.Time

	// status and statusHeader come from the latest status, which arrived at statusAt.
	status       statusBody
	statusHeader envelope
	statusAt     monotonic.Time
	statusSentAt monotonic.Time

	// respondedID is the run that answered this leader at respondedAt.
	respondedID    uint64
	respondedAt    monotonic.Time
	isFetchRunning bool
	// lastAppend describes the last append with entries, which was sent at lastAppendAt.
	lastAppend   appendKey
	lastAppendAt monotonic.Time
	catchUp      catchUpWindow
	holdings     holdingsView
}

// hasStatus reports whether status is recent and comes from the run that was heard last.
func (p *peer) hasStatus(now monotonic.Time) bool {
	return isRecent(now, p.statusAt, statusLifetime) && p.statusHeader.fromID == p.id
}

func (p *peer) hasResponded(now monotonic.Time, id uint64, limit time.Duration) bool {
	return p.respondedID == id && isRecent(now, p.respondedAt, limit)
}

func (g *Group) getPeer(name string) *peer {
	for _, candidate := range g.peers {
		if candidate.name == name {
			return candidate
		}
	}
	if len(g.peers) == maxPeers {
		oldest := slices.MinFunc(g.peers, func(a, b *peer) int { return cmp.Compare(a.heardAt, b.heardAt) })
		g.peers = slices.DeleteFunc(g.peers, func(candidate *peer) bool { return candidate == oldest })
	}
	created := &peer{name: name}
	g.peers = append(g.peers, created)
	return created
}

// findPeerByID returns the node of another run, or nil. A run may be newer than the applied membership.
func (g *Group) findPeerByID(id uint64) *peer {
	if id <= maxPlaceholderID {
		return nil
	}
	for _, candidate := range g.peers {
		if candidate.id == id {
			return candidate
		}
	}
	for _, candidate := range g.getMembers() {
		if (candidate.voterID == id || candidate.learnerID == id) && candidate.Name != g.config.Self {
			return g.getPeer(candidate.Name)
		}
	}
	return nil
}

func (g *Group) sendMessage(now monotonic.Time, target *peer, toID uint64, content body) {
	header := envelope{
		fromID: g.identity.id, toID: toID, lineage: g.identity.lineage,
		sentAt: now, isPenalized: g.election.penalty.isActive(now),
	}
	g.scratch = appendMessage(g.scratch[:0], header, content)
	g.config.Send(target.name, content.getKind() == kindChunk, g.scratch)
}

func (g *Group) buildStatus(now monotonic.Time) statusBody {
	return statusBody{
		term: g.storage.term, last: g.storage.getLast(), commit: g.storage.getPosition(g.storage.commit),
		isVoter: g.isVoter(), isLeader: g.IsLeader(), hasLeader: g.hasLiveLeader(now),
		isSynced: g.storage.isSynced(), isStorageFailed: !g.isStorageUsable(now),
	}
}

func (g *Group) sendStatus(now monotonic.Time, target *peer, needsReply bool) {
	// A leader admits a run on the commit position in its status, which is about to be replaced.
	if g.snapshots.activity == snapshotReplacing && g.identity.lineage == 0 {
		return
	}
	status := g.buildStatus(now)
	status.needsReply = needsReply
	target.statusSentAt = now
	g.sendMessage(now, target, target.id, status)
}

// correctPeer tells the sender of a message that was dropped what this node's state is.
func (g *Group) correctPeer(now monotonic.Time, sender *peer) {
	if !isRecent(now, sender.statusSentAt, health.HeartbeatInterval) {
		g.sendStatus(now, sender, false)
	}
}

func (g *Group) handleStatus(now monotonic.Time, sender *peer, header envelope, status statusBody) {
	if sender.statusHeader.fromID != header.fromID {
		sender.restartedAt = now
	}
	sender.status, sender.statusHeader, sender.statusAt = status, header, now
	g.leaveSupersededHistory(now, header, status)
	g.coldStart.needsReview, g.leader.needsReview = true, true
	if status.needsReply {
		// A sender that does not know this run yet replies once more, so that both know each other at once.
		g.sendStatus(now, sender, header.toID == 0)
	}
}

// IsReachable reports whether name is this node, or has sent it a message within the last second.
func (g *Group) IsReachable(now monotonic.Time, name string) bool {
	return name == g.config.Self || isRecent(now, g.getPeer(name).heardAt, statusLifetime)
}

// GetHealth returns the state of each voter, learner and desired voter.
func (g *Group) GetHealth(now monotonic.Time) []VoterHealth {
	var result []VoterHealth
	for _, candidate := range g.listMembersAndDesired() {
		health := VoterHealth{
			Voter: candidate.Voter, IsLeader: candidate.Name == g.reported.name, IsLearner: candidate.voterID == 0,
			IsReachable: g.IsReachable(now, candidate.Name),
		}
		if candidate.Name == g.config.Self {
			health.IsRecovering, health.IsStorageFailed = !g.isVoter(), !g.isStorageUsable(now)
		} else {
			other := g.getPeer(candidate.Name)
			health.SinceContact = now.Sub(max(other.heardAt, g.openedAt))
			health.IsRecovering = health.IsReachable && other.id != candidate.voterID
			health.IsStorageFailed = other.hasStatus(now) && other.status.isStorageFailed
			if g.role == raft.StateLeader {
				matchIndex := g.getMatchIndex(cmp.Or(candidate.learnerID, candidate.voterID))
				health.LagEntries = g.storage.commit - min(matchIndex, g.storage.commit)
			}
		}
		if g.role == raft.StateLeader && health.IsReachable {
			holdings, isComplete := g.getHoldings(now, candidate.Name, 0)
			health.IsIncomplete, health.MissingBytes = !isComplete, holdings.MissingBytes
		}
		result = append(result, health)
	}
	return result
}
