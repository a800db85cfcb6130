package kernwick

import (
	"slices"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/device/inbox"
)

// Only a commit shortens a cursor without loss. These limits bound one that is never committed, by forgetting its oldest ranges.
const (
	// maxRangeCount is the number of one sender's ranges that a program can add between two commits.
	maxRangeCount = 16 << 10
	// maxRestoredRangeCount applies to parsed and merged ranges. A program that parses its
	// cursor for each entry stores it before the commit, so its text never gets shorter.
	maxRestoredRangeCount = 1 << 10
	// minListLength is the number of additions after which a rangeList is first flattened.
	minListLength = 64
)

// rangeList is one sender's part of a cursor, as a linked list from the highest range. Copies of a cursor share
// their elements, so the summary that a commit stores in one element also shortens the copies that have advanced since.
type rangeList struct {
	// last has the position. It may be only the end of the last range.
	last inbox.Range
	// summary replaces last and earlier, unless it is nil. It is stored before earlier is cleared.
	summary atomic.Pointer[inbox.Ranges]
	earlier atomic.Pointer[rangeList]
	// spareLength is the number of additions until the list is flattened. It is proportional to the cost of that.
	spareLength int32
	isRestored  bool
}

// newRangeList requires ranges that are not empty.
func newRangeList(ranges inbox.Ranges) *rangeList {
	list := &rangeList{last: ranges[len(ranges)-1]}
	list.summary.Store(&ranges)
	return list
}

func restoreRangeList(ranges inbox.Ranges) *rangeList {
	list := newRangeList(ranges)
	list.isRestored = true
	return list
}

func keepLastRanges(ranges inbox.Ranges, maxCount int) inbox.Ranges {
	return ranges[max(0, len(ranges)-maxCount):]
}

// withRange returns a list that also has added. l may be nil.
func (l *rangeList) withRange(added inbox.Range) *rangeList {
	if l == nil {
		return newRangeList(inbox.Ranges{added})
	}
	if l.isRestored {
		return newRangeList(keepLastRanges(l.listRanges(), maxRestoredRangeCount).Add(added))
	}
	spareLength := l.spareLength
	if summary := l.summary.Load(); summary != nil {
		spareLength = int32(max(len(*summary), minListLength))
	}
	if spareLength == 0 || !added.End().After(l.last.End()) {
		return newRangeList(keepLastRanges(l.listRanges().Add(added), maxRangeCount))
	}
	result := &rangeList{last: added, spareLength: spareLength - 1}
	result.earlier.Store(l)
	return result
}

// listRanges returns nil for a nil list.
func (l *rangeList) listRanges() inbox.Ranges {
	var added []inbox.Range
	for l != nil {
		earlier := l.earlier.Load()
		if summary := l.summary.Load(); summary != nil {
			slices.Reverse(added)
			return summary.Extend(added)
		}
		if last := len(added) - 1; last >= 0 && l.last.IsFollowedBy(added[last]) {
			added[last].First = min(added[last].First, l.last.First)
		} else {
			added = append(added, l.last)
		}
		l = earlier
	}
	return nil
}

// storeSummary replaces the ranges of l by the result of a commit, which has the same position.
func (l *rangeList) storeSummary(summary inbox.Ranges) {
	l.summary.Store(&summary)
	l.earlier.Store(nil)
}
