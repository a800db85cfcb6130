package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// extendClone adds the time until an operator has confirmed the duplicate. A real node that is silent when its clone ends
// shows that duplicate only when it returns.
func extendClone(clone Fault, faults []Fault) *Fault {
	for isExtended := true; isExtended && clone.End != Never; {
		isExtended = false
		for _, other := range faults {
			isSilent := silencesNode(other.Action) && !other.Action.LeavesNodeHealthy() && slices.Contains(other.Nodes, clone.Nodes[0])
			if isSilent && other.Start <= clone.End && other.End > clone.End {
				clone.End, isExtended = other.End, true
			}
		}
	}
	if clone.End != Never {
		clone.End += cloneRecoveryTime
	}
	return &clone
}

// mayBeDuplicate reports whether node may be a duplicate during window, and so block every zone of its site.
func (h *health) mayBeDuplicate(node int, window Interval) bool {
	return h.hasFault(node, window, func(action scenario.Action) bool { return action == scenario.ActionClone })
}

func getDetectionWindow(clone *Fault) Interval {
	return Interval{clone.Start, clone.Start + cloneDetectionTime}
}

// silencesNode reports whether the relays may not hear a node during a fault.
func silencesNode(action scenario.Action) bool {
	return action != scenario.ActionClone && action != scenario.ActionThrottle
}

// computeDetectionDuration returns how long a detection from start may take. Each of failovers, which are sorted, adds the delay that P5 allows.
func computeDetectionDuration(start time.Duration, failovers []time.Duration) time.Duration {
	duration := cloneDetectionTime
	for _, failedAt := range failovers {
		if offset := failedAt - start; -MaxAddedDelay < offset && offset <= duration {
			duration += MaxAddedDelay + min(offset, 0)
		}
	}
	return duration
}

// findDetectionTime returns when node and its clone had first been reachable together, with a quorum, for computeDetectionDuration, or Never.
// The exemptions for a clone pass no failovers, so they end at the earliest such time.
func (h *health) findDetectionTime(node int, clone *Fault, failovers []time.Duration) time.Duration {
	interruptions := slices.Clone(h.outages[h.scenario.Nodes[node].SiteIndex])
	for _, fault := range h.nodeFaults[node] {
		if silencesNode(fault.Action) {
			interruptions = append(interruptions, fault.Interval)
		}
	}
	slices.SortFunc(interruptions, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	start := clone.Start
	for _, interruption := range interruptions {
		if interruption.Start-computeDetectionDuration(start, failovers) <= start {
			start = max(start, interruption.End)
		}
	}
	duration := computeDetectionDuration(start, failovers)
	if start >= clone.UndoneAt-duration {
		return Never
	}
	return start + duration
}

// hasUndetectableClone reports whether a clone of node that ran between since and the end of answer could not be told
// from a restart when that request began, because the real node had been silent.
func (h *health) hasUndetectableClone(node int, since time.Duration, answer Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(clone *Fault) bool {
		return clone.Action == scenario.ActionClone && (Interval{since, answer.End}).Overlaps(Interval{clone.Start, clone.UndoneAt}) &&
			h.wasSilentBeforeDetection(node, clone, answer.End) && answer.Start < h.findDetectionTime(node, clone, nil)
	})
}

// isKnownDuplicate reports whether the ledger had to know of a clone of node that ran for all of window.
func (h *health) isKnownDuplicate(node int, window Interval) bool {
	failovers := h.failovers[h.scenario.Nodes[node].SiteIndex]
	return slices.ContainsFunc(h.nodeFaults[node], func(clone *Fault) bool {
		return clone.Action == scenario.ActionClone && window.End < clone.UndoneAt && h.findDetectionTime(node, clone, failovers) < window.Start
	})
}

// wasSilentBeforeDetection reports whether the real node was silent during the detection window of clone. Only a ledger
// detects a duplicate, so an outage in that window extends it until end.
func (h *health) wasSilentBeforeDetection(node int, clone *Fault, end time.Duration) bool {
	window := getDetectionWindow(clone)
	if h.outages[h.scenario.Nodes[node].SiteIndex].overlaps(window) {
		window.End = max(window.End, end)
	}
	return h.hasFault(node, window, silencesNode)
}

// hasClone reports whether a clone of node ran during window, before the ledger had to know of it.
func (h *health) hasClone(node int, window Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(fault *Fault) bool {
		return fault.Action == scenario.ActionClone && window.Overlaps(Interval{fault.Start, min(fault.UndoneAt, h.findDetectionTime(node, fault, nil))})
	})
}
