package ledger

import (
	"cmp"
	"errors"
	"strings"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Only the converter reads the log of an earlier release. Its files stay until an operator has resumed the site.

// AwaitsUpgrade reports whether the replica's files have such a log, and its state no history that has replaced it.
// The Host must keep every stored payload meanwhile, since no state refers to them.
func (r *Replica) AwaitsUpgrade() bool {
	v := &r.standing
	// A gateway that a later history does not list will never get a state.
	isExcluded := v.gossiped.History().Number > v.getReleasedRecord().Charter.History.Number && v.gossipedVoters != nil && !r.isListed()
	return v.hasReleasedLog && !r.state.HasEpoch() && !isExcluded
}

// mustReportReleasedLog reports whether a later history has begun without this gateway and the log that it still has.
func (r *Replica) mustReportReleasedLog() bool {
	v := &r.standing
	hasGivenUpLog := v.record.Released != nil && v.record.Released.LogName == ""
	return v.hasReleasedLog && !hasGivenUpLog && !v.isReleasedLogReported && v.record.LogCount == 0 &&
		v.gossiped.History().Number > v.getReleasedRecord().Charter.History.Number
}

// reportReleasedLog lets the leader return to held, since only the converter could tell where that log ends.
func (r *Replica) reportReleasedLog(now monotonic.Time) {
	if r.mustReportReleasedLog() {
		r.sendSupersededLog(now, &protocol.SupersededLog{IsReleased: true}, func(monotonic.Time) { r.standing.isReleasedLogReported = true })
	}
}

// getReleasedRecord is zero for a release without histories.
func (v *voterStanding) getReleasedRecord() voterrecord.Record {
	if v.record.Released == nil {
		return voterrecord.Record{}
	}
	return *v.record.Released
}

// removeReleasedLog makes one attempt in each process.
func (r *Replica) removeReleasedLog() {
	if !r.standing.hasReleasedLog || !r.state.HasEpoch() || !r.state.Phase.IsServing() {
		return
	}
	r.standing.hasReleasedLog = false
	var err error
	files := r.config.FS
	r.config.Submit(job.Job{
		Run: func() { err = removeSelectedFiles(files, voterrecord.IsReleasedFile) },
		Finish: func(monotonic.Time) {
			if err != nil {
				r.config.Logger.Warn("cannot delete the log of the earlier release; the next start tries again", "error", err)
			} else {
				r.config.Logger.Info("deleted the log of the earlier release")
			}
		},
	})
}

// RemoveFiles durably deletes the files whose names start with prefix. It blocks.
func RemoveFiles(files store.FS, prefix string) error {
	return removeSelectedFiles(files, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

func removeSelectedFiles(files store.FS, isSelected func(name string) bool) error {
	names, err := files.List()
	for _, name := range names {
		if isSelected(name) {
			err = errors.Join(err, files.Remove(name))
		}
	}
	return cmp.Or(err, files.SyncDirectory())
}
