package consensus

import (
	"errors"
	"io"
	"math/bits"
	"slices"
	"time"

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
	batchBytes = 32 * chunkBytes
	// fetchTimeout is how long a follower waits for a chunk before it probes. It doubles with each unanswered probe.
	fetchTimeout      = time.Second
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

// handleSnapshotOffer handles a MsgSnap, which the library never sees.
func (g *Group) handleSnapshotOffer(now monotonic.Time, source *peer, message *pb.Message) error {
	metadata := message.GetSnapshot().GetMetadata()
	offered := position{term: metadata.GetTerm(), index: metadata.GetIndex()}
	reader := codec.NewReader(message.GetSnapshot().GetData())
	size := reader.Bounded(maxSnapshotBytes)
	if err := reader.Finish(); err != nil || message.GetTerm() != g.storage.term {
		return err
	}
	current := g.download
	switch {
	case offered.index <= g.storage.commit || g.storage.hasEntry(offered):
		// An empty append at that position makes the library acknowledge it.
		g.download = nil
		return g.node.Step(&pb.Message{
			Type: pb.MsgApp.Enum(), From: message.From, To: message.To, Term: message.Term,
			LogTerm: &offered.term, Index: &offered.index, Commit: &offered.index,
		})
	case g.snapshots.activity != snapshotIdle || now < g.snapshots.retryAt:
	case current == nil || current.sourceID != message.GetFrom() || current.index < offered.index ||
		current.index == offered.index && current.size != size:
		g.download = &download{source: source, sourceID: message.GetFrom(), index: offered.index, size: size}
		g.startBatch(now, 0)
	case !isRecent(now, current.progressAt, fetchTimeout<<min(current.probeCount, maxFetchDoublings)):
		// The chunks may only be queued on a slow link, so the probe is for the last one alone. Its arrival proves the others lost.
		current.probeMask = 1 << bits.Len32(current.missingMask>>1)
		current.probeCount++
		g.requestChunks(now, current.probeMask)
	}
	return nil
}

func (g *Group) startBatch(now monotonic.Time, offset uint64) {
	current := g.download
	length := int(min(current.size-offset, batchBytes))
	current.offset, current.batch = offset, slices.Grow(current.batch[:0], length)[:length]
	current.missingMask = 1<<((len(current.batch)+chunkBytes-1)/chunkBytes) - 1
	current.probeMask = 0
	g.requestChunks(now, current.missingMask)
}

func (g *Group) requestChunks(now monotonic.Time, mask uint32) {
	current := g.download
	current.progressAt = now
	g.sendMessage(now, current.source, current.sourceID, fetchBody{index: current.index, offset: current.offset, mask: mask})
}

// handleFetch reads the requested chunks in a job and sends them.
func (g *Group) handleFetch(now monotonic.Time, target *peer, targetID uint64, request fetchBody) {
	snapshot, files := g.storage.snapshot, g.config.FS
	if request.index != snapshot.index || request.offset >= snapshot.size ||
		target.isFetchRunning || g.snapshots.activity != snapshotIdle {
		return
	}
	target.isFetchRunning = true
	length := int(min(snapshot.size-request.offset, batchBytes))
	batch := slices.Grow(g.snapshots.spareBatch, length)[:length]
	g.snapshots.spareBatch = nil
	var err error
	g.runJob(func() { err = readFileRange(files, batch, request.offset) }, func(now monotonic.Time) {
		target.isFetchRunning = false
		if err != nil {
			g.config.Logger.Warn("cannot read the Raft snapshot", "error", err)
			g.handleSnapshotCorrupt(request.index)
			return
		}
		for start, mask := 0, request.mask; start < len(batch); start, mask = start+chunkBytes, mask>>1 {
			if mask&1 != 0 {
				data := batch[start:min(start+chunkBytes, len(batch))]
				g.sendMessage(now, target, targetID, chunkBody{index: request.index, offset: request.offset + uint64(start), data: data})
			}
		}
		if request.offset+batchBytes < snapshot.size {
			g.snapshots.spareBatch = batch[:0]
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

func (g *Group) handleSnapshotCorrupt(index uint64) {
	if index != 0 && index == g.storage.snapshot.index {
		g.snapshots.isFileCorrupt = true
	}
}

func (g *Group) handleChunk(now monotonic.Time, sourceID uint64, chunk chunkBody) {
	current := g.download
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
		g.storeBatch(current)
	} else if bit == current.probeMask {
		g.requestChunks(now, current.missingMask)
	}
}

// storeBatch writes a complete batch, and after the last one makes the file the current snapshot.
func (g *Group) storeBatch(current *download) {
	if g.snapshots.activity != snapshotIdle || current.index <= g.storage.commit {
		g.download = nil
		return
	}
	g.snapshots.activity = snapshotReplacing
	files, endOffset := g.config.FS, current.offset+uint64(len(current.batch))
	var err error
	g.runJob(func() { err = writeBatch(files, current.batch, current.offset) }, func(now monotonic.Time) {
		switch {
		case err == nil && endOffset == current.size:
			g.restoreDownload(now, current, maxAttachmentFetchCount)
		case !g.finishSnapshotActivity(now, err):
			g.download = nil
		case g.download == current:
			g.startBatch(now, endOffset)
		}
	})
}

// restoreDownload makes the downloaded file the current snapshot. It fetches missing attachments up to fetchCount times.
func (g *Group) restoreDownload(now monotonic.Time, current *download, fetchCount int) {
	finishDownload := func(now monotonic.Time, err error) bool {
		g.download = nil
		return g.finishSnapshotActivity(now, err)
	}
	if g.download != current || current.index <= g.storage.commit {
		finishDownload(now, nil)
		return
	}
	files, restore := g.config.FS, g.config.StateMachine.PrepareRestore()
	var restored restoredSnapshot
	var err error
	g.runJob(func() {
		restored, err = restoreSnapshotFile(files, downloadFileName, restore)
		if err == nil {
			err = publishSnapshotFile(files, downloadFileName)
		}
	}, func(now monotonic.Time) {
		g.getAttachments().FinishRestore()
		if errors.Is(err, errSnapshotCorrupt) {
			g.sendMessage(now, current.source, current.sourceID, snapshotCorruptBody{index: current.index})
		}
		if errors.Is(err, ErrAttachmentsMissing) && fetchCount > 0 {
			g.getAttachments().FetchAttachments(now, current.source.name, func() bool { return g.download == current }, func(now monotonic.Time, err error) {
				if err == nil {
					g.restoreDownload(now, current, fetchCount-1)
				} else {
					finishDownload(now, err)
				}
			})
		} else if finishDownload(now, err) {
			g.adoptSnapshot(now, restored)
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
