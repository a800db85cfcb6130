package consensus

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Group is one node's replica of a Raft group. It passes messages, timers and the library's
// output to its parts. Each part owns its state, and uses only the parts that newGroup gives it.
type Group struct {
	machine  StateMachine
	logger   *slog.Logger
	random   *rand.Rand
	openedAt monotonic.Time
	// heartbeatAt is the leader's next tick.
	heartbeatAt monotonic.Time

	jobs       *jobRunner
	storage    *storage
	replica    *replica
	peers      *peerTable
	statuses   *statusExchange
	campaigner *campaigner

	// The parts of a leader.
	requests     *requestQueues
	batcher      *appendBatcher
	followers    *followerTracker
	holdings     *holdingsTracker
	reconfigurer *reconfigurer
	handover     *handover

	// Snapshots.
	snapshots      *snapshotter
	snapshotServer *snapshotServer
	downloader     *downloader

	// Recovery without a quorum of admitted runs.
	coldStart *coldStart
	resumer   *resumer
}

// Open loads the log and the snapshot. It applies nothing: that happens in Advance and in jobs.
func Open(now monotonic.Time, config Config) (*Group, error) {
	if err := validateVoters(config.Voters); err != nil {
		return nil, err
	}
	config.SnapshotThresholdBytes = cmp.Or(config.SnapshotThresholdBytes, defaultSnapshotThresholdBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	var genesis bytes.Buffer
	if err := config.StateMachine.Snapshot()(&genesis); err != nil {
		return nil, fmt.Errorf("encode the genesis state: %w", err)
	}
	snapshot, err := loadSnapshot(&config)
	if err != nil {
		return nil, err
	}
	stored, err := openStorage(&config, snapshot.snapshotInfo)
	if err != nil {
		return nil, err
	}
	stored.term = max(stored.term, config.History.BaseTerm())
	if config.Founding != nil && stored.getLast().term < config.History.BaseTerm() {
		stored.hasLostEntries = false // Founding.Base says what the history must have of earlier ones.
	}
	g := newGroup(now, &config, stored, snapshot, genesis.Bytes())
	g.renewIdentity(now)
	return g, nil
}

// HandleMessage processes a message from another node's Send. It does not retain data.
func (g *Group) HandleMessage(now monotonic.Time, from string, data []byte) error {
	header, content, err := decodeMessage(data)
	if err != nil {
		return fmt.Errorf("consensus message from %s: %w", from, err)
	}
	if g.jobs.isClosed || from == g.replica.self {
		return nil
	}
	sender := g.peers.getPeer(from)
	sender.id, sender.heardAt, sender.isPenalized = header.fromID, now, header.isPenalized
	if status, isStatus := content.(statusBody); isStatus {
		g.handleStatus(now, sender, header, status)
		return nil
	}
	if header.toID != g.replica.identity.id {
		g.statuses.correctPeer(now, sender)
		return nil
	}
	switch content := content.(type) {
	case raftBody:
		return g.handleRaftMessage(now, sender, header, content.Message)
	case prepareBody:
		g.resumer.handlePrepare(now, sender, header.lineage, content.last)
	case discardBody:
		if content.term >= g.storage.term {
			g.discardHistory(now)
		}
	case fetchBody:
		g.snapshotServer.handleFetch(now, sender, header.fromID, content)
	case chunkBody:
		g.downloader.handleChunk(now, header.fromID, content)
	case snapshotCorruptBody:
		g.snapshots.handleSnapshotCorrupt(content.index)
	}
	return nil
}

func (g *Group) handleStatus(now monotonic.Time, sender *peer, header envelope, status statusBody) {
	if sender.statusHeader.fromID != header.fromID {
		sender.restartedAt = now
	}
	if sender.statusAt == 0 && status.isLeader {
		g.campaigner.election.joinedAt = now
	}
	sender.status, sender.statusHeader, sender.statusAt = status, header, now
	g.leaveEndedLineage(now, sender)
	g.coldStart.needsReview, g.reconfigurer.needsReview = true, true
	if status.needsReply {
		// A sender that does not know this run yet replies once more, so that both know each other at once.
		g.statuses.sendStatus(now, sender, header.toID == 0)
	}
}

// Advance sends, writes and applies what is due, and returns the next deadline.
// Call it after Propose and Read. It also advances the group's own store.Log.
func (g *Group) Advance(now monotonic.Time) monotonic.Time {
	if g.jobs.isClosed {
		return monotonic.Never
	}
	g.snapshots.installLoadedSnapshot(now)
	// The timers act on the state that the received messages leave, and may create more work.
	g.drainNode(now)
	g.runTimers(now)
	isDrained := g.drainNode(now)
	if g.snapshots.isSnapshotDue(now) {
		g.snapshots.startSnapshot()
	}
	deadline := g.storage.advanceLog(now)
	if !isDrained || g.replica.hasSyncedResponses() {
		return now
	}
	return max(now, min(deadline, g.getTimerDeadline(), g.requests.getDeadline(now)))
}

func (g *Group) runTimers(now monotonic.Time) {
	if g.replica.role == raft.StateLeader {
		g.advanceLeader(now)
		return
	}
	g.campaigner.advanceElection(now)
	g.resumer.advanceColdStart(now)
	g.holdings.reportHoldings(now, g.campaigner.election.leaderName)
}

func (g *Group) getTimerDeadline() monotonic.Time {
	if g.replica.role == raft.StateLeader {
		return min(g.heartbeatAt, g.batcher.getDeadline())
	}
	return min(g.campaigner.election.deadline, g.coldStart.tickAt)
}

// Close releases the files. Pending reads get no answer.
func (g *Group) Close() error {
	g.jobs.isClosed = true
	return g.storage.log.Close()
}

// Leader returns the name of the known leader, or "", and the current term.
// The name is Self only while IsLeader is true. Terms of one history only grow.
func (g *Group) Leader() (name string, term uint64) {
	return g.replica.reported.name, g.replica.reported.term
}

// IsLeader reports whether this node leads and has applied all entries of earlier terms.
func (g *Group) IsLeader() bool { return g.replica.isServing() }

// Voters returns the current voter set, local voters first. A leader also sends to the desired voters.
func (g *Group) Voters() []Voter { return g.replica.getMembers().listVoters() }

// SetDesiredVoters sets the voter set toward which this node converges while it leads, one change
// at a time. A new voter catches up first. Call it on every replica whenever the state changes it.
func (g *Group) SetDesiredVoters(voters []Voter) error {
	if err := validateVoters(voters); err != nil {
		return err
	}
	g.reconfigurer.desiredVoters = slices.SortedFunc(slices.Values(voters), compareVoters)
	g.reconfigurer.leavingVoters, g.reconfigurer.isRemovalUrgent = nil, false
	return nil
}

// SetLeavingVoters names the voters that the desired ones replace. It lasts until the next SetDesiredVoters.
func (g *Group) SetLeavingVoters(voters []Voter) { g.reconfigurer.leavingVoters = voters }

// HastenRemoval drops the voters that are not desired without waiting for the others to copy their data. It lasts until the next SetDesiredVoters.
func (g *Group) HastenRemoval() { g.reconfigurer.isRemovalUrgent = true }

// reportLeadership tells the state machine about a change, after failing the requests that it ends.
func (g *Group) reportLeadership(now monotonic.Time) {
	current := leadership{term: g.storage.term}
	if g.replica.role == raft.StateLeader {
		if g.replica.applied.term == current.term {
			current.name, current.isServing = g.replica.self, true
		}
	} else if leader := g.peers.findPeerByID(g.replica.leaderID); leader != nil {
		current.name = leader.name
	}
	if current == g.replica.reported {
		return
	}
	if current.name != "" {
		g.logger.Info("Raft leader changed", "leader", current.name, "term", current.term)
	}
	g.replica.reported = current
	g.requests.failRequests(now)
	g.machine.HandleLeadershipChange(now)
}

// SetTimeoutExtension makes a node that lacks CPU time wait longer before it campaigns, resigns or gives up on its quorum.
func (g *Group) SetTimeoutExtension(extension time.Duration) {
	g.campaigner.election.timeoutExtension = extension
}

// HandleUnreachable reports that the link to name is down or unresponsive.
func (g *Group) HandleUnreachable(now monotonic.Time, name string) {
	g.campaigner.handleUnreachable(now, name)
}

// Propose appends data, which it retains, to the log. It fails with ErrNotLeader,
// ErrBusy or a size error. Accepted proposals are applied in call order, all of them
// unless HandleLeadershipChange comes first; the rest then may or may not be applied later.
func (g *Group) Propose(data []byte) error { return g.requests.addProposal(data, false) }

// ProposeDeferrable is Propose for an entry that may wait up to 25 ms to share a round with others.
func (g *Group) ProposeDeferrable(data []byte) error { return g.requests.addProposal(data, true) }

// IsBusy reports whether Propose would fail with ErrBusy.
func (g *Group) IsBusy() bool { return g.requests.isFull() }

// HasDueProposals reports whether the next Advance starts a round of replication, which a further proposal would share.
func (g *Group) HasDueProposals(now monotonic.Time) bool { return g.requests.hasDueProposals(now) }

// Read calls done once the state machine holds everything that was committed before
// the call, or with ErrNotLeader or ErrBusy (those possibly before it returns).
func (g *Group) Read(now monotonic.Time, done func(now monotonic.Time, err error)) {
	g.requests.addRead(now, done)
}

// CurrentAt returns the start of the latest completed read, or 0 unless IsLeader.
// The leader reads about every 100 ms.
func (g *Group) CurrentAt() monotonic.Time { return g.requests.currentAt }

// HandleHoldings processes a message from another node's SendHoldings.
func (g *Group) HandleHoldings(now monotonic.Time, from string, data []byte) error {
	return g.holdings.handleReport(now, from, data)
}

// isRecent reports whether at, which is 0 for never, is less than limit before now.
func isRecent(now, at monotonic.Time, limit time.Duration) bool {
	return at != 0 && now.Sub(at) < limit
}
