package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	defaultSnapshotThresholdBytes = 4 << 20
	// maxGrownThresholdBytes bounds the threshold that follows the size of the snapshot, because the log is in memory.
	maxGrownThresholdBytes = 16 << 20
	// fullDiskThresholdBytes keeps the log small while it takes its space from the reserve.
	fullDiskThresholdBytes = 256 << 10
	// maxPostponementFactor limits the log growth, in thresholds, while a follower catches up.
	maxPostponementFactor = 3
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

// snapshotter owns the snapshot file. It saves the applied state, compacts the log, and replaces both.
type snapshotter struct {
	machine    StateMachine
	files      store.FS
	logger     *slog.Logger
	storage    *storage
	replica    *replica
	jobs       *jobRunner
	campaigner *campaigner
	followers  *followerTracker
	// thresholdBytes and genesisVoters are Config.SnapshotThresholdBytes and Config.Voters.
	thresholdBytes int
	genesisVoters  []Voter

	activity snapshotActivity
	retryAt  monotonic.Time
	// isFileCorrupt asks for a new snapshot whatever the size of the log.
	isFileCorrupt bool
	// genesis is the encoded genesis state.
	genesis []byte
	// installLoaded installs the snapshot that Open found. It runs in the first Advance.
	installLoaded func(now monotonic.Time)
}

// loadSnapshot decodes the snapshot file. A corrupt file counts as an empty disk.
func loadSnapshot(config *Config) (restoredSnapshot, error) {
	files := config.FS
	if err := errors.Join(removeFile(files, writtenFileName), removeFile(files, downloadFileName)); err != nil {
		config.Logger.Warn("cannot remove unfinished Raft snapshots", "error", err)
	}
	restored, err := restoreSnapshotFile(files, snapshotFileName, config.StateMachine.PrepareRestore())
	getAttachments(config.StateMachine).FinishRestore()
	switch {
	case err == nil:
		return restored, nil
	case errors.Is(err, errSnapshotCorrupt) || errors.Is(err, ErrAttachmentsMissing) || store.IsMediaError(err):
		config.Logger.Error("ignoring the Raft snapshot", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return restoredSnapshot{}, fmt.Errorf("load %s: %w", snapshotFileName, err)
	}
	return restoredSnapshot{snapshotInfo: snapshotInfo{members: newMembership(config.Voters)}}, nil
}

func (s *snapshotter) installLoadedSnapshot(now monotonic.Time) {
	if install := s.installLoaded; install != nil {
		s.installLoaded = nil
		install(now)
	}
}

func (s *snapshotter) canStartActivity(now monotonic.Time) bool {
	return s.activity == snapshotIdle && now >= s.retryAt
}

func (s *snapshotter) isSnapshotDue(now monotonic.Time) bool {
	current := s.storage.snapshot
	if !s.canStartActivity(now) {
		return false
	}
	if s.isFileCorrupt {
		return true
	}
	threshold := s.getSnapshotThreshold()
	if getAttachments(s.machine).HasShrunk() && !s.followers.hasLaggingFollower(now) {
		threshold = 0
	}
	if s.storage.entryBytes > threshold && s.followers.hasLaggingFollower(now) {
		// If the log grows by the size of the snapshot during its transfer, the link is too slow for the log alone.
		threshold = max(maxPostponementFactor*threshold, threshold+int(current.size))
	}
	return s.replica.applied.index > current.index && s.storage.entryBytes > threshold
}

func (s *snapshotter) getSnapshotThreshold() int {
	thresholdBytes := s.thresholdBytes
	if s.files.GetReserve().IsInUse() {
		thresholdBytes = min(thresholdBytes, fullDiskThresholdBytes)
	}
	return max(thresholdBytes, min(int(s.storage.snapshot.size), maxGrownThresholdBytes))
}

// startSnapshot saves the applied state and then compacts the log.
func (s *snapshotter) startSnapshot() {
	s.activity = snapshotWriting
	info := snapshotInfo{position: s.replica.applied, members: s.replica.appliedMembers}
	writeState, files := s.machine.Snapshot(), s.files
	s.machine.PrepareCompaction(func(now monotonic.Time, err error) {
		if err != nil || s.jobs.isClosed {
			s.finishSnapshotActivity(now, err)
			return
		}
		s.jobs.runJob(func() { info.size, err = writeSnapshotFile(files, info, writeState) }, func(now monotonic.Time) {
			if s.finishSnapshotActivity(now, err) {
				getAttachments(s.machine).FinishSnapshot()
				s.adoptSnapshot(now, restoredSnapshot{snapshotInfo: info})
			}
		})
	})
}

// finishSnapshotActivity reports whether the activity succeeded.
func (s *snapshotter) finishSnapshotActivity(now monotonic.Time, err error) bool {
	s.activity = snapshotIdle
	if err != nil {
		s.retryAt = now.Add(snapshotRetryInterval)
		s.logger.Warn("Raft snapshot failed", "error", err)
	}
	return err == nil
}

// adoptSnapshot continues from the snapshot that is now in the snapshot file.
func (s *snapshotter) adoptSnapshot(now monotonic.Time, snapshot restoredSnapshot) {
	s.isFileCorrupt = false
	if s.storage.hasEntry(snapshot.position) {
		retainedBytes := s.thresholdBytes / 2
		if s.followers.hasLaggingFollower(now) {
			retainedBytes = s.getSnapshotThreshold()
		}
		s.storage.compactLog(snapshot.snapshotInfo, retainedBytes)
	} else {
		s.storage.resetLog(snapshot.snapshotInfo)
	}
	// The commit position reveals the loss of this snapshot.
	s.storage.writeState()
	if snapshot.index > s.replica.applied.index {
		s.installState(now, snapshot)
	}
}

func (s *snapshotter) installState(now monotonic.Time, snapshot restoredSnapshot) {
	s.replica.applied, s.replica.appliedMembers = snapshot.position, snapshot.members
	s.storage.raiseTerm(snapshot.term)
	s.campaigner.restartAsFollower(now)
	snapshot.install(now)
}

// prepareReplacement must succeed before a state that this node has not applied replaces the log.
// An acknowledged entry may hold the last copy of data that no snapshot has.
func (s *snapshotter) prepareReplacement(done func(monotonic.Time, error)) {
	proposals, err := s.storage.listProposals()
	mustSucceed(err)
	s.machine.PrepareReplacement(proposals, func(now monotonic.Time, err error) {
		if !s.jobs.isClosed {
			done(now, err)
		}
	})
}

// restoreGenesis replaces the state by the genesis state, and the log by an empty one.
func (s *snapshotter) restoreGenesis() {
	s.activity = snapshotReplacing
	s.prepareReplacement(func(now monotonic.Time, err error) {
		if err == nil {
			s.installGenesis()
		} else {
			s.finishSnapshotActivity(now, err)
		}
	})
}

func (s *snapshotter) installGenesis() {
	genesis := restoredSnapshot{snapshotInfo: snapshotInfo{members: newMembership(s.genesisVoters)}}
	files, restore, state := s.files, s.machine.PrepareRestore(), s.genesis
	var err error
	s.jobs.runJob(func() {
		genesis.install, err = restore(bytes.NewReader(state))
		err = errors.Join(err, removeFile(files, snapshotFileName), files.SyncDirectory())
	}, func(now monotonic.Time) {
		getAttachments(s.machine).FinishRestore()
		if s.finishSnapshotActivity(now, err) {
			s.isFileCorrupt = false
			s.storage.resetLog(genesis.snapshotInfo)
			s.installState(now, genesis)
		}
	})
}
