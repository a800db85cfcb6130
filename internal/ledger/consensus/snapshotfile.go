package consensus

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A snapshot file is
//
//	magic | header length (uint32) | position | membership | state | CRC-32C of all that (uint32)
//
// with little-endian fixed-width integers. It is written under another name and then renamed.
const (
	snapshotMagic       = "KWSNAP01"
	snapshotFileName    = "raft.snapshot"
	writtenFileName     = "raft.snapshot.written"
	downloadFileName    = "raft.snapshot.download"
	snapshotPrefixBytes = len(snapshotMagic) + 4
	maxHeaderBytes      = 16 << 10
	maxSnapshotBytes    = 1 << 40
	fileBufferBytes     = 64 << 10
)

var (
	errSnapshotCorrupt = errors.New("snapshot file is corrupt")
	castagnoliTable    = crc32.MakeTable(crc32.Castagnoli)
)

// snapshotInfo describes a snapshot file. Index 0 stands for the genesis state, which has no file.
type snapshotInfo struct {
	position
	members membership
	size    uint64
}

// restoredSnapshot is a decoded snapshot that waits to replace the state.
type restoredSnapshot struct {
	snapshotInfo
	install func(now monotonic.Time)
}

// writeSnapshotFile durably replaces the snapshot file, and returns its size.
func writeSnapshotFile(files store.FS, info snapshotInfo, writeState func(io.Writer) error) (uint64, error) {
	file, err := files.Create(writtenFileName)
	if err != nil {
		return 0, err
	}
	size, err := encodeSnapshot(file, info, writeState)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return 0, errors.Join(err, removeFile(files, writtenFileName))
	}
	return size, publishSnapshotFile(files, writtenFileName)
}

func encodeSnapshot(file io.WriterAt, info snapshotInfo, writeState func(io.Writer) error) (uint64, error) {
	output, checksum := io.NewOffsetWriter(file, 0), crc32.New(castagnoliTable)
	buffered := bufio.NewWriterSize(io.MultiWriter(output, checksum), fileBufferBytes)
	header := appendMembership(appendPosition(nil, info.position), info.members)
	// A bufio.Writer keeps its first error for Flush.
	_, _ = buffered.Write(append(binary.LittleEndian.AppendUint32([]byte(snapshotMagic), uint32(len(header))), header...))
	if err := errors.Join(writeState(buffered), buffered.Flush()); err != nil {
		return 0, err
	}
	if err := binary.Write(output, binary.LittleEndian, checksum.Sum32()); err != nil {
		return 0, err
	}
	size, err := output.Seek(0, io.SeekCurrent)
	return uint64(size), err
}

func publishSnapshotFile(files store.FS, name string) error {
	if err := files.Rename(name, snapshotFileName); err != nil {
		return err
	}
	return files.SyncDirectory()
}

func removeFile(files store.FS, name string) error {
	if err := files.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// restoreSnapshotFile verifies a file before the state machine sees any of it, and then decodes it.
func restoreSnapshotFile(files store.FS, name string, restore Restorer) (restoredSnapshot, error) {
	file, err := files.Open(name)
	if err != nil {
		return restoredSnapshot{}, err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	size, err := file.Size()
	if err != nil {
		return restoredSnapshot{}, err
	}
	info, state, err := decodeSnapshot(file, size)
	if err != nil {
		return restoredSnapshot{}, err
	}
	install, err := restore(bufio.NewReaderSize(state, fileBufferBytes))
	if err != nil {
		return restoredSnapshot{}, fmt.Errorf("restore the snapshot at index %d: %w", info.index, err)
	}
	return restoredSnapshot{snapshotInfo: info, install: install}, nil
}

// decodeSnapshot verifies the checksum, and returns the header and a reader of the state.
func decodeSnapshot(file io.ReaderAt, size int64) (snapshotInfo, io.Reader, error) {
	contentBytes := size - crc32.Size
	if contentBytes < int64(snapshotPrefixBytes) {
		return snapshotInfo{}, nil, fmt.Errorf("%w: size is %d bytes", errSnapshotCorrupt, size)
	}
	checksum := crc32.New(castagnoliTable)
	var expected uint32
	_, err := io.Copy(checksum, io.NewSectionReader(file, 0, contentBytes))
	err = errors.Join(err, binary.Read(io.NewSectionReader(file, contentBytes, crc32.Size), binary.LittleEndian, &expected))
	if err != nil {
		return snapshotInfo{}, nil, err
	}
	if actual := checksum.Sum32(); actual != expected {
		return snapshotInfo{}, nil, fmt.Errorf("%w: checksum is %08x, expected %08x", errSnapshotCorrupt, actual, expected)
	}
	content := io.NewSectionReader(file, 0, contentBytes)
	info, err := readSnapshotHeader(content)
	info.size = uint64(size)
	return info, content, err
}

func readSnapshotHeader(content io.Reader) (snapshotInfo, error) {
	var prefix [snapshotPrefixBytes]byte
	if _, err := io.ReadFull(content, prefix[:]); err != nil {
		return snapshotInfo{}, err
	}
	magic, length := string(prefix[:len(snapshotMagic)]), binary.LittleEndian.Uint32(prefix[len(snapshotMagic):])
	if magic != snapshotMagic || length > maxHeaderBytes {
		return snapshotInfo{}, fmt.Errorf("snapshot format %q with a header of %d bytes is not supported", magic, length)
	}
	header := make([]byte, length)
	if _, err := io.ReadFull(content, header); err != nil {
		return snapshotInfo{}, err
	}
	reader := codec.NewReader(header)
	info := snapshotInfo{position: readPosition(&reader), members: readMembership(&reader)}
	return info, reader.Finish()
}
