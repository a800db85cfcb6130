package scenario

import (
	"strings"
	"testing"
	"time"
)

const positionsLine = "positions: {ttl: 2s, crossing_time: 10s, lookahead: 3s}\n"

func TestPlanHasThePositionFeed(t *testing.T) {
	expected := PositionFeed{TTL: 2 * time.Second, CrossingTime: 10 * time.Second, Lookahead: 3 * time.Second}
	if actual := mustParse(t, closureText+positionsLine).BuildPlan().PositionFeed; actual != expected {
		t.Errorf("position feed is %+v, expected %+v", actual, expected)
	}
}

func TestImpossiblePositionsNameTheirLineAndKey(t *testing.T) {
	for text, expected := range map[string]string{
		"positions: {ttl: 2s, lookahead: 3s}":                                      "line 9: crossing_time",
		"positions: {ttl: 1m, crossing_time: 1s}":                                  "line 9: crossing_time",
		"faults: [{at: 1s, action: lose_position, select: {class: robot}}]":        "line 9: action",
		"faults: [{at: 1s, action: start_late, select: {class: robot}}]":           "line 9: at",
		"faults: [{at: 0s, action: start_late, select: {class: gateway}}]":         "line 9: select",
		positionsLine + "faults: [{at: 1s, action: move, select: {class: robot}}]": "line 10: action",
	} {
		if _, err := Parse([]byte(closureText + text)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected the prefix %q", text, err, expected)
		}
	}
}

func TestReachableZonesAreThoseWithinTheDrivingTime(t *testing.T) {
	ring := Ring{ZoneCount: 4, CrossingTime: 10}
	for coordinate := time.Duration(-45); coordinate < 45; coordinate++ {
		for drivingTime := range time.Duration(25) {
			isReached := map[int]bool{}
			for point := coordinate - drivingTime; point <= coordinate+drivingTime; point++ {
				isReached[ring.FindZone(point)] = true
			}
			first, count := ring.FindReachableZones(coordinate, drivingTime)
			for zone := range ring.ZoneCount {
				isListed, distance := (zone-first+ring.ZoneCount)%ring.ZoneCount < count, ring.MeasureDistance(coordinate, zone)
				if isListed != isReached[zone] || isListed && distance > drivingTime || !isListed && distance < drivingTime {
					t.Fatalf("from %d in %d, zone %d at the distance %d is listed: %t, expected %t", coordinate, drivingTime, zone, distance, isListed, isReached[zone])
				}
			}
		}
	}
}
