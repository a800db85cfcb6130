package ledger

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// provenanceFileName is a file that contains its own birth time, which a copy of it does not have.
const provenanceFileName = "provenance"

// provenance tells whether a replica's files were restored from a backup. A ledger that resumes from such files
// counts its history as lost, without waiting for a witness. See journal/bug-k6-restored-voters.md.
type provenance struct {
	// isCopy and needsFile last until the replica is current. isResumed means that this replica has proposed an epoch meanwhile.
	isCopy, needsFile, isResumed bool
}

func readProvenance(files store.FS) provenance {
	birthTime, err := store.GetBirthTime(files, provenanceFileName)
	if err != nil {
		return provenance{needsFile: errors.Is(err, fs.ErrNotExist)}
	}
	content, err := store.ReadFile(files, provenanceFileName)
	isOriginal := err == nil && slices.Equal(content, codec.AppendUint(nil, birthTime))
	return provenance{isCopy: !isOriginal && len(content) > 0, needsFile: !isOriginal}
}

func (r *Replica) advanceProvenance(now monotonic.Time) {
	p := &r.provenance
	if !p.needsFile {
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
	*p = provenance{}
	var err error
	r.config.Submit(job.Job{Run: func() { err = writeProvenance(r.config.FS) }, Finish: func(monotonic.Time) {
		if err != nil {
			r.config.Logger.Warn("cannot mark the ledger's files, so a restored copy of them may go unnoticed", "error", err)
		}
	}})
}

func writeProvenance(files store.FS) error {
	file, err := files.Create(provenanceFileName)
	if err != nil {
		return err
	}
	birthTime, err := store.GetBirthTime(files, provenanceFileName)
	if err == nil {
		_, err = file.WriteAt(codec.AppendUint(nil, birthTime), 0)
	}
	return errors.Join(err, file.Sync(), file.Close(), files.SyncDirectory())
}
