package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A robot that is sent states faster than its link carries them gets only gaps, because each expires during its transfer.
const (
	// stateRateDivisor leaves half of a robot's rate to other messages.
	stateRateDivisor = 2
	// stalenessDivisor bounds what a slow robot adds to the staleness of the others, as a part of their max_staleness.
	stalenessDivisor = 4
)

// computeStatePacing returns the subscribers whose registered rate does not carry the latest state once in each
// ZoneBroadcastInterval, and the interval that they need. They get a change of their own zone only with the broadcast.
func (s *ZoneRegistry) computeStatePacing() (slowReaders memberset.Set, interval time.Duration) {
	interval = ZoneBroadcastInterval
	if len(s.Zones.State.Messages) == 0 {
		return nil, interval
	}
	latest := s.FindNumberedEntry(s.Zones.State.Messages[0].Number)
	if latest == nil {
		return nil, interval
	}
	maxStaleness := zonestate.DefaultMaxStaleness
	for index := range s.Zones.Subscribers.Intersection(s.Own.Index.Live()).All() {
		maxStaleness = min(maxStaleness, s.Zones.GetRobot(index).getMaxStaleness())
		if capabilities := s.Members.States[index].Capabilities; capabilities != nil && capabilities.BytesPerSecond > 0 {
			needed := time.Duration(stateRateDivisor * uint64(latest.Header.Size) * uint64(time.Second) / capabilities.BytesPerSecond)
			if needed > ZoneBroadcastInterval {
				slowReaders.Add(index)
				interval = max(interval, needed)
			}
		}
	}
	return slowReaders, max(min(interval, maxStaleness/stalenessDivisor), ZoneBroadcastInterval)
}
