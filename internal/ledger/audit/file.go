package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/kernwick/kernwick/internal/storage/store"
)

const filePrefix, fileSuffix, unknownSuffix = "audit-", ".log", ".unknown"

var errVersion = errors.New("unsupported format version")

// logFile is one file: a header, blocks of consecutive events of one epoch and, once it is sealed, an index.
type logFile struct {
	name string
	size int64
	Range
	// missingIndex is not nil if an earlier process left the file unsealed.
	missingIndex *fileIndex
}

// formatFileName returns a name that sorts by the position of the file's first event.
func formatFileName(first Position) string {
	return fmt.Sprintf("%s%016x-%016x%s", filePrefix, uint64(first.Epoch), first.Number, fileSuffix)
}

// loadFile describes an existing file.
func loadFile(files store.FS, name string) (loaded logFile, err error) {
	file, err := files.Open(name)
	if err != nil {
		return loaded, err
	}
	defer file.Close()
	loaded.name = name
	if loaded.size, err = file.Size(); err != nil {
		return loaded, err
	}
	header := make([]byte, len(fileHeader))
	if _, err := file.ReadAt(header, 0); err == nil && string(header[:magicBytes]) == fileHeader[:magicBytes] && string(header) != fileHeader {
		return loaded, fmt.Errorf("%w %d", errVersion, binary.LittleEndian.Uint32(header[magicBytes:]))
	}
	index := loaded.readIndex(file)
	if index == nil {
		index = loaded.rebuildIndex(file)
		loaded.missingIndex = index
	}
	loaded.Range = index.Range
	return loaded, nil
}

// readIndex returns nil unless the file ends with an intact index.
func (f *logFile) readIndex(file store.File) *fileIndex {
	var field [indexOffsetBytes]byte
	if _, err := file.ReadAt(field[:], max(f.size-indexOffsetBytes, 0)); err != nil {
		return nil
	}
	index, err := readFrame[fileIndex](io.NewSectionReader(file, int64(binary.LittleEndian.Uint32(field[:])), f.size))
	if err != nil {
		return nil
	}
	return index
}

func (f *logFile) rebuildIndex(file store.File) *fileIndex {
	index := &fileIndex{}
	for intact := range f.readBlocks(file) {
		events, err := intact.decodeEvents()
		if err != nil {
			break
		}
		index.Range.extendRange(intact.Range)
		for i := range events {
			index.addMessage(events[i].Message)
		}
	}
	return index
}

// readBlocks yields the blocks before the first one that is torn, damaged or not consecutive.
func (f *logFile) readBlocks(file store.File) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		source := bufio.NewReaderSize(io.NewSectionReader(file, int64(len(fileHeader)), f.size), blockBytes)
		for last := (Position{}); ; {
			next, err := readFrame[block](source)
			if err != nil || last != (Position{}) && next.Range.Previous != last || !yield(next) {
				return
			}
			last = next.Range.Last
		}
	}
}

// appendSeal appends the end of a file whose blocks take f.size bytes.
func (f *logFile) appendSeal(buffer []byte, index *fileIndex) []byte {
	return binary.LittleEndian.AppendUint32(appendFrame(buffer, index), uint32(f.size))
}

func (f *logFile) sealFile(files store.FS, index *fileIndex) error {
	return f.appendBytes(files, f.appendSeal(nil, index))
}

// ensureDurable replaces a file that an earlier process left unsealed with a sealed copy. If the
// sync of its last block failed, that block is readable, but no further sync of the file stores it.
func (f *logFile) ensureDurable(files store.FS) error {
	if f.missingIndex == nil {
		return nil
	}
	content, err := store.ReadFile(files, f.name)
	if err != nil {
		return err
	}
	content = f.appendSeal(content, f.missingIndex)
	if err = store.ReplaceFile(files, f.name, content); err == nil {
		f.size, f.missingIndex = int64(len(content)), nil
	}
	return err
}

// appendBytes makes data durable. It creates the file if f.size is 0.
func (f *logFile) appendBytes(files store.FS, data []byte) error {
	open := files.Open
	if f.size == 0 {
		open, data = files.Create, append([]byte(fileHeader), data...)
	}
	file, err := open(f.name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.WriteAt(data, f.size); err == nil {
		err = file.Sync()
	}
	if err == nil && f.size == 0 {
		err = files.SyncDirectory()
	}
	if err == nil {
		f.size += int64(len(data))
	}
	return err
}
