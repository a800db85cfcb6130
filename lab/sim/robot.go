package sim

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
)

// robot is the motion controller of a node with zone state. Its views determine when it moves: see checker.ZoneLog.
type robot struct {
	views []checker.ZoneView
	// drivesUntil is when its permits end, unless it has no view.
	drivesUntil time.Duration
}

// MayDriveIn implements load.Controllers.
func (s *simulation) MayDriveIn(index int, zone string) bool {
	n := s.nodes[index]
	stopsAt := n.robot.drivesUntil
	if guarantee := n.Class.StopGuarantee; guarantee != nil {
		stopsAt += guarantee.BrakingTime
	}
	views := n.robot.views
	return len(views) > 0 && s.Now() < stopsAt && !slices.Contains(views[len(views)-1].Closed, zone)
}

// readZones asks the node whether the robot may move, and records the answer if it permits anything else than the last one.
func (r *robot) readZones(p *process) {
	s := p.node.sim
	if !s.hasClosures || !p.node.Class.ZoneState {
		return
	}
	zones := p.engine.GetZones(p.getTime())
	if zones.State == nil {
		return
	}
	view := checker.ZoneView{
		Interval: checker.Interval{Start: s.Now(), End: s.Now()}, StartedAt: p.startedAt.Sub(s.startedAt),
		ValidFor: zones.ValidFor, Closed: zones.State.Closed,
	}
	if len(r.views) == 0 || isNewAnswer(view, r.views[len(r.views)-1]) {
		r.views = append(r.views, view)
		if view.ValidFor > 0 {
			r.drivesUntil = max(r.drivesUntil, view.Start+view.ValidFor)
		}
	}
}

func isNewAnswer(view, previous checker.ZoneView) bool {
	return !slices.Equal(view.Closed, previous.Closed) || view.StartedAt != previous.StartedAt ||
		view.ValidFor > 0 && view.Start+view.ValidFor > previous.Start+previous.ValidFor
}
