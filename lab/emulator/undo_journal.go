package emulator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	journalHeaderBytes = 8
	// sectorBytes is the unit that a disk writes atomically.
	sectorBytes = 512
	// maxFileBytes bounds the offsets that a journal may hold.
	maxFileBytes = 1 << 40
)

// undoJournal holds what the unsynced writes of one file replaced. Its header is
// the little-endian offset of the first unsynced record. Each record is written
// before the write that it describes, so a kill cannot leave a write unrecorded.
type undoJournal struct {
	mutex sync.Mutex
	// file is nil after close. Writes to a removed file then need no record.
	file *os.File
	// end is the length of the file. discardedBytes counts what was truncated, so that their sum only grows.
	end, discardedBytes int64
	// committed is the value of that sum up to which records are synced.
	committed int64
}

// undoRecord describes one write.
type undoRecord struct {
	offset, length int64
	previousSize   int64
	// previousData is what the range held, without its trailing zeros.
	previousData []byte
}

func (r *undoRecord) encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(nil, r.offset), r.length)
	return codec.AppendBytes(codec.AppendUint(buffer, r.previousSize), r.previousData)
}

// parseUndoJournal returns the unsynced records and the offset after the last complete one.
func parseUndoJournal(content []byte) (records []undoRecord, end int64) {
	if len(content) < journalHeaderBytes {
		return nil, journalHeaderBytes
	}
	end = int64(min(max(binary.LittleEndian.Uint64(content), journalHeaderBytes), uint64(len(content))))
	for {
		reader := codec.NewReader(content[end:])
		record := undoRecord{
			offset: int64(reader.Bounded(maxFileBytes)), length: int64(reader.Bounded(maxFileBytes)),
			previousSize: int64(reader.Bounded(maxFileBytes)), previousData: reader.Bytes(),
		}
		if reader.Err() != nil || int64(len(record.previousData)) > record.length {
			return records, end
		}
		records, end = append(records, record), int64(len(content)-reader.Len())
	}
}

func openUndoJournal(path string) (*undoJournal, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	journal := &undoJournal{file: file}
	records, end := parseUndoJournal(content)
	journal.end = end
	if len(records) == 0 {
		err = errors.Join(err, journal.discardRecords())
	} else {
		err = errors.Join(err, file.Truncate(end))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return journal, nil
}

// writeAt records what the write replaces, and then writes data to target.
func (j *undoJournal) writeAt(target store.File, data []byte, offset int64) (int, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.file != nil {
		if err := j.appendRecord(target, offset, int64(len(data))); err != nil {
			return 0, err
		}
	}
	return target.WriteAt(data, offset)
}

func (j *undoJournal) appendRecord(target store.File, offset, length int64) error {
	size, err := target.Size()
	if err != nil {
		return err
	}
	previousData := make([]byte, max(0, min(length, size-offset)))
	if _, err := target.ReadAt(previousData, offset); err != nil {
		return err
	}
	record := undoRecord{offset: offset, length: length, previousSize: size, previousData: bytes.TrimRight(previousData, "\x00")}
	byteCount, err := j.file.WriteAt(record.encode(), j.end)
	if err == nil {
		j.end += int64(byteCount)
	}
	return err
}

// commitAfter runs syncFile, and then forgets the writes that preceded it.
func (j *undoJournal) commitAfter(syncFile func() error) error {
	j.mutex.Lock()
	position := j.discardedBytes + j.end
	j.mutex.Unlock()
	if err := syncFile(); err != nil {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.file == nil || position <= j.committed {
		return nil
	}
	j.committed = position
	if position == j.discardedBytes+j.end {
		return j.discardRecords()
	}
	return j.writeHeader(position - j.discardedBytes)
}

func (j *undoJournal) discardRecords() error {
	if err := j.file.Truncate(journalHeaderBytes); err != nil {
		return err
	}
	j.discardedBytes, j.end = j.discardedBytes+j.end-journalHeaderBytes, journalHeaderBytes
	return j.writeHeader(journalHeaderBytes)
}

func (j *undoJournal) writeHeader(firstUnsyncedOffset int64) error {
	_, err := j.file.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(firstUnsyncedOffset)), 0)
	return err
}

func (j *undoJournal) close() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	file := j.file
	j.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// revertWrites undoes all unsynced writes of the file at path, or all after a random sector of a random one.
func revertWrites(path, journalPath string, random *rand.Rand) error {
	content, err := os.ReadFile(journalPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	records, _ := parseUndoJournal(content)
	if len(records) == 0 {
		return nil
	}
	if random.IntN(2) == 0 {
		records = records[random.IntN(len(records)):]
		records[0].simulateTornWrite(random)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	for _, record := range slices.Backward(records) {
		previousData := make([]byte, record.length)
		copy(previousData, record.previousData)
		_, writeErr := file.WriteAt(previousData, record.offset)
		err = errors.Join(err, writeErr, file.Truncate(record.previousSize))
	}
	return errors.Join(err, file.Close())
}

// simulateTornWrite shrinks the record so that the first sectors of its write survive. If the
// write extended the file, either the new length survives too, with zeros, or it does not.
func (r *undoRecord) simulateTornWrite(random *rand.Rand) {
	end := r.offset + r.length
	boundary := max(r.offset, (r.offset+random.Int64N(r.length+1))/sectorBytes*sectorBytes)
	r.previousData = r.previousData[min(boundary-r.offset, int64(len(r.previousData))):]
	r.offset, r.length = boundary, end-boundary
	r.previousSize = max(r.previousSize, [...]int64{boundary, end}[random.IntN(2)])
}
