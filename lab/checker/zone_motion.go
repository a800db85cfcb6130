package checker

import (
	"slices"
	"sort"
	"time"
)

// robotMotion is the state of a robot with respect to one zone. The robot does all that its node permits: it drives
// until the validity of its answers ends, even if the node has since died or hung, and only then starts to brake.
type robotMotion struct {
	hasClosure bool
	// drivesUntil is when a robot without the closure starts to brake.
	drivesUntil time.Duration
}

// replayMotion returns the state of a robot that has obeyed views until at.
// It keeps a closure, across a restart of its node too, until a current state says that the zone is open.
func replayMotion(views []ZoneView, zone string, at time.Duration) robotMotion {
	motion := robotMotion{drivesUntil: -Never}
	for _, view := range slices.Backward(views[:sort.Search(len(views), func(index int) bool { return views[index].End > at })]) {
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
