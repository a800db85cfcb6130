package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// Layout of an index file. docs/internals/storage.md specifies it.
const (
	indexMagic  = "KWINDEX1"
	indexSuffix = ".index"
)

// indexedFrame is a frame as an index describes it. It has no syncedBytes.
type indexedFrame struct {
	scannedFrame
	summary []byte
}

func (f *indexedFrame) getLocation(source *segment) location {
	return location{segment: source, offset: f.offset + frameHeaderBytes, size: f.size, checksum: f.bodyChecksum}
}

func appendIndexEntry(buffer []byte, record *Record, frameOffset int64, summary []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, frameOffset), record.sequence), record.size)
	return codec.AppendBytes(append(codec.AppendUint(buffer, record.checksum), record.kind), summary)
}

func writeIndexFile(files FS, logSegment *segment, content []byte) error {
	file, err := files.Create(logSegment.name + indexSuffix)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(content, computeChecksum(content)), 0)
	return errors.Join(err, file.Close())
}

// readIndexFile returns nil unless the file is intact.
func readIndexFile(files FS, logSegment *segment) []indexedFrame {
	content, err := ReadFile(files, logSegment.name+indexSuffix)
	end := len(content) - crc32.Size
	if err != nil || end < len(indexMagic) || !bytes.HasPrefix(content, []byte(indexMagic)) ||
		computeChecksum(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil
	}
	const typicalEntryBytes = 48
	frames, reader := make([]indexedFrame, 0, end/typicalEntryBytes), codec.NewReader(content[len(indexMagic):end])
	for reader.Len() > 0 {
		var parsed indexedFrame
		parsed.offset, parsed.sequence, parsed.size = int64(reader.Uint32()), reader.Uint(), reader.Uint32()
		parsed.bodyChecksum, parsed.kind, parsed.summary = reader.Uint32(), reader.Byte(), reader.Bytes()
		frames = append(frames, parsed)
	}
	if reader.Err() != nil || len(frames) == 0 {
		return nil
	}
	return frames
}

// readIndex also returns nil if the last frame is not in the segment, as after a restore of only one of the files.
func readIndex(files FS, logSegment *segment) []indexedFrame {
	frames := readIndexFile(files, logSegment)
	if frames == nil {
		return nil
	}
	if _, err := frames[len(frames)-1].getLocation(logSegment).readBody(nil); err != nil {
		return nil
	}
	return frames
}
