package inbox

import (
	"errors"
	"hash/crc32"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// minBaseBytes is the size of a checkpoint's senders from which later commits store only the senders that changed.
const minBaseBytes = 16 << 10

// minBaseRunCount is the number of a sender's runs in a checkpoint from which later commits store only its new runs.
const minBaseRunCount = 2 * minKeptRunCount

// paddingBytes is the distance between the two copies of a checkpoint, so that no page of the disk has parts of both.
const paddingBytes = 4 << 10

// checkpointStore writes commits, most of which omit the idle senders and the old runs.
type checkpointStore struct {
	// base is the last kindCheckpoint record, and update the last update record after it. Each may be nil.
	base, update *store.Record
	baseChecksum uint32
	// Each has a copy, since damage would otherwise undo a durable commit.
	baseCopy, updateCopy recordCopy
	// superseded waits for the next padded commit, since one page can hold all later ones.
	superseded []*store.Record
	// hasBaseRuns means that the updates of base refer to its runs, and listsAllSenders that they omit no sender.
	hasBaseRuns, listsAllSenders bool
	// baseElements has each stream in base as an update would encode it, by index. It is nil if the next record must be a checkpoint.
	baseElements []string
	// updateBudget is the bytes of senders that updates may take before a checkpoint is cheaper.
	updateBudget int
	// lastBytes is the size of the last commit's senders and state, including the copy and without the padding.
	lastBytes int
	scratch   []byte
}

// recordCopy repeats a record. padding is nil if the copy follows at once, which withstands only a flipped bit.
type recordCopy struct{ padding, record *store.Record }

var paddingBody [paddingBytes]byte

func appendCopy(log *store.Log, isPadded bool, kind byte, parts ...[]byte) (result recordCopy) {
	if isPadded {
		result.padding = log.Append(kindPadding, paddingBody[:])
	}
	result.record = log.Append(kind, parts...)
	return result
}

// appendCommit stores the position of each stream and state. If isPadded, it releases the records that the new one supersedes.
func (c *checkpointStore) appendCommit(log *store.Log, streams *streamTable, state []byte, isPadded bool) {
	if c.updateBudget <= 0 {
		c.baseElements = nil
	}
	c.superseded = append(c.superseded, c.update, c.updateCopy.padding, c.updateCopy.record)
	if c.baseElements != nil {
		kind, candidates := kindUpdate, streams.active
		if c.listsAllSenders {
			kind, candidates = kindCompleteUpdate, streams.list
		} else if c.hasBaseRuns {
			kind = kindRunUpdate
		}
		elements, ends := c.encodeChangedStreams(candidates)
		prefix := codec.AppendUint(codec.AppendUint(nil, c.baseChecksum), len(ends))
		c.update, c.updateCopy = log.Append(kind, prefix, elements, state), appendCopy(log, isPadded, kind, prefix, elements, state)
		c.lastBytes, c.updateBudget = 2*(len(elements)+len(state)), c.updateBudget-len(elements)
	} else {
		c.superseded = append(c.superseded, c.base, c.baseCopy.padding, c.baseCopy.record)
		c.appendBase(log, streams.list, state, isPadded)
	}
	if isPadded {
		releaseRecords(log, c.superseded...)
		c.superseded = c.superseded[:0]
	}
}

func (c *checkpointStore) appendBase(log *store.Log, streams []*stream, state []byte, isPadded bool) {
	c.hasBaseRuns, c.updateCopy = false, recordCopy{}
	elements, ends := c.encodeChangedStreams(streams)
	count := codec.AppendUint(nil, len(ends))
	c.base, c.update, c.lastBytes = log.Append(kindCheckpoint, count, elements, state), nil, 2*(len(elements)+len(state))
	for _, s := range streams {
		s.baseRunsEnd = message.Serial{}
		if runCount := countRunsThrough(s.runs, s.getSerialBefore(s.countCommitted())); runCount >= minBaseRunCount {
			s.baseRunsEnd, c.hasBaseRuns = s.runs[runCount-2].End(), true // The last run can still grow.
		}
	}
	if len(elements) >= minBaseBytes || c.hasBaseRuns {
		c.baseChecksum, c.updateBudget, c.scratch = computeChecksum(count, elements, state), len(elements), nil
		updateElements, updateEnds := c.encodeChangedStreams(streams)
		c.baseElements, c.listsAllSenders = splitAt(string(updateElements), updateEnds), c.hasBaseRuns && len(updateElements) < minBaseBytes
		isPadded = isPadded || !c.listsAllSenders // Updates that omit senders are useless without this record.
	}
	c.baseCopy = appendCopy(log, isPadded, kindCheckpoint, count, elements, state)
}

// encodeChangedStreams returns the elements that differ from baseElements, or all if listsAllSenders, and the end offset of each.
func (c *checkpointStore) encodeChangedStreams(streams []*stream) (elements []byte, ends []int) {
	elements, ends = c.scratch[:0], make([]int, 0, max(0, len(streams)-len(c.baseElements)))
	var element senderCheckpoint
	for _, s := range streams {
		start, deleted, runs := len(elements), s.getSerialBefore(s.countCommitted()), s.runs
		if c.hasBaseRuns {
			elements, runs = s.baseRunsEnd.Append(elements), runs[countRunsThrough(runs, s.baseRunsEnd):]
		}
		element = senderCheckpoint{
			sender: s.sender, committed: s.committed, deleted: deleted, runs: trimRuns(element.runs[:0], runs, deleted),
			handled: s.handled, stated: s.stated,
		}
		elements = element.appendTo(elements)
		s.isInBase = !c.listsAllSenders && s.index < len(c.baseElements) && c.baseElements[s.index] == string(elements[start:])
		if s.isInBase {
			elements = elements[:start]
		} else {
			ends = append(ends, len(elements))
		}
	}
	c.scratch = elements
	return elements, ends
}

// parseUpdate parses an update record. Without its own base, the state of one that omits senders would not match the cursor.
func (c *checkpointStore) parseUpdate(kind byte, body []byte) (checkpoint, error) {
	reader := codec.NewReader(body)
	hasBase := reader.Uint32() == c.baseChecksum && c.base != nil
	if !hasBase && kind != kindCompleteUpdate {
		return checkpoint{}, errors.New("the checkpoint of this update is lost")
	}
	parsed, err := parseCommit(kind, reader.Rest())
	if !hasBase {
		// An earlier checkpoint may have confirmations that were withdrawn since, so none of its runs is kept.
		for index := range parsed.senders {
			parsed.senders[index].baseRunsEnd = message.Serial{}
		}
	}
	return parsed, err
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
