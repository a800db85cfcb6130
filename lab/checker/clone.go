package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// cloneDetectionTime is how long a robot and its clone must both run before the ledger has to know of that.
	cloneDetectionTime = 4 * time.Second
	// cloneRecoveryTime is how long after the end of its clone a node still counts as unhealthy.
	cloneRecoveryTime = 15 * time.Second
	// cloneReplacementTime is added if the node restarts in that time: the ledger may not know which start was the original.
	cloneReplacementTime = time.Minute
)

// extendClone adds the time for which the ledger goes on ignoring the real node. If that restarted
// beside the clone, the ledger takes it for the copy until it restarts once more.
func extendClone(clone Fault, faults []Fault) *Fault {
	var restarts intervals
	for _, other := range faults {
		if other.Action.KillsNode() && slices.Contains(other.Nodes, clone.Nodes[0]) {
			restarts = append(restarts, other.Interval)
		}
	}
	recoveryTime := cloneRecoveryTime
	if clone.End != Never && restarts.overlaps(Interval{clone.Start, clone.End + cloneRecoveryTime}) {
		nextStart := Never
		for _, restart := range restarts.selectOverlapping(Interval{clone.End, Never}) {
			nextStart = min(nextStart, restart.End)
		}
		clone.End, recoveryTime = nextStart, cloneRecoveryTime+cloneReplacementTime
	}
	if clone.End != Never {
		clone.End += recoveryTime
	}
	return &clone
}

// hasUndetectableClone reports whether a clone of node that ran during period could not be told from
// a restart: the real node was silent at first, or it restarted beside it.
func (h *health) hasUndetectableClone(node int, period Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(clone *Fault) bool {
		if clone.Action != scenario.ActionClone || !period.Overlaps(Interval{clone.Start, clone.UndoneAt}) {
			return false
		}
		window := Interval{clone.Start, clone.Start + cloneDetectionTime}
		return h.hasFault(node, clone.Interval, scenario.Action.KillsNode) ||
			slices.ContainsFunc(h.nodeFaults[node], func(other *Fault) bool { return other != clone && other.Overlaps(window) })
	})
}

// hasClone reports whether a clone of node ran during window.
func (h *health) hasClone(node int, window Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(fault *Fault) bool {
		return fault.Action == scenario.ActionClone && window.Overlaps(Interval{fault.Start, fault.UndoneAt})
	})
}
