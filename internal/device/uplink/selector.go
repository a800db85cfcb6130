// Package uplink chooses the relay through which a node receives messages, and
// moves to a standby when that relay is silent or falls behind.
package uplink

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Config holds the dependencies of a Selector.
type Config struct {
	// Name is this node's name, which determines its ranking of the relays.
	Name         string
	Pool         *dial.Pool
	PollInterval time.Duration
	// AcceptsAlerts is set on a leaf. See link.Link.AlertedAt. It also enables the prober, for which a relay has gossip.
	AcceptsAlerts bool
	SendPoll      func(relay *link.Link, token uint64)
	// HandlePrimaryChange reports a new primary. Either link may be nil, and previous may be closed.
	HandlePrimaryChange func(now monotonic.Time, previous, next *link.Link)
}

// Selector keeps a primary relay and a connected standby.
type Selector struct {
	config Config
	choice
	prober
	// candidates is in order of preference.
	candidates          []*candidate
	dialSet             dial.Set
	targets             []dial.Target
	primaryLink         *link.Link
	currentAt, deadline monotonic.Time
	// reconnectedAt is when a device last changed its primary, or heard it again after a silence.
	reconnectedAt monotonic.Time
	maxStaleness  time.Duration
}

// NewSelector returns a selector without relays.
func NewSelector(config Config) *Selector {
	return &Selector{config: config, choice: choice{rotationTimeout: initialRotationTimeout}}
}

// SetRelays replaces the relays to choose from.
func (s *Selector) SetRelays(relays []wire.RelayAddress) {
	previous := make(map[string]*candidate, len(s.candidates))
	for _, existing := range s.candidates {
		previous[existing.relay.Name] = existing
	}
	s.candidates = make([]*candidate, len(relays))
	for i, relay := range Rank(s.config.Name, relays) {
		s.candidates[i] = previous[relay.Name]
		if s.candidates[i] == nil {
			s.candidates[i] = &candidate{}
		}
		s.candidates[i].relay, s.candidates[i].rank = relay, i
	}
	s.dialed = slices.DeleteFunc(s.dialed, func(dialed *candidate) bool { return !slices.Contains(s.candidates, dialed) })
	if !slices.Contains(s.candidates, s.primary) {
		s.primary = nil
	}
	s.probed, s.deadline = nil, 0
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
			// A first answer sets the usual age, so a relay that was cut off together with the primary would count as fresh.
			if dialed.monitor.answeredPollAt == 0 && s.primary != nil && s.primary.monitor.isBehind() {
				dialed.monitor.requiredCurrentAt = s.primary.monitor.getRelayCurrentAt().Add(staleMargin)
			}
			if dialed == s.primary && dialed.monitor.getUnansweredTime(now) > staleMargin {
				s.reconnectedAt = now
			}
			dialed.monitor.HandleStatus(now, status)
			s.currentAt, s.deadline = max(s.currentAt, dialed.monitor.PeerCurrentAt()), 0
		}
	}
}

// StartDeferredPoll is called when a datagram goes to the primary anyway. If isDue, that datagram should
// carry a poll with token. The next Advance also brings forward the other polls that are due soon.
func (s *Selector) StartDeferredPoll(now monotonic.Time) (token uint64, isDue bool) {
	if s.primary == nil || now.Sub(s.primary.monitor.tokenAt) < health.HeartbeatInterval {
		return 0, false
	}
	s.deadline = 0
	return s.primary.monitor.issueToken(now), true
}

// Advance dials, polls and changes the primary. It returns the next deadline.
func (s *Selector) Advance(now monotonic.Time) monotonic.Time {
	if now < s.deadline && !s.hasAlert() {
		return s.deadline
	}
	s.refreshLinks()
	timeoutExtension := s.config.Pool.LocalLag().GetTimeoutExtension(now)
	s.overloadBackoff = s.config.Pool.LocalLag().GetOverloadBackoff(now)
	s.demoteLossyRelays(now)
	s.setPrimary(now, s.choosePrimary(now, timeoutExtension))
	s.sortCandidates(now)
	if s.config.AcceptsAlerts {
		s.updateProbe(now, timeoutExtension)
	}
	s.deadline = s.updateDialed(now)
	if s.probed != nil {
		s.deadline = min(s.deadline, now.Add(health.SearchPollInterval))
	}
	s.refreshLinks()
	s.sendPolls(now)
	return s.deadline
}

func (s *Selector) refreshLinks() {
	for _, dialed := range s.dialed {
		dialed.observeLink(s.config.Pool.Find(dialed.relay.Name))
	}
}

// hasAlert reports whether a standby has reported a suspect gateway since the primary's last poll.
func (s *Selector) hasAlert() bool {
	return s.config.AcceptsAlerts && s.primary != nil && s.primary.link != nil && slices.ContainsFunc(s.dialed, func(standby *candidate) bool {
		return standby != s.primary && standby.link != nil && standby.link.AlertedAt() > s.primary.monitor.polledAt
	})
}

func (s *Selector) setPrimary(now monotonic.Time, next *candidate) {
	var nextLink *link.Link
	if next != nil {
		nextLink = next.link
	}
	s.primary = next
	if previous := s.primaryLink; previous != nextLink {
		s.primaryLink = nextLink
		s.resetTimers()
		s.reconnectedAt = now
		s.config.HandlePrimaryChange(now, previous, nextLink)
	}
}

// sendPolls polls every relay that is due within a quarter of an interval, so that polls share wake-ups.
func (s *Selector) sendPolls(now monotonic.Time) {
	isSearching, hasAlert := s.isSearching(now), s.hasAlert()
	for _, dialed := range s.dialed {
		if dialed.link == nil {
			continue
		}
		interval := health.IdlePollInterval
		if isSearching {
			// Polls must not fill a slow link, or a processor that is overloaded.
			interval = min(max(health.SearchPollInterval, dialed.latestRTT/2, s.config.Pool.LocalLag().GetTimeoutExtension(now)), 2*health.SearchPollInterval)
			interval = max(interval, s.computeSearchBackoff(now))
		} else if dialed == s.primary {
			interval = min(s.config.PollInterval, s.computeRenewalInterval(now))
			if dialed.isBusy {
				interval = min(interval, busyPollInterval)
			}
		}
		if dialed.monitor.GetNextPollTime(interval).Add(-interval/4) <= now || dialed == s.primary && (hasAlert || now >= s.getLeasePollTime()) {
			s.config.SendPoll(dialed.link, dialed.monitor.StartPoll(now))
		}
		s.deadline = min(s.deadline, dialed.monitor.GetNextPollTime(interval))
		if dialed == s.primary {
			s.deadline = min(s.deadline, s.getLeasePollTime())
		}
		// A lost answer is not repeated. The search repeats the poll.
		if suspectAt := dialed.getSuspicionTime(); dialed == s.primary && suspectAt > now {
			s.deadline = min(s.deadline, suspectAt)
		}
	}
}
