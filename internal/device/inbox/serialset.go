package inbox

import (
	"sort"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// serialRange is (previous, last]. It may span epochs.
type serialRange struct{ previous, last message.Serial }

// serialSet has ranges in order, of which no two overlap or touch.
type serialSet []serialRange

// countBefore returns the number of ranges that end before serial.
func (s serialSet) countBefore(serial message.Serial) int {
	return sort.Search(len(s), func(index int) bool { return !serial.After(s[index].last) })
}

func (s serialSet) containsSerial(serial message.Serial) bool {
	index := s.countBefore(serial)
	return index < len(s) && serial.After(s[index].previous)
}

// containsRange is true for an empty range.
func (s serialSet) containsRange(r serialRange) bool {
	index := s.countBefore(r.last)
	return !r.last.After(r.previous) || index < len(s) && !s[index].previous.After(r.previous)
}

// appendComplement appends the parts of whole that s does not contain.
func (s serialSet) appendComplement(ranges []Range, whole Range) []Range {
	for _, excluded := range s[s.countBefore(message.Serial{Epoch: whole.Epoch, Sequence: whole.First}):] {
		if !whole.End().After(excluded.previous) {
			break
		}
		if before := whole; excluded.previous.Epoch == whole.Epoch && excluded.previous.Sequence >= whole.First {
			before.Last = excluded.previous.Sequence
			ranges = append(ranges, before)
		}
		if !whole.End().After(excluded.last) {
			return ranges
		}
		whole.First = excluded.last.Sequence + 1
	}
	return append(ranges, whole)
}

// addRange drops the oldest range if there would be more than maxStatedRangeCount.
func (s *serialSet) addRange(added serialRange) {
	if !added.last.After(added.previous) {
		return
	}
	ranges, start := *s, s.countBefore(added.previous)
	end := start
	for ; end < len(ranges) && !ranges[end].previous.After(added.last); end++ {
		if added.previous.After(ranges[end].previous) {
			added.previous = ranges[end].previous
		}
		if ranges[end].last.After(added.last) {
			added.last = ranges[end].last
		}
	}
	if end == start {
		ranges = append(ranges, serialRange{})
		copy(ranges[start+1:], ranges[start:])
	} else {
		ranges = append(ranges[:start+1], ranges[end:]...)
	}
	ranges[start] = added
	*s = ranges[max(0, len(ranges)-maxStatedRangeCount):]
}

// selectAfter returns the ranges that end after serial, or nil.
func (s serialSet) selectAfter(serial message.Serial) serialSet {
	if index := sort.Search(len(s), func(index int) bool { return s[index].last.After(serial) }); index < len(s) {
		return s[index:]
	}
	return nil
}

// selectThrough returns the parts at or before serial. It may overwrite s.
func (s serialSet) selectThrough(serial message.Serial) serialSet {
	count := s.countBefore(serial)
	if count < len(s) && serial.After(s[count].previous) {
		s[count].last = serial
		count++
	}
	return s[:count]
}

func (s serialSet) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(s))
	for _, r := range s {
		buffer = r.last.Append(r.previous.Append(buffer))
	}
	return buffer
}

func readSerialSet(reader *codec.Reader) (set serialSet) {
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		set.addRange(serialRange{previous: message.ReadSerial(reader), last: message.ReadSerial(reader)})
	}
	return set
}
