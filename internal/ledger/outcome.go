package ledger

import (
	"cmp"
	"slices"
)

// countRequired returns the states of the required targets that are frozen, and how many of them must confirm.
func (e *entry) countRequired() (required Counts, thresholdCount int) {
	required = e.progress.receipts.countStates(e.record.Required)
	if others := e.progress.otherSites; others != nil {
		required.addCounts(others.required, 1)
		if others.resolution != nil {
			return required, int(others.resolution.threshold.computeCount(required.Total))
		}
	}
	return required, int(e.thresholdCount)
}

// getOutcome is the completion test.
func (e *entry) getOutcome(level Level) Outcome {
	required, thresholdCount := e.countRequired()
	if r := e.progress.getResolution(); r != nil {
		if verified, isSufficient := e.countVerifiedRequired(); isSufficient && !e.needsUnconfirmable() {
			return computeOutcome(verified, thresholdCount, level)
		}
		// Further required targets can make up for a refusal, unless all must confirm.
		if e.findSelectionFailure(required.Total) != "" || required.Refused > 0 && r.threshold.requiresAll() {
			return OutcomeFailed
		}
		if e.isSelectionIncomplete() {
			return OutcomePending
		}
	}
	return computeOutcome(required, thresholdCount, level)
}

// hasCountThreshold reports whether the message needs a number of receipts that no further required target can change.
func (r *resolution) hasCountThreshold() bool {
	return r != nil && r.threshold.Count > 0
}

// hasFinalThreshold reports whether no answer of a site can raise the number of receipts that the message needs.
func (r *resolution) hasFinalThreshold() bool {
	return r.hasCountThreshold() || r.canRequire() && !slices.ContainsFunc(r.unresolved, func(u unresolvedSite) bool { return u.canRequire && !u.isOutdated })
}

// countVerifiedRequired returns the states of the required targets that are known to match. isSufficient
// means that a site has not confirmed all of its own, and that these targets alone can meet a final threshold.
func (e *entry) countVerifiedRequired() (verified Counts, isSufficient bool) {
	r := e.progress.getResolution()
	if !r.hasFinalThreshold() || !r.canRequire() {
		return verified, false
	}
	verified, thresholdCount := e.countRequired()
	for _, u := range r.unresolved {
		if u.canRequire && r.mayHaveExcess {
			d := e.getView().getDelivery(u.slot)
			verified.addCounts(d.receipts.countStates(d.record.Required.Difference(u.confirmed)), -1)
		}
	}
	return verified, verified.Total-verified.Refused >= thresholdCount
}

func computeOutcome(required Counts, thresholdCount int, level Level) Outcome {
	confirmedCount := required.Delivered
	if level == LevelApplied {
		confirmedCount = required.Applied
	}
	switch {
	case confirmedCount >= thresholdCount:
		return OutcomeComplete
	case required.Total-required.Refused < thresholdCount:
		return OutcomeFailed
	default:
		return OutcomePending
	}
}

// findSelectionFailure returns why the selectors of e, which were evaluated after its acceptance, make it fail, or "".
func (e *entry) findSelectionFailure(requiredCount int) FailureCause {
	r := e.progress.getResolution()
	switch _, isSufficient := e.countVerifiedRequired(); {
	case e.needsUnconfirmable():
		return FailureHistoryLost
	case isSufficient || r.isOpen() && e.isSelectionIncomplete():
		return ""
	case e.isSelectionIncomplete():
		return cmp.Or(r.endCause, FailureNoTargets)
	case requiredCount == 0 && !r.allowEmptyRequire:
		return FailureNoRequiredTargets
	case r.threshold.computeCount(requiredCount) > int64(requiredCount):
		return FailureThresholdTooHigh
	default:
		return ""
	}
}

// isSelectionIncomplete reports whether e has no target, or may lack required ones.
func (e *entry) isSelectionIncomplete() bool {
	for range e.allDeliveries {
		return e.progress.getResolution().canRequire()
	}
	return true
}
