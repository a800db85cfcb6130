package gossip

import (
	"math/rand/v2"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/dial"
)

const (
	// searchNeighborCount is the number of links that a search keeps, so a site whose ledger is down makes few handshakes.
	searchNeighborCount = 12
	// Until a search has backed off, each unanswered dial adds one to its next round, up to maxExtraDialCount.
	maxExtraDialCount = 24
)

// Sampler chooses the random neighbors that a relay dials. It tries every relay once before it repeats one.
type Sampler struct {
	random        *rand.Rand
	neighborCount int
	isReachable   func(name string) bool
	// untried is the rest of a permutation of relays. neighbors is in order of age.
	relays, untried, neighbors []dial.Target
	// searchStartedAt is 0 outside a search.
	searchStartedAt            monotonic.Time
	sampleTimer, rotationTimer monotonic.PeriodicTimer
}

// NewSampler returns a sampler that keeps neighborCount neighbors outside a search.
func NewSampler(random *rand.Rand, neighborCount int, isReachable func(name string) bool) *Sampler {
	return &Sampler{random: random, neighborCount: neighborCount, isReachable: isReachable}
}

// SetRelays replaces the relays to choose from.
func (s *Sampler) SetRelays(relays []dial.Target) {
	if !slices.Equal(relays, s.relays) {
		s.relays, s.untried = relays, nil
	}
}

// ResetBackoff makes a running search as fast as a new one.
func (s *Sampler) ResetBackoff() { s.searchStartedAt = 0 }

// ChooseNeighbors returns the relays to dial. While isSearching, it tries more of them, and faster.
func (s *Sampler) ChooseNeighbors(now monotonic.Time, isSearching bool) []dial.Target {
	count, interval := s.neighborCount, sampleInterval
	if isSearching {
		if s.searchStartedAt == 0 {
			s.searchStartedAt, s.sampleTimer = now, monotonic.PeriodicTimer{}
		}
		count, interval = searchNeighborCount, min(max(minSearchInterval, now.Sub(s.searchStartedAt)/searchBackoffDivisor), sampleInterval)
	} else {
		s.searchStartedAt = 0
	}
	if !s.sampleTimer.IsDue(now, interval) {
		return s.neighbors
	}
	dialCount := len(s.neighbors)
	s.neighbors = slices.DeleteFunc(s.neighbors, func(relay dial.Target) bool { return !s.isReachable(relay.Name) })
	if interval < sampleInterval {
		count += min(dialCount-len(s.neighbors), maxExtraDialCount)
	}
	if s.rotationTimer.IsDue(now, sampleInterval) && len(s.neighbors) > s.neighborCount {
		s.neighbors = slices.Delete(s.neighbors, 0, 1)
	}
	for len(s.neighbors) < min(count, len(s.relays)) {
		if relay := s.drawRelay(); !slices.Contains(s.neighbors, relay) {
			s.neighbors = append(s.neighbors, relay)
		}
	}
	return s.neighbors
}

func (s *Sampler) drawRelay() dial.Target {
	if len(s.untried) == 0 {
		s.untried = slices.Clone(s.relays)
		s.random.Shuffle(len(s.untried), func(i, j int) { s.untried[i], s.untried[j] = s.untried[j], s.untried[i] })
	}
	relay := s.untried[0]
	s.untried = s.untried[1:]
	return relay
}
