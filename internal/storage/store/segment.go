package store

import "github.com/kernwick/kernwick/internal/base/monotonic"

// Zero filling ahead of small writes lets most syncs skip the file system's
// metadata (journal/decisions/storage.md). Large writes amortize that cost themselves.
const (
	zeroFillBytes = 256 << 10
	// The fill writes every byte twice to save one page per sync, so it stops once the mean write exceeds
	// maxSmallWriteBytes. A log under load then gives its disk half the work (journal/measurements/saturation.md).
	maxSmallWriteBytes = 2 * pageBytes
	// meanWriteWeight is the inverse weight of one write in that mean.
	meanWriteWeight = 4
	// zeroWriteBytes is the size of each zero write, and so of the kernel's folios.
	// Smaller ones need more calls, and larger ones cost more CPU in every later sync.
	zeroWriteBytes = 32 << 10
	pageBytes      = 4 << 10
)

// maxSyncBytes bounds one sync, and so the time for which a large payload keeps
// the disk from an urgent sync of another log.
const maxSyncBytes = 512 << 10

var zeroBytes [zeroWriteBytes]byte

// segment is one file of a log. Only the newest segment is written, and only by one job at a time.
type segment struct {
	id   uint64
	name string
	file File
	// fileBytes is the length of the file, with zero fill. The write job owns it.
	fileBytes int64
	// meanWriteBytes is a moving average. The write job owns it.
	meanWriteBytes int
	// spareCount is the number of following IDs whose empty file has a durable directory entry.
	spareCount uint64

	// syncedBytes is the end of the last durable frame.
	syncedBytes int64
	// liveBytes is the size of the frames whose records point to this segment.
	liveBytes int64
	// records were stored here. Some have been moved or reclaimed since.
	records []*Record
	// pinCount is the number of readers and unfinished copies that need the file.
	pinCount int
	// isIndexed means that no job will write an index from records, and isCompacted that a compaction has chosen the segment.
	isIndexed, isCompacted bool
	// isUnreadable means that Open could not read all of the file, so an index would omit records.
	isUnreadable bool
	// detachedCount counts the live records that are detached, and staleCount the detached ones that records still has.
	detachedCount, staleCount int
	// compactableAt postpones compaction after a failed read.
	compactableAt monotonic.Time
}

// attachRecord makes the frame whose body is at offset the location of record.
func (s *segment) attachRecord(record *Record, offset int64) {
	record.detachFromSegment()
	record.segment, record.offset = s, offset
	s.liveBytes += record.getFrameBytes()
	s.records = append(s.records, record)
}

// detachFromSegment makes the current copy of the record garbage.
func (r *Record) detachFromSegment() {
	if r.segment != nil {
		r.segment.liveBytes -= r.getFrameBytes()
	}
	r.segment, r.batch = nil, nil
}

// createFile makes the file, with its header and a durable directory entry, and the spares for its successors.
func (s *segment) createFile(config *Config) error {
	if err := s.startFile(config.FS.Create); err != nil {
		return err
	}
	for ; s.spareCount < config.SpareSegmentCount; s.spareCount++ {
		spare, err := config.FS.Create(formatSegmentName(config.Name, s.id+s.spareCount+1))
		if err != nil || spare.Close() != nil {
			break // This segment does not need them.
		}
	}
	return config.FS.SyncDirectory()
}

// startFile writes the header to the empty file that open returns.
func (s *segment) startFile(open func(name string) (File, error)) error {
	file, err := open(s.name)
	if err != nil {
		return err
	}
	s.file = file
	_, err = file.WriteAt(encodeSegmentHeader(formatVersion), 0)
	return err
}

// writeFrames stores up to maxSyncBytes of frames at offset and syncs them. Zero fill stops at limit.
func (s *segment) writeFrames(frames []byte, offset, limit int64) error {
	if count, err := s.file.WriteAt(frames, offset); err != nil {
		s.fileBytes = max(s.fileBytes, offset+int64(count))
		return err
	}
	s.meanWriteBytes += (len(frames) - s.meanWriteBytes) / meanWriteWeight
	if end := offset + int64(len(frames)); end > s.fileBytes {
		s.fileBytes = end
		writeBytes := min(max(limit/32/pageBytes, 1)*pageBytes, zeroWriteBytes) // A small segment must not overshoot its limit by far.
		for max(len(frames), s.meanWriteBytes) <= maxSmallWriteBytes && s.fileBytes < min(end+min(limit/8, zeroFillBytes), limit) {
			count, err := s.file.WriteAt(zeroBytes[s.fileBytes%writeBytes:writeBytes], s.fileBytes)
			if err != nil {
				return err
			}
			s.fileBytes += int64(count)
		}
	}
	return s.file.Sync()
}

// writeSeal records that the last batch, which ends at syncedBytes, is durable. The
// seal only sharpens the diagnosis of later damage, so it needs no sync and may fail.
func (s *segment) writeSeal(syncedBytes int64) {
	header := make([]byte, frameHeaderBytes)
	frame{syncedBytes: uint32(syncedBytes)}.encode(header, s.id, syncedBytes)
	_, _ = s.file.WriteAt(header, syncedBytes)
}

func (s *segment) closeFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
