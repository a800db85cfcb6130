package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	defaultSnapshotThresholdBytes = 4 << 20
	// maxGrownThresholdBytes bounds the threshold that follows the size of the snapshot, because the log is in memory.
	maxGrownThresholdBytes = 16 << 20
	snapshotRetryInterval  = time.Second
	// maxPostponementFactor limits the log growth, in thresholds, while a follower catches up.
	maxPostponementFactor = 3
	// laggingFollowerTimeout is the silence after which a follower no longer postpones a snapshot.
	laggingFollowerTimeout = 5 * time.Second
)

// snapshotActivity is the operation that owns the snapshot file. There is one at a time.
type snapshotActivity uint8

const (
	snapshotIdle snapshotActivity = iota
	// snapshotWriting saves the applied state.
	snapshotWriting
	// snapshotReplacing is about to replace the state and the log.
	snapshotReplacing
)

type snapshotState struct {
	activity snapshotActivity
	retryAt  monotonic.Time
	// isFileCorrupt asks for a new snapshot whatever the size of the log.
	isFileCorrupt bool
	// spareBatch is the buffer for the next fetch of an unfinished download.
	spareBatch []byte
	// genesis is the encoded genesis state.
	genesis []byte
	// installLoaded installs the snapshot that Open found. It runs in the first Advance.
	installLoaded func(now monotonic.Time)
}

// loadSnapshot captures the genesis state and decodes the snapshot file. A corrupt file counts as an empty disk.
func (g *Group) loadSnapshot() (snapshotInfo, error) {
	var genesis bytes.Buffer
	if err := g.config.StateMachine.Snapshot()(&genesis); err != nil {
		return snapshotInfo{}, fmt.Errorf("encode the genesis state: %w", err)
	}
	g.snapshots.genesis = genesis.Bytes()
	files := g.config.FS
	if err := errors.Join(removeFile(files, writtenFileName), removeFile(files, downloadFileName)); err != nil {
		g.config.Logger.Warn("cannot remove unfinished Raft snapshots", "error", err)
	}
	restored, err := restoreSnapshotFile(files, snapshotFileName, g.config.StateMachine.PrepareRestore())
	g.getAttachments().FinishRestore()
	switch {
	case err == nil:
		g.snapshots.installLoaded = restored.install
		return restored.snapshotInfo, nil
	case errors.Is(err, errSnapshotCorrupt) || errors.Is(err, ErrAttachmentsMissing) || store.IsMediaError(err):
		g.config.Logger.Error("ignoring the Raft snapshot", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return snapshotInfo{}, fmt.Errorf("load %s: %w", snapshotFileName, err)
	}
	return snapshotInfo{members: newMembership(g.config.Voters)}, nil
}

func (g *Group) isSnapshotDue(now monotonic.Time) bool {
	state, current := &g.snapshots, g.storage.snapshot
	if state.activity != snapshotIdle || now < state.retryAt {
		return false
	}
	if state.isFileCorrupt {
		return true
	}
	threshold := g.getSnapshotThreshold()
	if g.getAttachments().HasShrunk() && !g.hasLaggingFollower(now) {
		threshold = 0
	}
	if g.storage.entryBytes > threshold && g.hasLaggingFollower(now) {
		// If the log grows by the size of the snapshot during its transfer, the link is too slow for the log alone.
		threshold = max(maxPostponementFactor*threshold, threshold+int(current.size))
	}
	return g.applied.index > current.index && g.storage.entryBytes > threshold
}

func (g *Group) getSnapshotThreshold() int {
	return max(g.config.SnapshotThresholdBytes, min(int(g.storage.snapshot.size), maxGrownThresholdBytes))
}

// hasLaggingFollower reports whether a compaction could make a follower fetch a second snapshot.
func (g *Group) hasLaggingFollower(now monotonic.Time) bool {
	return g.role == raft.StateLeader && slices.ContainsFunc(g.getMembers(), func(follower member) bool {
		id := cmp.Or(follower.learnerID, follower.voterID)
		return follower.Name != g.config.Self && g.getPeer(follower.Name).hasResponded(now, id, laggingFollowerTimeout) && !g.isCaughtUp(id)
	})
}

// startSnapshot saves the applied state and then compacts the log.
func (g *Group) startSnapshot() {
	g.snapshots.activity = snapshotWriting
	info := snapshotInfo{position: g.applied, members: g.appliedMembers}
	writeState, files := g.config.StateMachine.Snapshot(), g.config.FS
	g.config.StateMachine.PrepareCompaction(func(now monotonic.Time, err error) {
		if err != nil || g.isClosed {
			g.finishSnapshotActivity(now, err)
			return
		}
		g.runJob(func() { info.size, err = writeSnapshotFile(files, info, writeState) }, func(now monotonic.Time) {
			if g.finishSnapshotActivity(now, err) {
				g.getAttachments().FinishSnapshot()
				g.adoptSnapshot(now, restoredSnapshot{snapshotInfo: info})
			}
		})
	})
}

// finishSnapshotActivity reports whether the activity succeeded.
func (g *Group) finishSnapshotActivity(now monotonic.Time, err error) bool {
	g.snapshots.activity = snapshotIdle
	if err != nil {
		g.snapshots.retryAt = now.Add(snapshotRetryInterval)
		g.config.Logger.Warn("Raft snapshot failed", "error", err)
	}
	return err == nil
}

// adoptSnapshot continues from the snapshot that is now in the snapshot file.
func (g *Group) adoptSnapshot(now monotonic.Time, snapshot restoredSnapshot) {
	g.snapshots.isFileCorrupt = false
	if g.storage.hasEntry(snapshot.position) {
		retainedBytes := g.config.SnapshotThresholdBytes / 2
		if g.hasLaggingFollower(now) {
			retainedBytes = g.getSnapshotThreshold()
		}
		g.storage.compactLog(snapshot.snapshotInfo, retainedBytes)
	} else {
		g.storage.resetLog(snapshot.snapshotInfo)
	}
	if snapshot.index > g.applied.index {
		g.installState(now, snapshot)
	}
}

func (g *Group) installState(now monotonic.Time, snapshot restoredSnapshot) {
	g.applied, g.appliedMembers = snapshot.position, snapshot.members
	g.storage.raiseTerm(snapshot.term)
	g.rebuildNode(now)
	snapshot.install(now)
}

// discardHistory returns to the genesis state and an empty log, because the committed
// entries are not a prefix of the history that continues. The term stays.
func (g *Group) discardHistory(now monotonic.Time) {
	if g.snapshots.activity != snapshotIdle || now < g.snapshots.retryAt || !g.isStorageUsable(now) {
		return
	}
	g.config.Logger.Warn("discarding a Raft history that diverged", "commit_index", g.storage.commit)
	g.renewIdentity(now)
	g.snapshots.activity = snapshotReplacing
	genesis := restoredSnapshot{snapshotInfo: snapshotInfo{members: newMembership(g.config.Voters)}}
	files, restore, state := g.config.FS, g.config.StateMachine.PrepareRestore(), g.snapshots.genesis
	var err error
	g.runJob(func() {
		genesis.install, err = restore(bytes.NewReader(state))
		err = errors.Join(err, removeFile(files, snapshotFileName), files.SyncDirectory())
	}, func(now monotonic.Time) {
		g.getAttachments().FinishRestore()
		if g.finishSnapshotActivity(now, err) {
			g.snapshots.isFileCorrupt = false
			g.storage.resetLog(genesis.snapshotInfo)
			g.installState(now, genesis)
		}
	})
}

// runJob submits a job whose finish is skipped after Close.
func (g *Group) runJob(run func(), finish func(now monotonic.Time)) {
	g.config.Submit(job.Job{Run: run, IsLong: true, Finish: func(now monotonic.Time) {
		if !g.isClosed {
			finish(now)
		}
	}})
}
