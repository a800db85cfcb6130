package inbox

import (
	"slices"
)

// subscriber tracks which streams have entries for the application, and the memory of cached messages.
type subscriber struct {
	// isApplication is false while the node only tracks unread entries.
	isSubscribed, isApplication bool
	marker                      subscriptionMarker
	// ready lists the streams that may have an unread entry.
	ready []*stream
	// critical lists the streams whose lastCritical may be uncommitted.
	critical    []*stream
	cachedBytes int
}

func (s *stream) hasEntry() bool {
	return s.getConfirmed().After(s.position) && !s.isAtUnreadableEntry()
}

func (sub *subscriber) markReady(s *stream) {
	if !s.isReady && s.hasEntry() && !s.isZoneState {
		s.isReady, sub.ready = true, append(sub.ready, s)
	}
}

// selectReadyStream prefers a stream whose next entry is a safety message, then one that has any.
func (sub *subscriber) selectReadyStream() int {
	selected := -1
	for index, s := range sub.ready {
		if !s.lastSafety.After(s.position) || !s.hasEntry() {
			continue
		}
		if next := countThrough(s.backlog, s.position); next < len(s.backlog) && s.backlog[next].isSafety {
			return index
		}
		if selected < 0 {
			selected = index
		}
	}
	return max(selected, 0)
}

func (sub *subscriber) markCritical(s *stream) {
	if !s.isCritical && s.lastCritical.After(s.committed) {
		s.isCritical, sub.critical = true, append(sub.critical, s)
	}
}

// hasUncommittedSafety reports whether the lastCritical of any stream is uncommitted.
func (sub *subscriber) hasUncommittedSafety() bool {
	for _, s := range slices.Backward(sub.critical) {
		if s.lastCritical.After(s.committed) {
			return true
		}
		s.isCritical, sub.critical = false, sub.critical[:len(sub.critical)-1]
	}
	return false
}
