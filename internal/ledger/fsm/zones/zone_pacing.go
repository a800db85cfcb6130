package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A robot that is sent states faster than its link or the radio carries them gets only gaps, because each expires during
// its transfer. journal/decisions/zone-state-speed.md has the measurements.
const (
	// stateRateDivisor leaves half of a robot's rate to other messages.
	stateRateDivisor = 2
	// radioBytesPerSecond is what states may use of the radio that a site's robots share: 100 Mbit/s. No node advertises its rate.
	radioBytesPerSecond = 12_500_000
	// typicalDeltaBytes is the delta for two closures with a payload.
	typicalDeltaBytes = 256
	// stalenessDivisor bounds what a slow robot adds to the staleness of the others, as a part of their max_staleness.
	stalenessDivisor = 4
	// minSupersededBytes of superseded messages stay retained, however slow a robot is.
	minSupersededBytes = 32 << 10
)

// statePacing says how often the subscribers can be sent a state of the size of the latest one.
type statePacing struct {
	// slowReaders have a registered rate that does not carry it once in each ZoneBroadcastInterval.
	// They get a change of their own zone only with the others.
	slowReaders memberset.Set
	// wholeReaders get the whole state of stateBytes each time. The others get a delta, which the radio need not pace.
	wholeReaders memberset.Set
	stateBytes   int
	// linkTime is what the slowest subscriber needs for one state.
	linkTime   time.Duration
	maxSpacing time.Duration
	// supersededBytes is what the slowest of wholeReaders fetches in supersededFetchTime after an absence.
	supersededBytes int
}

func (s *ZoneRegistry) computeStatePacing() statePacing {
	var pacing statePacing
	if messages := s.Zones.State.Messages; len(messages) > 0 {
		if latest := s.FindNumberedEntry(messages[0].Number); latest != nil {
			pacing.stateBytes = int(latest.Header.Size)
		}
	}
	maxStaleness, lowestRate := zonestate.DefaultMaxStaleness, uint64(radioBytesPerSecond)
	for index := range s.Zones.Subscribers.Intersection(s.Own.Index.Live()).All() {
		maxStaleness = min(maxStaleness, s.Zones.GetRobot(index).getStateLimit())
		capabilities := s.Members.States[index].Capabilities
		if capabilities == nil || capabilities.BytesPerSecond == 0 {
			continue
		}
		sentBytes := typicalDeltaBytes
		if !capabilities.HasStateDeltas || !zonestate.IsDeltaSize(pacing.stateBytes) {
			sentBytes, lowestRate = pacing.stateBytes, min(lowestRate, capabilities.BytesPerSecond)
			pacing.wholeReaders.Add(index)
		}
		needed := computeTransmissionTime(stateRateDivisor*sentBytes, capabilities.BytesPerSecond)
		if needed > ZoneBroadcastInterval {
			pacing.slowReaders.Add(index)
		}
		pacing.linkTime = max(pacing.linkTime, needed)
	}
	pacing.maxSpacing = maxStaleness / stalenessDivisor
	pacing.supersededBytes = max(minSupersededBytes, int(lowestRate/uint64(time.Second/supersededFetchTime)))
	return pacing
}

// computeSpacing returns the least time from a publication to recipients until the next.
func (p *statePacing) computeSpacing(recipients memberset.Set) time.Duration {
	radioTime := computeTransmissionTime(p.wholeReaders.Intersection(recipients).Len()*p.stateBytes, radioBytesPerSecond)
	return min(max(radioTime, p.linkTime), p.maxSpacing)
}

// computeTransmissionTime has a resolution of 1 µs, so that no product overflows.
func computeTransmissionTime(byteCount int, bytesPerSecond uint64) time.Duration {
	return time.Duration(uint64(byteCount)*uint64(time.Second/time.Microsecond)/bytesPerSecond) * time.Microsecond
}
