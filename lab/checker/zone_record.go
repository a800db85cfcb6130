package checker

import (
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// ZoneLog is what the clients and the robots of a run saw of zones.
type ZoneLog struct {
	Closures []*Closure
	Answers  []ZoneAnswer
	// Views is by node, and each list is ordered by time.
	Views map[int][]ZoneView
	// Clones has the views of further machines with the key of a robot.
	Clones []CloneViews
	// HasEveryView means that each robot asked its node whenever the answer changed, as only a simulated one can.
	HasEveryView bool
}

// CloneViews is the views of one clone of Node, ordered by time.
type CloneViews struct {
	Node  int
	Views []ZoneView
}

// Closure is the record of one scheduled closure. Each of its times may be Never.
type Closure struct {
	// Index indexes Plan.Closures.
	Index int
	// Closing and Release each run from the first request until its acknowledgement.
	Closing, Release Interval
	// ClearAt is when the client saw that the zone was clear.
	ClearAt time.Duration
	// Rejection is the API's error, if the zone was definitely not closed.
	Rejection string
}

// ZoneAnswer is one answer to a request for the clearance of a zone.
type ZoneAnswer struct {
	Interval
	scenario.Destination
	Gateway int
	IsClear bool
}

// ZoneView is one answer of a robot's node to its application.
type ZoneView struct {
	// Interval contains the call.
	Interval
	// StartedAt is no later than the start of the node's process.
	StartedAt time.Duration
	// ValidFor is how long after Start the robot may move. It is 0 unless the state is current.
	ValidFor time.Duration
	Closed   []string
}

// Merge adds the log of another machine, whose clock is within tolerance of the others.
func (l *ZoneLog) Merge(other *ZoneLog, tolerance time.Duration) {
	l.Closures, l.Answers = append(l.Closures, other.Closures...), append(l.Answers, other.Answers...)
	if l.Views == nil {
		l.Views = map[int][]ZoneView{}
	}
	for node, views := range other.Views {
		for _, view := range views {
			view.StartedAt, view.Start, view.End = view.StartedAt-tolerance, view.Start-tolerance, view.End+tolerance
			l.Views[node] = append(l.Views[node], view)
		}
	}
}
