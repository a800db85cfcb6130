package scenario

import (
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// PositionFeed reports the position of every robot several times per TTL, except
// from SilentFrom to SilentUntil. With a TTL of zero there is no feed, and positions never lapse.
type PositionFeed struct {
	TTL, SilentFrom, SilentUntil time.Duration
	// CrossingTime is the least time in which a robot crosses a zone. Unless it is zero, the zones of a site form a
	// ring around which its robots drive, and a report lists each zone that a robot can reach in TTL + Lookahead.
	CrossingTime time.Duration
	// Lookahead is stated in each report unless it is zero. It needs a CrossingTime.
	Lookahead time.Duration
}

// HasDrivingRobots reports whether robots drive by themselves. Otherwise only ActionMove changes a position.
func (f *PositionFeed) HasDrivingRobots() bool { return f.CrossingTime > 0 }

// Ring is the floor of a site. A coordinate is the driving time from the start of its first zone, and may have any value.
type Ring struct {
	ZoneCount    int
	CrossingTime time.Duration
}

// GetRing returns the floor of site. It needs HasDrivingRobots.
func (f *PositionFeed) GetRing(site *Site) Ring {
	return Ring{ZoneCount: len(site.Zones), CrossingTime: f.CrossingTime}
}

// normalize returns the equivalent coordinate in the first round.
func (r Ring) normalize(coordinate time.Duration) time.Duration {
	length := time.Duration(r.ZoneCount) * r.CrossingTime
	return (coordinate%length + length) % length
}

// FindZone returns the index of the zone that contains coordinate.
func (r Ring) FindZone(coordinate time.Duration) int {
	return int(r.normalize(coordinate) / r.CrossingTime)
}

// MeasureDistance returns the least driving time from coordinate to zone, or 0 inside it.
func (r Ring) MeasureDistance(coordinate time.Duration, zone int) time.Duration {
	if r.FindZone(coordinate) == zone {
		return 0
	}
	start := time.Duration(zone) * r.CrossingTime
	return min(r.normalize(start-coordinate), r.normalize(coordinate-start-r.CrossingTime))
}

// FindReachableZones returns the zones within drivingTime of coordinate: count of them, from first on around the ring.
func (r Ring) FindReachableZones(coordinate, drivingTime time.Duration) (first, count int) {
	lowest := r.normalize(coordinate - drivingTime)
	first, count = r.FindZone(lowest), int((lowest+2*drivingTime)/r.CrossingTime-lowest/r.CrossingTime)+1
	if count >= r.ZoneCount {
		return 0, r.ZoneCount
	}
	return first, count
}

func (s *Scenario) decodePositionFeed(node *yaml.Node) error {
	feed := &s.PositionFeed
	parseWithin := func(low, high time.Duration) func(string) (time.Duration, error) {
		return parseInRange(time.ParseDuration, "a duration with a unit", low, high)
	}
	entry, err := decodeMapping(node, fields{
		"ttl":           decodeScalar(&feed.TTL, parseWithin(minPositionTTL, maxPositionTTL)),
		"crossing_time": decodeScalar(&feed.CrossingTime, parseWithin(minPositionTTL, time.Hour)),
		"lookahead":     decodeScalar(&feed.Lookahead, parseWithin(time.Millisecond, maxLookahead)),
	}, "ttl", "crossing_time")
	if err != nil {
		return err
	}
	if count := 2*(feed.TTL+feed.Lookahead)/feed.CrossingTime + 2; count > protocol.MaxZonesPerMember {
		return entry.rejectKey("crossing_time", "%v lets a robot reach %d zones within ttl and lookahead, more than the limit of %d",
			feed.CrossingTime, int(count), protocol.MaxZonesPerMember)
	}
	return nil
}
