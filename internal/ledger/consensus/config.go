// Package consensus replicates a state machine with Raft (go.etcd.io/raft).
//
// A Group performs no I/O and is deterministic: it receives messages and the
// time, and hands out messages and jobs. It differs from plain Raft in one
// assumption: every start may be from an old or empty disk. identity.go and
// coldstart.go hold the protocol that makes this safe.
//
// A Group runs one history, and begins it only if it is given a Founding.
// Its owner keeps the messages of other histories from it.
package consensus

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// MaxProposalBytes is the size limit of one proposal.
	MaxProposalBytes = 1 << 20
	// MaxVoters is the size limit of a voter set.
	MaxVoters = 9
)

var (
	// ErrNotLeader reports that this node is not a leader that is able to serve.
	ErrNotLeader = errors.New("not the leader")
	// ErrBusy reports that a queue is at its bound. The caller may try again later.
	ErrBusy = errors.New("consensus queue is full")
)

// Voter is a member of a group.
type Voter struct {
	// Name is the node name.
	Name string
	// IsRemote marks a voter that is borrowed from another site. It leads only while no local voter can.
	IsRemote bool
}

// Resumption describes a history that was resumed from disks that may be old.
// Entries that were committed before it may be missing.
type Resumption struct {
	// Nonce is random, and equal on all replicas.
	Nonce uint64
	// Founding is Founding.Data in the first entry of a history, and otherwise empty.
	Founding []byte
	// Base is the entry before this one.
	Base history.Position
	// Voters is the voter set with which the history continues.
	Voters []Voter
}

// Restorer decodes a snapshot, concurrently with later calls of Apply. The group may then call
// install in the core, which replaces the whole state, possibly with that of another history.
type Restorer func(snapshot io.Reader) (install func(now monotonic.Time), err error)

// StateMachine is the replicated state. Unless noted, the methods run in the
// core, and may call any Group method except Advance, HandleMessage and Close.
type StateMachine interface {
	// Apply applies a committed proposal. data is immutable and may be retained.
	Apply(now monotonic.Time, index uint64, data []byte)
	// ApplyResumption applies the log entry that records a cold start or a founding. It precedes
	// every later proposal, and the leader applies it before IsLeader becomes true.
	ApplyResumption(now monotonic.Time, index uint64, resumption Resumption)
	// ApplyElection applies the first entry of a term. The leader commits it
	// before IsLeader becomes true, so every later leader has applied it too.
	ApplyElection()
	// Snapshot captures the applied state. A job calls write, concurrently with later calls of Apply.
	Snapshot() (write func(io.Writer) error)
	// PrepareRestore returns the function for one job that decodes a snapshot.
	PrepareRestore() Restorer
	// PrepareCompaction makes durable whatever the applied entries hold and the snapshot omits.
	PrepareCompaction(done func(now monotonic.Time, err error))
	// PrepareReplacement makes durable whatever proposals hold and a snapshot omits. They are the
	// whole log, applied or not and committed or not, which another node's state is about to replace.
	PrepareReplacement(proposals [][]byte, done func(now monotonic.Time, err error))
	// HandleLeadershipChange reports that the result of Leader or IsLeader changed.
	HandleLeadershipChange(now monotonic.Time)
}

// Config holds the parameters of Open.
type Config struct {
	// Self is this node's name. It need not be among Voters: the node then waits for a leader to add it.
	Self string
	// Voters are those to which a node with an empty log announces itself.
	Voters []Voter
	// History is the number of the history, which prefixes its terms. The log may begin with entries of earlier ones.
	History history.Number
	// Founding is nil unless this node may have to begin the history.
	Founding *Founding
	// StateMachine must be in its genesis state. Open takes a Snapshot of it.
	StateMachine StateMachine
	// Send transmits a message on a best-effort basis. It must not retain data or call the Group.
	Send func(name string, isBulk bool, data []byte)
	// GetHoldings returns this node's copy of the data outside the log, and SendHoldings is like Send for a message to
	// HandleHoldings. They are nil if entries refer to no such data.
	GetHoldings  func() Holdings
	SendHoldings func(name string, data []byte)
	// FS holds the log and the snapshots, in files whose names start with "raft".
	FS     store.FS
	Submit job.Submit
	Random *rand.ChaCha8
	Logger *slog.Logger
	// SnapshotThresholdBytes is the least log growth between snapshots. The default
	// is 4 MiB. A larger value costs memory and replay time, and saves disk writes.
	SnapshotThresholdBytes int
}

// VoterHealth is a node's view of one voter. Only the leader knows every field for every voter.
type VoterHealth struct {
	Voter
	IsLeader bool
	// IsLearner marks a node that is catching up before it joins the voter set.
	IsLearner bool
	// IsReachable reports a message within the last second.
	IsReachable bool
	// IsRecovering reports that the voter has restarted and does not count toward a quorum yet.
	IsRecovering bool
	// IsIncomplete reports that the voter lacks entries, or data outside the log, other than those of the last 2 s.
	IsIncomplete bool
	// MissingBytes is Holdings.MissingBytes.
	MissingBytes uint64
	// IsStorageFailed reports that the voter's disk is failing.
	IsStorageFailed bool
	// LagEntries is the number of committed entries that the voter has not acknowledged.
	LagEntries uint64
}
