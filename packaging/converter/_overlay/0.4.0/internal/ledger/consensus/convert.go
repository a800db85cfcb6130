package consensus

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Replay receives the snapshot and the entries of a stored log.
type Replay struct {
	Logger          *slog.Logger
	Restore         func(io.Reader) error
	Apply           func(data []byte)
	ApplyElection   func()
	ApplyResumption func(Resumption) error

	// Run sets the other fields. Last is the last applied entry.
	Last history.Position
	// Voters has those of each membership that is not known to be superseded.
	Voters         []string
	HasLostEntries bool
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
	r.Last, r.HasLostEntries = history.Position{Term: stored.snapshot.term, Index: stored.snapshot.index}, stored.hasLostEntries
	r.addVoters(restored.members)
	for lastIndex := stored.getLast().index; r.Last.Index < lastIndex && err == nil; {
		var entries []*pb.Entry
		entries, err = stored.Entries(r.Last.Index+1, lastIndex+1, maxSnapshotBytes)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = r.applyEntry(entries[i], stored.commit)
			r.Last = history.Position{Term: entries[i].GetTerm(), Index: entries[i].GetIndex()}
		}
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
	if entry.GetIndex() <= commitIndex || change.kind == changeFounding {
		r.Voters = nil
	}
	if r.addVoters(change.members); change.kind == changeOrdinary {
		return nil
	}
	return r.ApplyResumption(Resumption{Founding: change.founding, Base: r.Last})
}
