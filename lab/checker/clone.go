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
)

// extendClone adds the time for which the ledger goes on ignoring the real node. If the clone has run
// alone and the real node then restarts, the ledger takes the real node for the copy.
func extendClone(clone Fault, faults []Fault) *Fault {
	if clone.End == Never {
		return &clone
	}
	clone.End += cloneRecoveryTime
	ranAlone, hasRestart := false, false
	for _, other := range faults {
		if other.Action != scenario.ActionClone && !other.Action.LeavesNodeHealthy() && slices.Contains(other.Nodes, clone.Nodes[0]) {
			ranAlone = ranAlone || other.Overlaps(getDetectionWindow(&clone))
			hasRestart = hasRestart || other.Action.KillsNode() && other.Overlaps(clone.Interval)
		}
	}
	if ranAlone && hasRestart {
		clone.End = Never
	}
	return &clone
}

func getDetectionWindow(clone *Fault) Interval {
	return Interval{clone.Start, clone.Start + cloneDetectionTime}
}

// hasUndetectableClone reports whether a clone of node that ran during period could not be told from
// a restart, because the real node was silent at first.
func (h *health) hasUndetectableClone(node int, period Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(clone *Fault) bool {
		return clone.Action == scenario.ActionClone && period.Overlaps(Interval{clone.Start, clone.UndoneAt}) &&
			slices.ContainsFunc(h.nodeFaults[node], func(other *Fault) bool { return other != clone && other.Overlaps(getDetectionWindow(clone)) })
	})
}

// hasClone reports whether a clone of node ran during window.
func (h *health) hasClone(node int, window Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(fault *Fault) bool {
		return fault.Action == scenario.ActionClone && window.Overlaps(Interval{fault.Start, fault.UndoneAt})
	})
}
