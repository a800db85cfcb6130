package consensus

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	// maxPeers bounds the peer table. The peer that was silent for longest is evicted.
	maxPeers = 64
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

// peerTable holds the other nodes, and sends messages to them.
type peerTable struct {
	replica *replica
	send    func(name string, isBulk bool, data []byte)
	// penalty is this node's own, which each envelope reports.
	penalty *penalty

	// entries is in the order of first use, and bounded by maxPeers.
	entries []*peer
	// scratch holds the last message that was sent.
	scratch []byte
}

func (t *peerTable) getPeer(name string) *peer {
	for _, candidate := range t.entries {
		if candidate.name == name {
			return candidate
		}
	}
	if len(t.entries) == maxPeers {
		oldest := slices.MinFunc(t.entries, func(a, b *peer) int { return cmp.Compare(a.heardAt, b.heardAt) })
		t.entries = slices.DeleteFunc(t.entries, func(candidate *peer) bool { return candidate == oldest })
	}
	created := &peer{name: name}
	t.entries = append(t.entries, created)
	return created
}

// findPeerByID returns the node of another run, or nil. A run may be newer than the applied membership.
func (t *peerTable) findPeerByID(id uint64) *peer {
	if id <= maxPlaceholderID {
		return nil
	}
	for _, candidate := range t.entries {
		if candidate.id == id {
			return candidate
		}
	}
	for _, candidate := range t.replica.getMembers() {
		if (candidate.voterID == id || candidate.learnerID == id) && candidate.Name != t.replica.self {
			return t.getPeer(candidate.Name)
		}
	}
	return nil
}

func (t *peerTable) sendMessage(now monotonic.Time, target *peer, toID uint64, content body) {
	header := envelope{
		fromID: t.replica.identity.id, toID: toID, lineage: t.replica.identity.lineage,
		sentAt: now, isPenalized: t.penalty.isActive(now),
	}
	t.scratch = appendMessage(t.scratch[:0], header, content)
	t.send(target.name, content.getKind() == kindChunk, t.scratch)
}

func (t *peerTable) transmitRaftMessage(now monotonic.Time, message *pb.Message) {
	switch target := t.findPeerByID(message.GetTo()); {
	case target == nil:
	case message.GetType() == pb.MsgApp && target.catchUp.holdAppend(message):
		t.sendHeldAppends(now, target)
	default:
		t.sendMessage(now, target, message.GetTo(), raftBody{message})
	}
}

func (t *peerTable) sendHeldAppends(now monotonic.Time, target *peer) {
	for message := target.catchUp.releaseAppend(now); message != nil; message = target.catchUp.releaseAppend(now) {
		t.sendMessage(now, target, message.GetTo(), raftBody{message})
	}
}

func (t *peerTable) isReachable(now monotonic.Time, name string) bool {
	return name == t.replica.self || isRecent(now, t.getPeer(name).heardAt, statusLifetime)
}

func (t *peerTable) resetCatchUpWindows() {
	for _, other := range t.entries {
		other.catchUp = catchUpWindow{}
	}
}

// appendKey identifies the index in a follower's log at which an append starts.
type appendKey struct{ toID, term, index uint64 }

// isRepeatedAppend records message, and reports whether it repeats entries that were just sent. While the library
// probes a follower, it repeats the append for each answer to a heartbeat. Heartbeats queue behind a large
// append, so their answers arrive together, and the copies would block the link for seconds.
func (p *peer) isRepeatedAppend(now monotonic.Time, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp || len(message.GetEntries()) == 0 {
		return false
	}
	key := appendKey{toID: message.GetTo(), term: message.GetTerm(), index: message.GetIndex()}
	if key == p.lastAppend && isRecent(now, p.lastAppendAt, health.HeartbeatInterval) {
		return true
	}
	p.lastAppend, p.lastAppendAt = key, now
	return false
}
