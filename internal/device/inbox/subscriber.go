package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// subscriber tracks which streams have entries for the application, and the memory of cached messages.
type subscriber struct {
	isSubscribed bool
	// isOnePerSender means that an uncommitted entry withholds the later ones of its sender.
	isOnePerSender bool
	// ready lists the streams that may have an unread entry.
	ready []*stream
	// critical lists the streams whose lastCritical may be uncommitted.
	critical    []*stream
	cachedBytes int
}

func (s *stream) hasEntry() bool {
	if s.formerEnd != (message.Serial{}) {
		return true // The commit that awaited needs can follow only this notice.
	}
	if s.awaited.After(s.committed) {
		return false
	}
	return len(s.notices) > 0 || s.getSerialBefore(s.countReadable()).After(s.position) && !s.isAtUnreadableEntry()
}

func (sub *subscriber) markReady(s *stream) {
	if !s.isReady && s.hasEntry() && s.role == roleApplication {
		s.isReady, sub.ready = true, append(sub.ready, s)
	}
}

// queueNotice tells the subscriber of the messages in claim, if it refuses them as bypassed.
func (sub *subscriber) queueNotice(s *stream, claim receipt.Claim) {
	if claim.Detail != bypassedDetail {
		return
	}
	if last := len(s.notices) - 1; last >= 0 && s.notices[last].Epoch == claim.Epoch && claim.First > s.notices[last].Last {
		s.notices[last].Last = claim.Last
	} else {
		s.notices = append(s.notices, GapNotice{Sender: s.sender, Epoch: claim.Epoch, First: claim.First, Last: claim.Last, Reason: GapPassed})
	}
	sub.markReady(s)
}

// queueStoredNotices replaces the notices of s with those that ranges has yet to state. The runs outlast restarts and commits.
func (sub *subscriber) queueStoredNotices(s *stream, ranges Ranges) {
	s.notices = nil
	if len(ranges) < 2 {
		return
	}
	var stated statement
	stated.addRanges(ranges, message.Serial{}, nil)
	for _, run := range s.runs {
		if disposition, _ := stated.findDisposition(run.End()); disposition == bypassed {
			sub.queueNotice(s, run)
		}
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
