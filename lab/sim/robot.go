package sim

import (
	"slices"

	"github.com/kernwick/kernwick/lab/checker"
)

// robot is the motion controller of a node with zone state. Its views determine when it moves: see checker.ZoneLog.
type robot struct {
	views []checker.ZoneView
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
	}
}

func isNewAnswer(view, previous checker.ZoneView) bool {
	return !slices.Equal(view.Closed, previous.Closed) || view.StartedAt != previous.StartedAt ||
		view.ValidFor > 0 && view.Start+view.ValidFor > previous.Start+previous.ValidFor
}
