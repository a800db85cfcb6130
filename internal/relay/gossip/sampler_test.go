package gossip

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/dial"
)

const sampleRelayCount = 60

// startSampler returns a function that runs a sampler of three neighbors for duration, and counts the distinct relays that it dials.
func startSampler(areReachable bool) func(duration time.Duration, isSearching bool) int {
	sampler, now := NewSampler(rand.New(rand.NewPCG(1, 1)), 3, func(string) bool { return areReachable }), monotonic.Time(1)
	relays := make([]dial.Target, sampleRelayCount)
	for index := range relays {
		relays[index].Name = strconv.Itoa(index)
	}
	sampler.SetRelays(relays)
	return func(duration time.Duration, isSearching bool) int {
		names := map[string]bool{}
		for end := now.Add(duration); now < end; now = now.Add(stepDuration) {
			for _, relay := range sampler.ChooseNeighbors(now, isSearching) {
				names[relay.Name] = true
			}
		}
		return len(names)
	}
}

func TestSearchTriesEveryRelayBeforeItRepeatsOneAndThenBacksOff(t *testing.T) {
	countDials := startSampler(false)
	if count := countDials(minSearchInterval*sampleRelayCount/searchNeighborCount, true); count != sampleRelayCount {
		t.Errorf("the search dialed %d relays, expected %d", count, sampleRelayCount)
	}
	countDials(time.Minute, true)
	if count := countDials(sampleInterval, true); count > 2*searchNeighborCount {
		t.Errorf("after a minute it dialed %d relays in %v, expected at most %d", count, sampleInterval, 2*searchNeighborCount)
	}
}

func TestSearchAmongReachableRelaysMakesFewLinksAndReleasesThem(t *testing.T) {
	countDials := startSampler(true)
	if count, expected := countDials(10*sampleInterval, true), searchNeighborCount+10; count <= searchNeighborCount || count > expected {
		t.Errorf("the search dialed %d relays, expected more than %d and at most %d", count, searchNeighborCount, expected)
	}
	countDials(time.Minute, false)
	if count := countDials(time.Minute, false); count != 3 {
		t.Errorf("%d relays are dialed after the search, expected 3", count)
	}
}
