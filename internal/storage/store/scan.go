package store

import (
	"bytes"
	"fmt"
	"slices"
)

// region is the bytes in [start, end) of a segment.
type region struct{ start, end int64 }

// scannedFrame is an intact frame and the offset of its header.
type scannedFrame struct {
	frame
	offset int64
}

func (f scannedFrame) getEnd() int64 { return f.offset + frameHeaderBytes + int64(f.size) }

// scan is what a segment holds.
type scan struct {
	// frames are the intact records before the torn tail.
	frames  []scannedFrame
	corrupt []region
	// syncedBytes is the length that a later frame proves to have been durable.
	syncedBytes int64
}

// scanSegment parses content. Damage is a torn tail, which ends the segment,
// if it is past syncedBytes and looks like an incomplete write. Otherwise it is corruption.
func scanSegment(content []byte, segmentID uint64) (scan, error) {
	var damaged []region
	version, isValid := parseSegmentHeader(content)
	if !isValid {
		damaged = append(damaged, region{0, segmentHeaderBytes})
	} else if version != formatVersion {
		return scan{}, fmt.Errorf("format version %d is not supported; this release reads version %d", version, formatVersion)
	}
	var result scan
	for offset := int64(segmentHeaderBytes); offset < int64(len(content)); {
		header, isValid := parseFrame(content, segmentID, offset)
		found := scannedFrame{header, offset}
		offset = found.getEnd()
		if !isValid {
			offset = findNextFrame(content, segmentID, found.offset)
			damaged = append(damaged, region{found.offset, offset})
			continue
		}
		result.syncedBytes = max(result.syncedBytes, int64(header.syncedBytes))
		if header.sequence == 0 {
			break
		}
		if offset > int64(len(content)) || computeChecksum(content[found.offset+frameHeaderBytes:offset]) != header.bodyChecksum {
			damaged = append(damaged, region{found.offset, offset})
			continue
		}
		result.frames = append(result.frames, found)
	}
	result.classifyDamage(content, damaged)
	return result, nil
}

func (s *scan) classifyDamage(content []byte, damagedRegions []region) {
	for _, damage := range damagedRegions {
		if damage.start >= s.syncedBytes && isIncompleteWrite(content, damage) {
			s.frames = slices.DeleteFunc(s.frames, func(frame scannedFrame) bool { return frame.offset > damage.start })
			return
		}
		s.corrupt = append(s.corrupt, damage)
	}
}

// findNextFrame returns the offset of the first valid header after offset. If
// there is none, the result is past the content.
func findNextFrame(content []byte, segmentID uint64, offset int64) int64 {
	for dataEnd := findDataEnd(content); offset < dataEnd; offset++ {
		if _, isValid := parseFrame(content, segmentID, offset); isValid {
			return offset
		}
	}
	return int64(len(content)) + 1
}

// findDataEnd returns the length of content without its trailing zeros.
func findDataEnd(content []byte) int64 {
	for bytes.HasSuffix(content, zeroBytes[:sectorBytes]) {
		content = content[:len(content)-sectorBytes]
	}
	return int64(len(bytes.TrimRight(content, "\x00")))
}

// isIncompleteWrite reports whether part of damage was never written. Space is
// not reused, so such a part is missing, or is zero up to the end of a sector or of the file.
func isIncompleteWrite(content []byte, damage region) bool {
	if damage.end > findDataEnd(content) {
		return true
	}
	for start := damage.start; start < damage.end; {
		end := min((start/sectorBytes+1)*sectorBytes, int64(len(content)))
		if bytes.Equal(content[start:end], zeroBytes[:end-start]) {
			return true
		}
		start = end
	}
	return false
}
