package inbox

import (
	"errors"
	"hash/crc32"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// minBaseBytes is the size of a checkpoint's senders from which later commits store only the senders that changed.
const minBaseBytes = 16 << 10

// checkpointStore writes commits, at a cost that does not grow with the number of idle senders.
type checkpointStore struct {
	// base is the last kindCheckpoint record, and update the last kindUpdate record after it. Each may be nil.
	base, update *store.Record
	baseChecksum uint32
	// baseElements has the encoding of each stream in base, by index. It is nil if the next record must be a checkpoint.
	baseElements []string
	// updateBudget is the bytes of senders that updates may take before a checkpoint is cheaper.
	updateBudget int
	// lastBytes is the size of the last record's senders and state.
	lastBytes int
	scratch   []byte
}

// appendCommit stores the position of each stream and state. It releases the records that the new one supersedes.
func (c *checkpointStore) appendCommit(log *store.Log, streams []*stream, state []byte) {
	if c.updateBudget <= 0 {
		c.baseElements = nil
	}
	isUpdate := c.baseElements != nil
	elements, ends := c.encodeChangedStreams(streams)
	c.lastBytes = len(elements) + len(state)
	superseded := [...]*store.Record{c.update, nil}
	if isUpdate {
		c.update = log.Append(kindUpdate, codec.AppendUint(codec.AppendUint(nil, c.baseChecksum), len(ends)), elements, state)
		c.updateBudget -= len(elements)
	} else {
		count := codec.AppendUint(nil, len(ends))
		superseded[1] = c.base
		c.base, c.update = log.Append(kindCheckpoint, count, elements, state), nil
		if len(elements) >= minBaseBytes {
			c.baseChecksum, c.baseElements, c.updateBudget = computeChecksum(count, elements, state), splitAt(string(elements), ends), len(elements)
		}
	}
	releaseRecords(log, superseded[:]...)
}

// encodeChangedStreams returns the elements that differ from baseElements, and the end offset of each.
func (c *checkpointStore) encodeChangedStreams(streams []*stream) (elements []byte, ends []int) {
	elements, ends = c.scratch[:0], make([]int, 0, len(streams)-len(c.baseElements))
	var element senderCheckpoint
	for index, s := range streams {
		start, deleted := len(elements), s.getSerialBefore(s.countCommitted())
		element = senderCheckpoint{s.sender, s.committed, deleted, s.released, trimRuns(element.runs[:0], s.runs, deleted)}
		elements = element.appendTo(elements)
		if index < len(c.baseElements) && c.baseElements[index] == string(elements[start:]) {
			elements = elements[:start]
		} else {
			ends = append(ends, len(elements))
		}
	}
	c.scratch = elements
	return elements, ends
}

// parseUpdate parses a kindUpdate record. Without its own base, its state would not match the cursor.
func (c *checkpointStore) parseUpdate(body []byte) (checkpoint, error) {
	reader := codec.NewReader(body)
	if baseChecksum := reader.Uint32(); c.base == nil || baseChecksum != c.baseChecksum {
		return checkpoint{}, errors.New("the checkpoint of this update is lost")
	}
	return parseCheckpoint(reader.Rest())
}

func splitAt(text string, ends []int) []string {
	parts, start := make([]string, len(ends)), 0
	for index, end := range ends {
		parts[index], start = text[start:end], end
	}
	return parts
}

func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, crc32.IEEETable, part)
	}
	return checksum
}

// releaseRecords releases the records that are not nil, once all that was appended before is durable.
func releaseRecords(log *store.Log, records ...*store.Record) {
	for _, record := range records {
		if record != nil {
			log.Release(record)
		}
	}
}
