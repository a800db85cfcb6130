// Package stream carries length-prefixed messages over an ordered byte stream
// whose pieces may be lost, duplicated, reordered and cut again.
package stream

import (
	"slices"
	"sort"
)

// span is the stream offsets in [start, end).
type span struct{ start, end uint64 }

// spanSet is a set of offsets.
type spanSet struct {
	// spans ascend, are not empty and do not touch.
	spans []span
	size  uint64
}

// add inserts [start, end) and returns the number of offsets that were new.
func (s *spanSet) add(start, end uint64) uint64 {
	if start >= end {
		return 0
	}
	oldSize := s.size
	first := sort.Search(len(s.spans), func(index int) bool { return s.spans[index].end >= start })
	last := first
	for ; last < len(s.spans) && s.spans[last].start <= end; last++ {
		start, end = min(start, s.spans[last].start), max(end, s.spans[last].end)
		s.size -= s.spans[last].end - s.spans[last].start
	}
	s.spans = append(slices.Delete(s.spans, first, last), span{}) // Less machine code than slices.Replace or slices.Insert.
	copy(s.spans[first+1:], s.spans[first:])
	s.spans[first] = span{start, end}
	s.size += end - start
	return s.size - oldSize
}

func (s *spanSet) contains(offset uint64) bool {
	index := sort.Search(len(s.spans), func(index int) bool { return s.spans[index].end > offset })
	return index < len(s.spans) && s.spans[index].start <= offset
}

// remove deletes [start, end).
func (s *spanSet) remove(start, end uint64) {
	index := sort.Search(len(s.spans), func(index int) bool { return s.spans[index].end > start })
	for index < len(s.spans) && s.spans[index].start < end {
		overlapping := s.spans[index]
		s.spans = slices.Delete(s.spans, index, index+1)
		s.size -= overlapping.end - overlapping.start
		if s.add(overlapping.start, start) > 0 {
			index++
		}
		s.add(end, overlapping.end)
	}
}

// takePrefix removes the span that starts at offset, if it is the first, and
// returns its end. Otherwise it returns offset.
func (s *spanSet) takePrefix(offset uint64) uint64 {
	if len(s.spans) == 0 || s.spans[0].start != offset {
		return offset
	}
	end := s.spans[0].end
	s.remove(offset, end)
	return end
}
