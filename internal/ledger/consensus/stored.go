package consensus

import (
	"errors"
	"io"
	"io/fs"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ReadStored inspects the files of a group without changing them. It passes the state of an intact snapshot
// to readState, and returns the proposals that follow it in the log, whether or not they are committed.
func ReadStored(files store.FS, readState func(io.Reader) error) (proposals [][]byte, err error) {
	restored, err := restoreSnapshotFile(files, snapshotFileName, func(state io.Reader) (func(monotonic.Time), error) { return nil, readState(state) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errSnapshotCorrupt) && !store.IsMediaError(err) {
		return nil, err
	}
	stored, err := openStorage(&Config{FS: store.WithoutWrites(files)}, restored.snapshotInfo)
	if err != nil {
		return nil, err
	}
	proposals, err = stored.listProposals()
	return proposals, errors.Join(err, stored.log.Close())
}

// listProposals returns the proposals that follow the snapshot.
func (s *storage) listProposals() (proposals [][]byte, err error) {
	var entries []*pb.Entry
	if last := s.getLast(); last.index > s.snapshot.index {
		entries, err = s.Entries(s.snapshot.index+1, last.index+1, maxSnapshotBytes)
	}
	for _, entry := range entries {
		if entry.GetType() == pb.EntryNormal && len(entry.GetData()) > 0 {
			proposals = append(proposals, entry.GetData())
		}
	}
	return proposals, err
}
