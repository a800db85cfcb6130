package ledger

import (
	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store"
)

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
	isCopy, hasBirthTime := voterrecord.ReadProvenance(files)
	return provenance{isCopy: isCopy, hasBirthTime: hasBirthTime}
}

// finishProvenance follows the write that accompanies the charter file.
func (r *Replica) finishProvenance(err error) {
	if err != nil && !r.provenance.hasWarned {
		r.config.Logger.Warn("cannot mark the ledger's files, so a restored copy of them may go unnoticed", "error", err)
	}
	r.provenance.hasBirthTime, r.provenance.hasWarned = err == nil, err != nil
}

// touchProvenance replaces the file along with the log, since rsync restores only the files that have changed, and cp keeps the birth time of one that it overwrites.
func (r *Replica) touchProvenance(now monotonic.Time) {
	p, files := &r.provenance, r.config.FS
	if !p.hasBirthTime || p.isWriting || p.touchedIndex == r.group.AppliedIndex() || !p.touchTimer.IsDue(now, provenanceTouchInterval) {
		return
	}
	p.touchedIndex, p.isWriting = r.group.AppliedIndex(), true
	// The log reports a failing disk.
	r.config.Submit(job.Job{Run: func() { _ = voterrecord.WriteProvenance(files) }, Finish: func(monotonic.Time) { p.isWriting = false }})
}
