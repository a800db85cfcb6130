package consensus

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Replay receives the snapshot and the entries of a stored log.
type Replay struct {
	Logger          *slog.Logger
	Restore         func(io.Reader) error
	Apply           func(data []byte)
	ApplyElection   func()
	ApplyResumption func(Resumption)

	// Run sets the other fields. Voters has those of each membership that is not known to be superseded.
	LastTerm, LastIndex uint64
	Voters              []string
}

// Run applies every entry, committed or not, as the cold start does that continues this log.
func (r *Replay) Run(files store.FS) error {
	restore := func(state io.Reader) (func(monotonic.Time), error) { return nil, r.Restore(state) }
	restored, err := restoreSnapshotFile(files, snapshotFileName, restore)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored, err := openStorage(&Config{FS: files, Logger: r.Logger}, restored.snapshotInfo)
	if err != nil {
		return err
	}
	last := stored.getLast()
	r.LastTerm, r.LastIndex = last.term, last.index
	r.addVoters(restored.members)
	if last.index == stored.snapshot.index {
		return nil
	}
	entries, err := stored.Entries(stored.snapshot.index+1, last.index+1, maxSnapshotBytes)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = r.applyEntry(entries[i], stored.commit)
	}
	return err
}

func (r *Replay) addVoters(members membership) {
	for _, voter := range members.listVoters() {
		r.Voters = append(r.Voters, voter.Name)
	}
}

// applyEntry is Group.applyEntry without a group.
func (r *Replay) applyEntry(entry *pb.Entry, commitIndex uint64) error {
	if entry.GetType() == pb.EntryNormal {
		if len(entry.GetData()) > 0 {
			r.Apply(entry.GetData())
		} else {
			r.ApplyElection()
		}
		return nil
	}
	change, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	if entry.GetIndex() <= commitIndex || change.kind == changeForced {
		r.Voters = nil
	}
	r.addVoters(change.members)
	if change.kind != changeOrdinary {
		r.ApplyResumption(Resumption{
			Nonce: change.nonce, Generation: getGeneration(entry.GetTerm()),
			IsForced: change.kind == changeForced, Voters: change.members.listVoters(),
		})
	}
	return nil
}
