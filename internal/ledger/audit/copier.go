package audit

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// CopyConfig connects a Log to its ledger.
type CopyConfig struct {
	// GetHead returns the last event of the ledger's applied state.
	GetHead func() Position
	// ListSources returns the names of the other voters.
	ListSources func() []string
	// MayHaveFailed reports whether the ledger works without any sign of voter and its disk. Only then does its silence count.
	MayHaveFailed func(now monotonic.Time, voter string) bool
	// SendQuery asks a voter, best effort, for a page. The answer goes to HandlePage, with the same id.
	SendQuery func(voter string, id uint64, query Query)
}

// copier fills the holes of a voter's log from the other voters, one page at a time.
type copier struct {
	config  CopyConfig
	log     *Log
	sources []*source
	// nextQueryAt is Never while a page is being stored.
	nextQueryAt monotonic.Time
	// settledThrough is the end of the last hole that no reachable voter could fill.
	settledThrough Position
	// knownHoles are those of the last round of queries.
	knownHoles []hole
}

// source is another voter.
type source struct {
	name string
	// examinedThrough is the position up to which it has nothing more to copy.
	examinedThrough Position
	// queried is the part of a hole that its last unansweredCount queries were for.
	queried         hole
	unansweredCount int
	retryAt         monotonic.Time
	// retryDelay follows the duration of its answers during one copy, because each repetition makes it queue another page.
	retryDelay time.Duration
	// mediaFailureCount is the number of its answers with a mediaFailure during one copy.
	mediaFailureCount int
	// unreadable is nil, or the first query whose mediaFailure was accepted. It is repeated at rereadAt.
	unreadable *hole
	rereadAt   monotonic.Time
}

// acceptsReadFailure reports whether the copy continues behind the events that the source could not read.
// A damaged disk must not block its own replacement.
func (s *source) acceptsReadFailure(failure ReadFailure) bool {
	if failure != mediaFailure {
		return failure == 0
	}
	if s.mediaFailureCount++; s.mediaFailureCount < silentQueryCount {
		return false
	}
	if s.unreadable == nil {
		s.unreadable = new(s.queried)
	}
	return true
}

func (s *source) rewindForUnreadable(now monotonic.Time) {
	switch {
	case s.unreadable == nil:
	case s.rereadAt == 0:
		s.rereadAt = now.Add(maxRetryDelay)
	case now >= s.rereadAt:
		if s.examinedThrough.After(s.unreadable.after) {
			s.examinedThrough = s.unreadable.after
		}
		s.unreadable, s.rereadAt = nil, 0
	}
}

func (s *source) isSilent() bool { return s.unansweredCount >= silentQueryCount }

// findUnexamined returns the first part of holes that the source may have.
func (s *source) findUnexamined(holes []hole) (part hole, found bool) {
	for _, part = range holes {
		if part.before.After(s.examinedThrough) {
			if s.examinedThrough.After(part.after) {
				part.after = s.examinedThrough
			}
			return part, true
		}
	}
	return hole{}, false
}

// getQueryID depends only on the query, so that the late answer to an earlier attempt counts too.
func (h hole) getQueryID() uint64 { return uint64(h.after.Epoch)*0x9e3779b97f4a7c15 + h.after.Number }

// StartCopying makes Advance copy the events that the log lacks from the other voters.
func (l *Log) StartCopying(config CopyConfig) { l.copier = &copier{config: config, log: l} }

// CountMissingEvents estimates the events that are still to be copied. It is 0 only if the log has
// every event through the head that a reachable voter holds. It requires StartCopying.
func (l *Log) CountMissingEvents() (count uint64) {
	for _, missing := range l.holes {
		if missing.before.After(l.copier.settledThrough) || !l.copier.isKnown(missing) {
			count += missing.estimateEventCount()
		}
	}
	if l.copier.config.GetHead() != l.head || l.listedSkipCount < l.skipCount {
		return max(count, 1)
	}
	return count
}

// advanceQueries sends the next query if it is due, and returns the next deadline.
func (c *copier) advanceQueries(now monotonic.Time) monotonic.Time {
	c.log.setHead(c.config.GetHead())
	holes := c.log.holes
	if len(holes) == 0 {
		return monotonic.Never
	}
	if now >= c.nextQueryAt {
		c.nextQueryAt = now.Add(answerTimeout)
		c.updateSources()
		c.rewindForNewHoles(holes)
		c.settleHoles(now, holes)
		c.sendNextQuery(now, holes)
	}
	return c.nextQueryAt
}

func (c *copier) isKnown(missing hole) bool {
	return slices.ContainsFunc(c.knownHoles, func(known hole) bool { return known.containsHole(missing) })
}

// rewindForNewHoles asks again from a hole that a copied file has revealed among the earlier ones.
func (c *copier) rewindForNewHoles(holes []hole) {
	for _, next := range holes {
		if c.isKnown(next) {
			continue
		}
		if c.settledThrough.After(next.after) {
			c.settledThrough = next.after
		}
		for _, s := range c.sources {
			if s.examinedThrough.After(next.after) {
				s.examinedThrough = next.after
			}
		}
	}
	c.knownHoles = holes
}

// updateSources follows the voters, and puts those first that answer.
func (c *copier) updateSources() {
	names := c.config.ListSources()
	c.sources = slices.DeleteFunc(c.sources, func(s *source) bool { return !slices.Contains(names, s.name) })
	for _, name := range names {
		if c.findSource(name) == nil {
			c.sources = append(c.sources, &source{name: name, retryDelay: answerTimeout})
		}
	}
	slices.SortStableFunc(c.sources, func(a, b *source) int { return a.unansweredCount - b.unansweredCount })
}

func (c *copier) findSource(name string) *source {
	if index := slices.IndexFunc(c.sources, func(s *source) bool { return s.name == name }); index >= 0 {
		return c.sources[index]
	}
	return nil
}

// settleHoles stops counting the holes that every source has examined, except the failed ones. An isolated voter settles none.
func (c *copier) settleHoles(now monotonic.Time, holes []hole) {
	for _, next := range holes {
		isExamined := len(c.sources) == 0
		for _, s := range c.sources {
			if !next.before.After(s.examinedThrough) {
				isExamined = true
			} else if !s.isSilent() || !c.config.MayHaveFailed(now, s.name) {
				return
			}
		}
		if isExamined && next.before.After(c.settledThrough) {
			c.settledThrough = next.before
		}
	}
}

func (c *copier) sendNextQuery(now monotonic.Time, holes []hole) {
	for _, s := range c.sources {
		s.rewindForUnreadable(now)
		if part, found := s.findUnexamined(holes); !found {
			s.retryDelay = answerTimeout
			if s.unreadable == nil {
				s.mediaFailureCount = 0
			}
		} else if now >= s.retryAt {
			s.queried, s.unansweredCount = part, s.unansweredCount+1
			s.retryAt = now.Add(s.retryDelay)
			if s.isSilent() {
				s.retryAt = max(s.retryAt, now.Add(silentRetryDelay))
			}
			c.config.SendQuery(s.name, part.getQueryID(), Query{After: part.after})
			return
		}
	}
}

// HandlePage takes the answer to CopyConfig.SendQuery. A nil page means that the voter is busy.
func (l *Log) HandlePage(voter string, id uint64, page *Page) {
	c := l.copier
	s := c.findSource(voter)
	if s == nil || s.unansweredCount == 0 {
		return
	}
	if id != s.queried.getQueryID() {
		s.unansweredCount = 1 // The answer to the last query is queued behind this one.
		return
	}
	s.retryDelay = min(s.retryDelay*time.Duration(min(s.unansweredCount, silentQueryCount)), maxRetryDelay)
	s.unansweredCount, s.retryAt = 0, 0
	end := s.queried.before
	switch {
	case page == nil || c.nextQueryAt == monotonic.Never || !s.acceptsReadFailure(page.ReadFailure):
	case page.Range.isEmpty():
		s.examinedThrough, c.nextQueryAt = end, 0
	default:
		if end.After(page.Range.Last) {
			end = page.Range.Last
		}
		c.nextQueryAt = monotonic.Never
		l.copy = &pendingCopy{page: page, done: func(now monotonic.Time, isStored bool) {
			c.nextQueryAt = now.Add(flushDelay)
			if isStored {
				s.examinedThrough, c.nextQueryAt = end, now
			}
		}}
	}
}
