package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/scenario"
)

func getMaxStaleness(robot *scenario.Node) time.Duration {
	if guarantee := robot.Class.StopGuarantee; guarantee != nil {
		return guarantee.MaxStaleness
	}
	return zonestate.DefaultMaxStaleness
}

func getBrakingTime(robot *scenario.Node) time.Duration {
	if guarantee := robot.Class.StopGuarantee; guarantee != nil {
		return guarantee.BrakingTime
	}
	return 0
}

// robotMotion is the state of a robot with respect to one zone. The robot does all that its node permits: it drives
// until the validity of its answers ends, even if the node has since died or hung, and only then starts to brake.
// Once it has the closure, it no longer moves in or into the zone.
type robotMotion struct {
	hasClosure bool
	// drivesUntil is when a robot without the closure starts to brake.
	drivesUntil time.Duration
}

func countViewsThrough(views []ZoneView, at time.Duration) int {
	return sort.Search(len(views), func(index int) bool { return views[index].End > at })
}

// replayMotion returns the state of a robot that has obeyed views until at.
// It keeps a closure, across a restart of its node too, until a current state says that the zone is open.
func replayMotion(views []ZoneView, zone string, at time.Duration) robotMotion {
	motion := robotMotion{drivesUntil: -Never}
	for _, view := range slices.Backward(views[:countViewsThrough(views, at)]) {
		if slices.Contains(view.Closed, zone) {
			motion.hasClosure = motion.drivesUntil == -Never
			break
		}
		if view.ValidFor > 0 {
			motion.drivesUntil = max(motion.drivesUntil, view.Start+view.ValidFor)
		}
	}
	return motion
}

// checkMotion checks that one machine with the key of robot, which has views, cannot move in or into the zone without
// the closure. A person who enters stays until the release, so the first answer of a closed period also answers for later permits.
func (z *zoneCheck) checkMotion(name string, robot *scenario.Node, views []ZoneView) {
	// If the zone was opened during the request, the robot may rightly have moved on by its end.
	if !z.history.certain.contains(z.Interval) {
		return
	}
	closed, _ := z.history.certain.findOverlap(z.Interval)
	zone := z.scenario.Sites[z.Site].Zones[z.Zone]
	canEnter := func(from, drivesUntil time.Duration) bool {
		stopsAt := drivesUntil + getBrakingTime(robot)
		if !z.canEnterZone(robot.Index, z.Zone, Interval{from, stopsAt}) {
			return false
		}
		z.reportViolation(RuleMovingRobot, "%s lacks the closure at %v, and may move in or into the zone until %v", name, from, stopsAt)
		return true
	}
	// A robot on real processes logs only some of its answers, so only a fault shows that it has not got the closure since.
	isLogComplete := z.log.HasEveryView || z.wasStoppedThroughout(robot.Index, Interval{z.closedAt, z.End})
	if motion := replayMotion(views, zone, z.End); isLogComplete && !motion.hasClosure && canEnter(z.End, motion.drivesUntil) || !z.isFirstOfPeriod {
		return
	}
	for _, view := range views[countViewsThrough(views, z.End):countViewsThrough(views, closed.End)] {
		if view.ValidFor > 0 && view.Start > z.End && !slices.Contains(view.Closed, zone) && canEnter(view.End, view.Start+view.ValidFor) {
			return
		}
	}
}
