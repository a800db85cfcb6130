// Package uplink chooses the relay through which a node receives messages, and
// moves to a standby when that relay is silent or falls behind.
package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	standbyPollInterval = 600 * time.Millisecond
	// minDeferredPollInterval bounds the work that a busy device causes its relay.
	minDeferredPollInterval = 100 * time.Millisecond
	// busyPollInterval applies to a primary whose grant limits it. Its backlog would grow fastest if it failed.
	busyPollInterval = 150 * time.Millisecond
	// searchInterval is the period of polls and decisions while the primary is not fresh.
	searchInterval = 100 * time.Millisecond
	// failoverHold is how long another relay must be fresh while the primary is not.
	// After a ledger election all relays recover within it, and nobody moves.
	failoverHold = 200 * time.Millisecond
	// slowMargin is by how much a relay's round-trip time may exceed that of another fresh one. A throttled
	// relay can stay fresh for seconds while the window of its link no longer carries the node's messages.
	slowMargin = 100 * time.Millisecond
	// returnHold is how long a better-ranked relay must be fresh before the node returns to it.
	returnHold = 3 * time.Second
	// fallbackReturnHold takes its place while the primary has weight 0.
	fallbackReturnHold = 200 * time.Millisecond
	// When no connected relay is fresh, the node tries the next one after a
	// timeout that doubles each time, because the ledger itself may be down.
	minRotationTimeout     = time.Second
	initialRotationTimeout = 5 * time.Second
	maxRotationTimeout     = 30 * time.Second
)

// Config holds the dependencies of a Selector.
type Config struct {
	// Name is this node's name, which determines its ranking of the relays.
	Name         string
	Pool         *dial.Pool
	PollInterval time.Duration
	SendPoll     func(relay *link.Link, token uint64)
	// HandlePrimaryChange reports a new primary. Either link may be nil, and previous may be closed.
	HandlePrimaryChange func(now monotonic.Time, previous, next *link.Link)
}

type candidate struct {
	relay wire.RelayAddress
	// link is the established link while the candidate is dialed, or nil.
	link    *link.Link
	monitor Monitor
	// missingSince is when the dialed candidate became or was first seen unusable, or 0.
	missingSince monotonic.Time
	// skipUntil excludes the candidate from dialing.
	skipUntil monotonic.Time
}

func (c *candidate) isUsable() bool { return c.link != nil && c.link.IsResponsive() }

func (c *candidate) isFallback() bool { return c.relay.Weight == 0 }

func (c *candidate) isFresh(now monotonic.Time) bool { return c.isUsable() && c.monitor.IsFresh(now) }

func (c *candidate) isSlowerThan(other *candidate) bool {
	return c.link.LatestRTT() > other.link.LatestRTT()+slowMargin
}

// Selector keeps a primary relay and a connected standby.
type Selector struct {
	config Config
	// candidates and its subset dialed are in order of preference.
	candidates, dialed []*candidate
	dialSet            dial.Set
	primary            *candidate
	primaryLink        *link.Link
	// slowSince is since when the primary has been slower than a fresh relay, or 0.
	slowSince monotonic.Time

	failoverTimer, returnTimer, idleTimer, rotationTimer monotonic.HoldTimer
	rotationTimeout                                      time.Duration
	currentAt, deadline                                  monotonic.Time
	targets                                              []dial.Target
}

// NewSelector returns a selector without relays.
func NewSelector(config Config) *Selector {
	return &Selector{config: config, rotationTimeout: initialRotationTimeout}
}

// SetRelays replaces the relays to choose from.
func (s *Selector) SetRelays(relays []wire.RelayAddress) {
	previous := make(map[string]*candidate, len(s.candidates))
	for _, existing := range s.candidates {
		previous[existing.relay.Name] = existing
	}
	s.candidates = make([]*candidate, len(relays))
	for i, relay := range Rank(s.config.Name, relays) {
		if s.candidates[i] = previous[relay.Name]; s.candidates[i] == nil {
			s.candidates[i] = &candidate{}
		}
		s.candidates[i].relay = relay
	}
	if !slices.Contains(s.candidates, s.primary) {
		s.primary = nil
	}
	s.deadline = 0
}

// Primary returns the link to the primary relay, or nil.
func (s *Selector) Primary() *link.Link { return s.primaryLink }

// CurrentAt returns the latest time at which this node was current with its site's ledger, or 0.
func (s *Selector) CurrentAt() monotonic.Time { return s.currentAt }

// HandleLinkChange must be called when a link goes up or down or its responsiveness changes.
func (s *Selector) HandleLinkChange() { s.deadline = 0 }

// HandleStatus records the answer to a poll.
func (s *Selector) HandleStatus(now monotonic.Time, relay *link.Link, status wire.Status) {
	for _, dialed := range s.dialed {
		if dialed.link == relay {
			dialed.monitor.HandleStatus(now, status)
			s.currentAt, s.deadline = max(s.currentAt, dialed.monitor.PeerCurrentAt()), 0
		}
	}
}

func (s *Selector) isPrimaryOvertakenBy(other *candidate) bool {
	return s.primary != nil && other != s.primary && s.primary.monitor.isOvertakenBy(&other.monitor)
}

// StartDeferredPoll is called when a datagram goes to the primary anyway. If isDue, that datagram should
// carry a poll with token. The next Advance also brings forward the other polls that are due soon.
func (s *Selector) StartDeferredPoll(now monotonic.Time) (token uint64, isDue bool) {
	if s.primary == nil || now.Sub(s.primary.monitor.tokenAt) < minDeferredPollInterval {
		return 0, false
	}
	s.deadline = 0
	return s.primary.monitor.issueToken(now), true
}

// Advance dials, polls and changes the primary. It returns the next deadline.
func (s *Selector) Advance(now monotonic.Time) monotonic.Time {
	if now < s.deadline {
		return s.deadline
	}
	s.refreshLinks()
	s.setPrimary(now, s.choosePrimary(now))
	s.deadline = s.updateDialed(now)
	s.refreshLinks()
	s.sendPolls(now)
	return s.deadline
}

func (s *Selector) refreshLinks() {
	for _, dialed := range s.dialed {
		if current := s.config.Pool.Find(dialed.relay.Name); current != dialed.link {
			dialed.link, dialed.monitor = current, Monitor{}
		}
	}
}

func (s *Selector) choosePrimary(now monotonic.Time) *candidate {
	var fresh, usable *candidate
	for _, dialed := range slices.Backward(s.dialed) {
		if dialed.isFresh(now) {
			fresh = dialed
		}
		if dialed.isUsable() && dialed != s.primary {
			usable = dialed
		}
	}
	isPrimaryFresh := s.primary != nil && s.primary.isFresh(now)
	shouldReturn := s.updateReturnTimer(now, isPrimaryFresh && fresh != s.primary && !fresh.isSlowerThan(s.primary), fresh)
	shouldFailOver := s.failoverTimer.Update(now, !isPrimaryFresh && fresh != nil, failoverHold)
	shouldRotate := s.rotationTimer.Update(now, fresh == nil && usable != nil, s.rotationTimeout)
	if fresh != nil {
		s.rotationTimeout = minRotationTimeout
	}
	isPrimaryLost := s.primary == nil || !s.primary.isUsable()
	faster := s.selectFasterRelay(now)
	switch {
	case s.isAwaitingBestRelay(now):
		return nil
	case fresh != nil && (isPrimaryLost || shouldFailOver || shouldReturn || s.isPrimaryOvertakenBy(fresh)):
		return fresh
	case faster != nil:
		return faster
	case usable != nil && isPrimaryLost:
		return usable
	case shouldRotate:
		s.rotationTimeout = min(2*s.rotationTimeout, maxRotationTimeout)
		s.primary.skipUntil = now.Add(2 * s.rotationTimeout)
		return usable
	}
	return s.primary
}

// updateReturnTimer reports whether the node must leave a working primary for best.
func (s *Selector) updateReturnTimer(now monotonic.Time, isOutranked bool, best *candidate) bool {
	// The round trip to another site limits a small window to a fraction of the link's rate.
	if isOutranked && s.primary.isFallback() && !best.isFallback() {
		return s.returnTimer.Update(now, true, fallbackReturnHold)
	}
	// The successor of a busy relay gets a small window until that relay's packets have left the network.
	isIdle := s.idleTimer.Update(now, isOutranked && !s.primary.link.IsBusy(), datagram.MaxLifetime)
	return s.returnTimer.Update(now, isOutranked, returnHold) && isIdle
}

// selectFasterRelay updates slowSince, and returns a fresh relay once a second poll has confirmed that it is faster than
// the primary. Congestion of this node's own link delays those polls too, and so causes no failover.
// A fallback does not count, because the node would return from it as soon as the primary's queue had drained.
func (s *Selector) selectFasterRelay(now monotonic.Time) *candidate {
	index := slices.IndexFunc(s.dialed, func(other *candidate) bool {
		return s.primary != nil && s.primary.isUsable() && other.isFresh(now) && !other.isFallback() && s.primary.isSlowerThan(other)
	})
	if index < 0 {
		s.slowSince = 0
		return nil
	}
	if s.slowSince = cmp.Or(s.slowSince, now); s.dialed[index].monitor.answeredPollAt.Sub(s.slowSince) < searchInterval {
		return nil
	}
	return s.dialed[index]
}

// isAwaitingBestRelay gives the first dial to the best-ranked relay its grace, which saves a return to it.
func (s *Selector) isAwaitingBestRelay(now monotonic.Time) bool {
	return s.primary == nil && len(s.dialed) > 0 && !s.dialed[0].isUsable() && now.Sub(s.dialed[0].missingSince) < dialGrace
}

func (s *Selector) setPrimary(now monotonic.Time, next *candidate) {
	var nextLink *link.Link
	if next != nil {
		nextLink = next.link
	}
	s.primary = next
	if previous := s.primaryLink; previous != nextLink {
		s.primaryLink, s.slowSince = nextLink, 0
		s.failoverTimer, s.returnTimer, s.rotationTimer = monotonic.HoldTimer{}, monotonic.HoldTimer{}, monotonic.HoldTimer{}
		s.config.HandlePrimaryChange(now, previous, nextLink)
	}
}

// sendPolls polls every relay that is due within a quarter of an interval, so that polls share wake-ups.
func (s *Selector) sendPolls(now monotonic.Time) {
	// Fast polls end when the search has lasted long enough to suggest that the ledger is down.
	isSearching := s.primary != nil && s.rotationTimeout == minRotationTimeout &&
		(!s.primary.isFresh(now) || s.slowSince != 0 || now >= s.primary.monitor.getOverdueTime())
	for _, dialed := range s.dialed {
		if dialed.link == nil {
			continue
		}
		interval := standbyPollInterval
		if isSearching {
			interval = searchInterval
		} else if dialed == s.primary {
			if interval = s.config.PollInterval; dialed.link.IsBusy() {
				interval = min(interval, busyPollInterval)
			}
		}
		if dialed.monitor.GetNextPollTime(interval).Add(-interval/4) <= now {
			s.config.SendPoll(dialed.link, dialed.monitor.StartPoll(now))
		}
		s.deadline = min(s.deadline, dialed.monitor.GetNextPollTime(interval))
		// A lost answer is not repeated. The search must start before the standby's next answer overtakes it.
		if overdueAt := dialed.monitor.getOverdueTime(); dialed == s.primary && overdueAt > now {
			s.deadline = min(s.deadline, overdueAt)
		}
	}
}
