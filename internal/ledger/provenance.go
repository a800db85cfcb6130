package ledger

import (
	"errors"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// provenanceFileName is a file that contains its own birth time, which a copy of it does not have.
const provenanceFileName = "provenance"

// provenance tells whether a replica's files were restored from a backup. Such a log counts in no cold start.
type provenance struct {
	// isCopy describes the files as they were opened.
	isCopy bool
	// touchedIndex is the applied index at the last touchProvenance.
	touchedIndex uint64
	touchTimer   monotonic.PeriodicTimer
	// isWriting also covers the charter file, which one job writes with this one.
	isWriting               bool
	hasBirthTime, hasWarned bool
}

func readProvenance(files store.FS) provenance {
	birthTime, err := store.GetBirthTime(files, provenanceFileName)
	if err != nil {
		return provenance{}
	}
	content, err := store.ReadFile(files, provenanceFileName)
	return provenance{isCopy: err != nil || !slices.Equal(content, codec.AppendUint(nil, birthTime)), hasBirthTime: true}
}

// finishProvenance follows the write that accompanies the charter file.
func (r *Replica) finishProvenance(err error) {
	if err != nil && !r.provenance.hasWarned {
		r.config.Logger.Warn("cannot mark the ledger's files, so a restored copy of them may go unnoticed", "error", err)
	}
	r.provenance.hasBirthTime, r.provenance.hasWarned = err == nil, err != nil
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
