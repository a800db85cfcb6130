package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// Layout of a segment. docs/internals/storage.md has the byte diagrams.
const (
	formatVersion      = 1
	segmentMagic       = "KWLG"
	segmentHeaderBytes = 12
	frameHeaderBytes   = 25
	segmentSuffix      = ".log"
	// sectorBytes is the unit in which a disk writes atomically.
	sectorBytes = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func formatSegmentName(logName string, id uint64) string {
	return fmt.Sprintf("%s-%016x%s", logName, id, segmentSuffix)
}

// parseSegmentName returns the ID if fileName is a segment of the log logName.
func parseSegmentName(logName, fileName string) (id uint64, isSegment bool) {
	digits := strings.TrimSuffix(strings.TrimPrefix(fileName, logName+"-"), segmentSuffix)
	id, err := strconv.ParseUint(digits, 16, 63)
	return id, err == nil && fileName == formatSegmentName(logName, id)
}

// IsSegmentName reports whether fileName is a segment of the log logName.
func IsSegmentName(logName, fileName string) bool {
	_, isSegment := parseSegmentName(logName, fileName)
	return isSegment
}

func encodeSegmentHeader(version uint32) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), version)
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header))
}

// parseSegmentHeader returns the format version if data starts with an intact header.
func parseSegmentHeader(data []byte) (version uint32, isValid bool) {
	if len(data) < segmentHeaderBytes {
		return 0, false
	}
	version = binary.LittleEndian.Uint32(data[len(segmentMagic):])
	return version, string(data[:segmentHeaderBytes]) == string(encodeSegmentHeader(version))
}

// frame is the header that precedes each record body.
type frame struct {
	bodyChecksum uint32
	size         uint32
	// syncedBytes is the length of the segment that was durable when the frame was written.
	syncedBytes uint32
	// sequence orders the records of a log. It is 0 in a seal, the empty frame that ends a segment.
	sequence uint64
	kind     byte
}

// checksumFrame binds a header to its location, so that stale blocks and frames
// embedded in a body are invalid.
func checksumFrame(header []byte, segmentID uint64, offset int64) uint32 {
	return crc32.Update(uint32(segmentID)*0x9e3779b1+uint32(offset), castagnoli, header[4:frameHeaderBytes])
}

func (f frame) encode(header []byte, segmentID uint64, offset int64) {
	binary.LittleEndian.PutUint32(header[4:], f.bodyChecksum)
	binary.LittleEndian.PutUint32(header[8:], f.size)
	binary.LittleEndian.PutUint32(header[12:], f.syncedBytes)
	binary.LittleEndian.PutUint64(header[16:], f.sequence)
	header[24] = f.kind
	binary.LittleEndian.PutUint32(header, checksumFrame(header, segmentID, offset))
}

// parseFrame parses the header at offset of a segment's content. It does not check the body.
func parseFrame(content []byte, segmentID uint64, offset int64) (parsed frame, isValid bool) {
	if offset+frameHeaderBytes > int64(len(content)) {
		return frame{}, false
	}
	header := content[offset:]
	parsed = frame{
		bodyChecksum: binary.LittleEndian.Uint32(header[4:]),
		size:         binary.LittleEndian.Uint32(header[8:]),
		syncedBytes:  binary.LittleEndian.Uint32(header[12:]),
		sequence:     binary.LittleEndian.Uint64(header[16:]),
		kind:         header[24],
	}
	return parsed, parsed != frame{} && int64(parsed.syncedBytes) <= offset &&
		binary.LittleEndian.Uint32(header) == checksumFrame(header, segmentID, offset)
}
