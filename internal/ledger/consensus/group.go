package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Group is one node's replica of a Raft group.
type Group struct {
	config   Config
	random   *rand.Rand
	openedAt monotonic.Time
	isClosed bool

	storage *storage
	node    *raft.RawNode
	// role and leaderID are the library's state as of the last raft.Ready.
	role     raft.StateType
	leaderID uint64
	// leaderCommit is the leader's commit index according to its latest append or snapshot offer.
	leaderCommit uint64
	// unsynced holds the responses that wait for a sync, oldest first.
	unsynced []unsyncedResponses

	applied        position
	appliedMembers membership
	desiredVoters  []Voter
	// peers is in the order of first use, and bounded by maxPeers.
	peers []*peer

	identity  identity
	election  election
	leader    leaderState
	requests  requestQueues
	coldStart coldStart
	forced    forcedRecovery
	snapshots snapshotState
	download  *download

	holdingsTimer monotonic.PeriodicTimer
	// reported is what the state machine was last told.
	reported leadership
	// scratch holds the last message that was sent.
	scratch []byte
}

// leadership is the result of Leader and IsLeader.
type leadership struct {
	name      string
	term      uint64
	isServing bool
}

// Open loads the log and the snapshot. It applies nothing: that happens in Advance and in jobs.
func Open(now monotonic.Time, config Config) (*Group, error) {
	if err := validateVoters(config.Voters); err != nil {
		return nil, err
	}
	config.SnapshotThresholdBytes = cmp.Or(config.SnapshotThresholdBytes, defaultSnapshotThresholdBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	g := &Group{config: config, random: rand.New(config.Random), openedAt: now}
	snapshot, err := g.loadSnapshot()
	if err != nil {
		return nil, err
	}
	if g.storage, err = openStorage(&config, snapshot); err != nil {
		return nil, err
	}
	g.applied, g.appliedMembers = snapshot.position, snapshot.members
	g.renewIdentity(now)
	return g, nil
}

// HandleMessage processes a message from another node's Send. It does not retain data.
func (g *Group) HandleMessage(now monotonic.Time, from string, data []byte) error {
	header, content, err := decodeMessage(data)
	if err != nil {
		return fmt.Errorf("consensus message from %s: %w", from, err)
	}
	if g.isClosed || from == g.config.Self {
		return nil
	}
	sender := g.getPeer(from)
	sender.id, sender.heardAt, sender.isPenalized = header.fromID, now, header.isPenalized
	if status, isStatus := content.(statusBody); isStatus {
		g.handleStatus(now, sender, header, status)
		return nil
	}
	if header.toID != g.identity.id {
		g.correctPeer(now, sender)
		return nil
	}
	switch content := content.(type) {
	case raftBody:
		return g.handleRaftMessage(now, sender, header, content.Message)
	case prepareBody:
		g.handlePrepare(now, sender, header.lineage, content.last)
	case discardBody:
		if content.term >= g.storage.term {
			g.discardHistory(now)
		}
	case forceBody:
		g.handleForce(now, content)
	case fetchBody:
		g.handleFetch(now, sender, header.fromID, content)
	case chunkBody:
		g.handleChunk(now, header.fromID, content)
	case snapshotCorruptBody:
		g.handleSnapshotCorrupt(content.index)
	}
	return nil
}

// Advance sends, writes and applies what is due, and returns the next deadline.
// Call it after Propose and Read. It also advances the group's own store.Log.
func (g *Group) Advance(now monotonic.Time) monotonic.Time {
	if g.isClosed {
		return monotonic.Never
	}
	if install := g.snapshots.installLoaded; install != nil {
		g.snapshots.installLoaded = nil
		install(now)
	}
	// The timers act on the state that the received messages leave, and may create more work.
	g.drainNode(now)
	g.runTimers(now)
	isDrained := g.drainNode(now)
	if g.isSnapshotDue(now) {
		g.startSnapshot()
	}
	deadline := g.storage.advanceLog(now)
	if !isDrained || g.hasSyncedResponses() {
		return now
	}
	return max(now, min(deadline, g.getTimerDeadline()))
}

func (g *Group) runTimers(now monotonic.Time) {
	g.advanceForcedRecovery(now)
	if g.role == raft.StateLeader {
		g.advanceLeader(now)
		return
	}
	g.advanceElection(now)
	g.advanceColdStart(now)
	g.reportHoldings(now)
}

func (g *Group) getTimerDeadline() monotonic.Time {
	if g.role == raft.StateLeader {
		return min(g.leader.tickAt, g.leader.batches.getDeadline())
	}
	return min(g.election.deadline, g.coldStart.tickAt)
}

// Close releases the files. Pending reads get no answer.
func (g *Group) Close() error {
	g.isClosed = true
	return g.storage.log.Close()
}

// Leader returns the name of the known leader, or "", and the current term.
// The name is Self only while IsLeader is true. Terms of one history only grow.
func (g *Group) Leader() (name string, term uint64) { return g.reported.name, g.reported.term }

// IsLeader reports whether this node leads and has applied all entries of earlier terms.
func (g *Group) IsLeader() bool { return g.reported.isServing }

// Voters returns the current voter set, local voters first. A leader also sends to the desired voters.
func (g *Group) Voters() []Voter { return g.getMembers().listVoters() }

// SetDesiredVoters sets the voter set toward which this node converges while it leads, one change
// at a time. A new voter catches up first. Call it on every replica whenever the state changes it.
func (g *Group) SetDesiredVoters(voters []Voter) error {
	if err := validateVoters(voters); err != nil {
		return err
	}
	g.desiredVoters = slices.SortedFunc(slices.Values(voters), compareVoters)
	return nil
}

// reportLeadership tells the state machine about a change, after failing the requests that it ends.
func (g *Group) reportLeadership(now monotonic.Time) {
	current := leadership{term: g.storage.term}
	if g.role == raft.StateLeader {
		if g.applied.term == current.term {
			current.name, current.isServing = g.config.Self, true
		}
	} else if leader := g.findPeerByID(g.leaderID); leader != nil {
		current.name = leader.name
	}
	if current == g.reported {
		return
	}
	if current.name != "" {
		g.config.Logger.Info("Raft leader changed", "leader", current.name, "term", current.term)
	}
	g.reported = current
	g.failRequests(now)
	g.config.StateMachine.HandleLeadershipChange(now)
}

// drawDuration returns a random duration below limit.
func (g *Group) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(limit)))
}

// isRecent reports whether at, which is 0 for never, is less than limit before now.
func isRecent(now, at monotonic.Time, limit time.Duration) bool {
	return at != 0 && now.Sub(at) < limit
}
