package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// provenanceFileName is a file that contains its own birth time, which a copy of it does not have.
const provenanceFileName = "provenance"

const (
	// provenanceTouchInterval is the least time between two changes of that file's modification time.
	provenanceTouchInterval = time.Second
	// copiedFilesLifetime is how long a copiedFilesMessage counts. It exceeds the lifetime of the status that follows it.
	copiedFilesLifetime = 2 * time.Second
)

// provenance tells whether a replica's files were restored from a backup. A ledger that resumes from such files
// counts its history as lost, without waiting for a witness. See journal/bug-k6-restored-voters.md.
type provenance struct {
	// isCopy and needsFile last until the replica is current. isResumed means that this replica has proposed an epoch meanwhile.
	isCopy, needsFile, isResumed bool
	// copiedVoters has the time of the last copiedFilesMessage of each other voter.
	copiedVoters map[string]monotonic.Time
	// suspectedAt is the time at which this replica coordinated a cold start from mostly copied or empty files, until that is reported.
	suspectedAt wallTime
	// touchedIndex is the applied index at the last touchProvenance.
	touchedIndex            uint64
	touchTimer              monotonic.PeriodicTimer
	hasBirthTime, isWriting bool
}

func readProvenance(files store.FS) provenance {
	birthTime, err := store.GetBirthTime(files, provenanceFileName)
	if err != nil {
		return provenance{needsFile: errors.Is(err, fs.ErrNotExist)}
	}
	content, err := store.ReadFile(files, provenanceFileName)
	isOriginal := err == nil && slices.Equal(content, codec.AppendUint(nil, birthTime))
	return provenance{isCopy: !isOriginal && len(content) > 0, needsFile: !isOriginal, hasBirthTime: true}
}

func (r *Replica) advanceProvenance(now monotonic.Time) {
	p := &r.provenance
	r.reportUntrustedMajority(now)
	if !p.needsFile {
		r.touchProvenance(now)
		return
	}
	p.isResumed = p.isResumed || r.leadership != nil && r.leadership.isEpochInFlight
	if !r.state.hasEpoch() || !r.group.GetProgress(now).IsCurrent {
		return
	}
	if previous := r.state.History.PreviousEpoch; p.isCopy && p.isResumed && r.leadership != nil && r.state.isUnaccounted(previous) {
		r.reportLostEpoch(now, previous)
		return
	}
	p.isCopy, p.needsFile, p.isResumed, p.isWriting = false, false, false, true
	var err error
	r.config.Submit(job.Job{Run: func() { err = writeProvenance(r.config.FS) }, Finish: func(monotonic.Time) {
		p.isWriting, p.hasBirthTime = false, err == nil
		if err != nil {
			r.config.Logger.Warn("cannot mark the ledger's files, so a restored copy of them may go unnoticed", "error", err)
		}
	}})
}

// writeProvenance replaces the file by one with a new birth time.
func writeProvenance(files store.FS) error {
	const temporaryName = provenanceFileName + ".new"
	file, err := files.Create(temporaryName)
	if err != nil {
		return err
	}
	birthTime, err := store.GetBirthTime(files, temporaryName)
	if err == nil {
		_, err = file.WriteAt(codec.AppendUint(nil, birthTime), 0)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryName))
	}
	return errors.Join(files.Rename(temporaryName, provenanceFileName), files.SyncDirectory())
}

// touchProvenance replaces the file along with the log, since rsync restores only the files that have changed, and cp keeps the birth time of one that it overwrites.
func (r *Replica) touchProvenance(now monotonic.Time) {
	p, files := &r.provenance, r.config.FS
	if !p.hasBirthTime || p.isWriting || p.touchedIndex == r.group.AppliedIndex() || !p.touchTimer.IsDue(now, provenanceTouchInterval) {
		return
	}
	p.touchedIndex, p.isWriting = r.group.AppliedIndex(), true
	// The log reports a failing disk.
	r.config.Submit(job.Job{Run: func() { _ = writeProvenance(files) }, Finish: func(monotonic.Time) { p.isWriting = false }})
}

// announceCopiedFiles precedes each consensus message, so the coordinator of a cold start knows of every copy.
func (r *Replica) announceCopiedFiles(name string) {
	if r.provenance.isCopy {
		r.config.Host.SendToVoter(name, false, []byte{copiedFilesMessage})
	}
}

func (r *Replica) hasCopiedFiles(now monotonic.Time, name string) bool {
	if name == r.config.Self {
		return r.provenance.isCopy
	}
	announcedAt, isAnnounced := r.provenance.copiedVoters[name]
	return isAnnounced && now.Sub(announcedAt) < copiedFilesLifetime
}

// reportUntrustedMajority declares a loss after a cold start in which the voters with original files may all have been lagging.
func (r *Replica) reportUntrustedMajority(now monotonic.Time) {
	p := &r.provenance
	if isEmptyByName := r.group.TakeColdStartLogs(); isEmptyByName != nil {
		untrustedCount := 0
		for name, isEmpty := range isEmptyByName {
			if isEmpty || r.hasCopiedFiles(now, name) {
				untrustedCount++
			}
		}
		if !isEmptyByName[r.config.Self] && untrustedCount > len(isEmptyByName)/2 {
			p.suspectedAt = r.getWallTime()
		}
	}
	if p.suspectedAt == 0 || !r.state.hasEpoch() || !r.group.GetProgress(now).IsCurrent {
		return
	}
	if previous := r.state.History.PreviousEpoch; r.state.isUnaccounted(previous) {
		if r.leadership != nil {
			r.reportLostEpoch(now, previous)
			return
		}
		r.forks.ended = historyEnd{epoch: previous, wall: p.suspectedAt}
	}
	p.suspectedAt = 0
}
