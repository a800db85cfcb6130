package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// Waypoint says that a robot is at Coordinate of its site's scenario.Ring at the time At, and drives on until its next waypoint.
type Waypoint struct {
	Node           int
	At, Coordinate time.Duration
	// Direction is 1 or -1, or 0 while it stands still.
	Direction int
}

// GetCoordinate returns where the robot is at a time before its next waypoint.
func (w Waypoint) GetCoordinate(at time.Duration) time.Duration {
	return w.Coordinate + time.Duration(w.Direction)*(at-w.At)
}

// canEnterZone reports whether a robot that moves from the start of motion until its end can do so in or into zone.
// It may take any path, whichever it took in the run. A robot is next to every zone unless the feed states a lookahead.
func (c *Checker) canEnterZone(node, zone int, motion Interval) bool {
	feed, waypoints := &c.plan.PositionFeed, c.waypoints[node]
	if motion.End <= motion.Start || feed.Lookahead == 0 || len(waypoints) == 0 {
		return motion.End > motion.Start
	}
	next := sort.Search(len(waypoints), func(index int) bool { return waypoints[index].At > motion.Start })
	coordinate := waypoints[max(next-1, 0)].GetCoordinate(motion.Start)
	return feed.GetRing(&c.scenario.Sites[c.scenario.Nodes[node].SiteIndex]).MeasureDistance(coordinate, zone) < motion.End-motion.Start
}

// mayBeParked reports whether an operator may have parked node during window, or whether it is a spare without a position.
func (c *Checker) mayBeParked(node int, window Interval) bool {
	return c.health.hasStatement(node, scenario.ActionPark, func(park *Fault) bool { return park.Overlaps(window) }) ||
		c.mayLackPosition(node, window) && c.health.hasFault(node, Interval{0, Never}, isLateStart)
}

func isLateStart(action scenario.Action) bool { return action == scenario.ActionStartLate }

// checkLeaseInPark checks a robot that was told at givenAt that it was current as of currentAt.
func (c *Checker) checkLeaseInPark(node int, currentAt, givenAt time.Duration) {
	if c.health.hasStatement(node, scenario.ActionPark, func(park *Fault) bool { return park.AppliedAt < currentAt && givenAt < park.UndoneAt }) {
		c.Violations.Add(RuleLeaseInPark, "%s was told at %v that it was current at %v, while it was parked", c.scenario.Nodes[node].Name, givenAt, currentAt)
	}
}

// mayLackPosition reports whether the feed's omission of node may have left it without a valid position during window.
func (c *Checker) mayLackPosition(node int, window Interval) bool {
	site := c.scenario.Nodes[node].SiteIndex
	return c.health.hasStatement(node, scenario.ActionLosePosition, func(loss *Fault) bool {
		return loss.Start <= window.End && !slices.ContainsFunc(c.timeline.PositionReports, func(report PositionReport) bool {
			return report.Site == site && report.Start > loss.End && report.End < window.Start
		})
	})
}

// lacksPosition reports whether the feed's omission of node has left it without a valid position for all of window.
func (c *Checker) lacksPosition(node int, window Interval) bool {
	return c.health.hasStatement(node, scenario.ActionLosePosition, func(loss *Fault) bool {
		// Until a report has named the robot, its initial position has another ttl.
		return loss.AppliedAt+c.plan.PositionFeed.TTL < window.Start && window.End < loss.UndoneAt &&
			slices.ContainsFunc(c.timeline.PositionReports, func(report PositionReport) bool {
				return report.Site == c.scenario.Nodes[node].SiteIndex && report.End < loss.Start
			})
	})
}
