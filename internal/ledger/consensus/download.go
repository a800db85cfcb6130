package consensus

import (
	"errors"
	"math/bits"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A follower fetches a snapshot in batches of chunks, so that both sides hold one batch in memory.
// The leader keeps no state for it, and repeats its offer with every heartbeat.
const (
	chunkBytes = 64 << 10
	// batchBytes has one chunk for each bit of fetchBody.mask.
	batchBytes        = 32 * chunkBytes
	maxFetchDoublings = 4
)

// download is a snapshot that this node is fetching.
type download struct {
	source   *peer
	sourceID uint64
	index    uint64
	size     uint64
	// batch is the part of the file at offset. missingMask has a bit for each absent chunk of it.
	offset      uint64
	batch       []byte
	missingMask uint32
	progressAt  monotonic.Time
	// probeMask has the chunk that was requested again after a timeout, and probeCount counts those requests.
	probeMask  uint32
	probeCount int
}

// downloader fetches the snapshot that a leader offers.
type downloader struct {
	machine   StateMachine
	files     store.FS
	storage   *storage
	replica   *replica
	jobs      *jobRunner
	peers     *peerTable
	snapshots *snapshotter

	// download is nil unless one is in progress.
	download *download
}

func (d *downloader) cancelDownload() { d.download = nil }

// handleSnapshotOffer handles a MsgSnap, which the library never sees.
func (d *downloader) handleSnapshotOffer(now monotonic.Time, source *peer, message *pb.Message) error {
	metadata := message.GetSnapshot().GetMetadata()
	offered := position{term: metadata.GetTerm(), index: metadata.GetIndex()}
	reader := codec.NewReader(message.GetSnapshot().GetData())
	size := reader.Bounded(maxSnapshotBytes)
	if err := reader.Finish(); err != nil || message.GetTerm() != d.storage.term {
		return err
	}
	current := d.download
	switch {
	case offered.index <= d.storage.commit || d.storage.hasEntry(offered):
		// An empty append at that position makes the library acknowledge it.
		d.download = nil
		return d.replica.node.Step(&pb.Message{
			Type: pb.MsgApp.Enum(), From: message.From, To: message.To, Term: message.Term,
			LogTerm: &offered.term, Index: &offered.index, Commit: &offered.index,
		})
	case !d.snapshots.canStartActivity(now):
	case current == nil || current.sourceID != message.GetFrom() || current.index < offered.index ||
		current.index == offered.index && current.size != size:
		d.download = &download{source: source, sourceID: message.GetFrom(), index: offered.index, size: size}
		d.startBatch(now, 0)
	case !isRecent(now, current.progressAt, fetchTimeout<<min(current.probeCount, maxFetchDoublings)):
		// The chunks may only be queued on a slow link, so the probe is for the last one alone. Its arrival proves the others lost.
		current.probeMask = 1 << bits.Len32(current.missingMask>>1)
		current.probeCount++
		d.requestChunks(now, current.probeMask)
	}
	return nil
}

func (d *downloader) startBatch(now monotonic.Time, offset uint64) {
	current := d.download
	length := int(min(current.size-offset, batchBytes))
	current.offset, current.batch = offset, slices.Grow(current.batch[:0], length)[:length]
	current.missingMask = 1<<((len(current.batch)+chunkBytes-1)/chunkBytes) - 1
	current.probeMask = 0
	d.requestChunks(now, current.missingMask)
}

func (d *downloader) requestChunks(now monotonic.Time, mask uint32) {
	current := d.download
	current.progressAt = now
	d.peers.sendMessage(now, current.source, current.sourceID, fetchBody{index: current.index, offset: current.offset, mask: mask})
}

func (s *snapshotter) handleSnapshotCorrupt(index uint64) {
	if index != 0 && index == s.storage.snapshot.index {
		s.isFileCorrupt = true
	}
}

func (d *downloader) handleChunk(now monotonic.Time, sourceID uint64, chunk chunkBody) {
	current := d.download
	if current == nil || current.sourceID != sourceID || current.index != chunk.index {
		return
	}
	start := chunk.offset - current.offset
	bit := uint32(1) << (start / chunkBytes)
	if start%chunkBytes != 0 || current.missingMask&bit == 0 || len(chunk.data) != min(len(current.batch)-int(start), chunkBytes) {
		return
	}
	copy(current.batch[start:], chunk.data)
	current.missingMask &^= bit
	current.progressAt, current.probeCount = now, 0
	if current.missingMask == 0 {
		d.storeBatch(current)
	} else if bit == current.probeMask {
		d.requestChunks(now, current.missingMask)
	}
}

// storeBatch writes a complete batch, and after the last one makes the file the current snapshot.
func (d *downloader) storeBatch(current *download) {
	if d.snapshots.activity != snapshotIdle || current.index <= d.storage.commit {
		d.download = nil
		return
	}
	d.snapshots.activity = snapshotReplacing
	files, endOffset := d.files, current.offset+uint64(len(current.batch))
	var err error
	d.jobs.runJob(func() { err = writeBatch(files, current.batch, current.offset) }, func(now monotonic.Time) {
		switch {
		case err == nil && endOffset == current.size:
			d.prepareRestore(current)
		case !d.snapshots.finishSnapshotActivity(now, err):
			d.download = nil
		case d.download == current:
			d.startBatch(now, endOffset)
		}
	})
}

// prepareRestore saves what only the log holds, and then restores a complete download.
func (d *downloader) prepareRestore(current *download) {
	d.snapshots.prepareReplacement(func(now monotonic.Time, err error) {
		if err == nil {
			d.restoreDownload(now, current, maxAttachmentFetchCount)
		} else {
			d.download = nil
			d.snapshots.finishSnapshotActivity(now, err)
		}
	})
}

// restoreDownload makes the downloaded file the current snapshot. It fetches missing attachments up to fetchCount times.
func (d *downloader) restoreDownload(now monotonic.Time, current *download, fetchCount int) {
	finishDownload := func(now monotonic.Time, err error) bool {
		d.download = nil
		return d.snapshots.finishSnapshotActivity(now, err)
	}
	if d.download != current || current.index <= d.storage.commit {
		finishDownload(now, nil)
		return
	}
	files, restore := d.files, d.machine.PrepareRestore()
	var restored restoredSnapshot
	var err error
	d.jobs.runJob(func() {
		restored, err = restoreSnapshotFile(files, downloadFileName, restore)
		if err == nil {
			err = publishSnapshotFile(files, downloadFileName)
		}
	}, func(now monotonic.Time) {
		getAttachments(d.machine).FinishRestore()
		if errors.Is(err, errSnapshotCorrupt) {
			d.peers.sendMessage(now, current.source, current.sourceID, snapshotCorruptBody{index: current.index})
		}
		if errors.Is(err, ErrAttachmentsMissing) && fetchCount > 0 {
			isNeeded := func() bool { return d.download == current }
			getAttachments(d.machine).FetchAttachments(now, current.source.name, isNeeded, func(now monotonic.Time, err error) {
				if err == nil {
					d.restoreDownload(now, current, fetchCount-1)
				} else {
					finishDownload(now, err)
				}
			})
		} else if finishDownload(now, err) {
			d.snapshots.adoptSnapshot(now, restored)
		}
	})
}

// writeBatch syncs each batch, so that no single sync of the whole file delays those of the log.
func writeBatch(files store.FS, batch []byte, offset uint64) error {
	open := files.Open
	if offset == 0 {
		open = files.Create
	}
	file, err := open(downloadFileName)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(batch, int64(offset)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
