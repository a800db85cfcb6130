package consensus

import (
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// snapshotServer sends chunks of the snapshot file to the downloaders of other nodes.
type snapshotServer struct {
	files     store.FS
	logger    *slog.Logger
	storage   *storage
	jobs      *jobRunner
	peers     *peerTable
	snapshots *snapshotter

	// spareBatch is the buffer for the next fetch of an unfinished download.
	spareBatch []byte
}

// handleFetch reads the requested chunks in a job and sends them.
func (s *snapshotServer) handleFetch(now monotonic.Time, target *peer, targetID uint64, request fetchBody) {
	snapshot, files := s.storage.snapshot, s.files
	if request.index != snapshot.index || request.offset >= snapshot.size ||
		target.isFetchRunning || s.snapshots.activity != snapshotIdle {
		return
	}
	target.isFetchRunning = true
	length := int(min(snapshot.size-request.offset, batchBytes))
	batch := slices.Grow(s.spareBatch, length)[:length]
	s.spareBatch = nil
	var err error
	s.jobs.runJob(func() { err = readFileRange(files, batch, request.offset) }, func(now monotonic.Time) {
		target.isFetchRunning = false
		if err != nil {
			s.logger.Warn("cannot read the Raft snapshot", "error", err)
			s.snapshots.handleSnapshotCorrupt(request.index)
			return
		}
		for start, mask := 0, request.mask; start < len(batch); start, mask = start+chunkBytes, mask>>1 {
			if mask&1 != 0 {
				data := batch[start:min(start+chunkBytes, len(batch))]
				s.peers.sendMessage(now, target, targetID, chunkBody{index: request.index, offset: request.offset + uint64(start), data: data})
			}
		}
		if request.offset+batchBytes < snapshot.size {
			s.spareBatch = batch[:0]
		}
	})
}

func readFileRange(files store.FS, batch []byte, offset uint64) error {
	file, err := files.Open(snapshotFileName)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, int64(offset), int64(len(batch))), batch)
	return errors.Join(err, file.Close())
}
