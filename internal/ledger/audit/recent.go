package audit

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// minRecentEventCount covers the events that wait for a write, so a stream that follows the log needs no file.
	minRecentEventCount = flushEventCount
	// maxRecentReadCount bounds the jobs that encode recent events. Further queries wait for the disk.
	maxRecentReadCount = 64
)

// recentEvents keeps the last events in memory. The consensus log has made them durable, whether or not the files have them.
type recentEvents struct {
	// events is consecutive. Jobs share its elements, which are never overwritten.
	events    []Event
	readCount int
}

func (r *recentEvents) appendEvent(event *Event) {
	switch count := len(r.events); {
	case count > 0 && event.getPrevious() != r.events[count-1].Position:
		r.events = nil
	case count == 2*minRecentEventCount:
		r.events = append(make([]Event, 0, count), r.events[minRecentEventCount:]...)
	}
	r.events = append(r.events, *event)
}

// readRecent reports whether it answers query, which it does unless that needs the files.
func (l *Log) readRecent(query Query, done func(*Page)) bool {
	if !l.head.After(query.After) {
		done(&Page{})
		return true
	}
	events := l.recent.events
	index, isFound := slices.BinarySearchFunc(events, query.After, func(event Event, after Position) int { return event.Position.compare(after) })
	if isFound {
		index++
	}
	if index == len(events) || events[index].getPrevious() != query.After || l.recent.readCount == maxRecentReadCount {
		return false
	}
	l.recent.readCount++
	var page *Page
	l.archive.config.Submit(job.Job{
		Run: func() { page = buildRecentPage(&query, events[index:]) }, IsLong: len(events)-index >= minLongJobEventCount,
		Finish: func(monotonic.Time) {
			l.recent.readCount--
			done(page)
		},
	})
	return true
}

func buildRecentPage(query *Query, events []Event) *Page {
	var examined Range
	var encoded []byte
	for i := 0; i < len(events) && len(encoded) < maxPageBytes; i++ {
		event := &events[i]
		examined.extendRange(Range{Previous: event.getPrevious(), Last: event.Position, Earliest: event.Time, Latest: event.Time})
		if query.selectsEvent(event) {
			encoded = appendCBOR(encoded, event)
		}
	}
	return &Page{Range: examined, Events: compressEvents(encoded)}
}
