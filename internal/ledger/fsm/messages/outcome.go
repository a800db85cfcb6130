package messages

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// countRequired returns the states of the required targets that are frozen, and how many of them must confirm.
func (e *Entry) countRequired() (required protocol.Counts, thresholdCount int) {
	required = e.Progress.Receipts.CountStates(e.Record.Required)
	if others := e.Progress.otherSites; others != nil {
		required.AddCounts(others.required, 1)
		if others.resolution != nil {
			return required, int(others.resolution.Threshold.ComputeCount(required.Total))
		}
	}
	return required, int(e.ThresholdCount)
}

// GetOutcome is the completion test.
func (e *Entry) GetOutcome(level protocol.Level) protocol.Outcome {
	required, thresholdCount := e.countRequired()
	if r := e.Progress.GetResolution(); r != nil {
		if verified, isSufficient := e.countVerifiedRequired(); isSufficient && !e.needsUnconfirmable() {
			return computeOutcome(verified, thresholdCount, level)
		}
		// Further required targets can make up for a refusal, unless all must confirm. A verification adds none.
		isRefusalDecisive := r.Threshold.RequiresAll() || r.IsVerification && required.Total-required.Refused < thresholdCount
		if e.findSelectionFailure(required.Total) != "" || required.Refused > 0 && isRefusalDecisive {
			return protocol.OutcomeFailed
		}
		if e.isSelectionIncomplete() {
			return protocol.OutcomePending
		}
	}
	return computeOutcome(required, thresholdCount, level)
}

// countVerifiedRequired returns the states of the required targets that are known to match. isSufficient
// means that a site has not confirmed all of its own, and that these targets alone can meet a final threshold.
func (e *Entry) countVerifiedRequired() (verified protocol.Counts, isSufficient bool) {
	r := e.Progress.GetResolution()
	if !r.HasFinalThreshold() || !r.CanRequire() {
		return verified, false
	}
	verified, thresholdCount := e.countRequired()
	for _, u := range r.Unresolved {
		if u.CanRequire && r.MayHaveExcess {
			d := e.getView().getDelivery(u.Slot)
			verified.AddCounts(d.Receipts.CountStates(d.Record.Required.Difference(u.Confirmed)), -1)
		}
	}
	return verified, verified.Total-verified.Refused >= thresholdCount
}

func computeOutcome(required protocol.Counts, thresholdCount int, level protocol.Level) protocol.Outcome {
	confirmedCount := required.Delivered
	if level == protocol.LevelApplied {
		confirmedCount = required.Applied
	}
	switch {
	case confirmedCount >= thresholdCount:
		return protocol.OutcomeComplete
	case required.Total-required.Refused < thresholdCount:
		return protocol.OutcomeFailed
	default:
		return protocol.OutcomePending
	}
}

// findSelectionFailure returns why the selectors of e, which were evaluated after its acceptance, make it fail, or "".
func (e *Entry) findSelectionFailure(requiredCount int) protocol.FailureCause {
	r := e.Progress.GetResolution()
	switch _, isSufficient := e.countVerifiedRequired(); {
	case e.needsUnconfirmable():
		return protocol.FailureHistoryLost
	case isSufficient || r.IsOpen() && e.isSelectionIncomplete():
		return ""
	case e.isSelectionIncomplete():
		return cmp.Or(r.EndCause, protocol.FailureNoTargets)
	case r.Excess.TargetCount > 0 && r.Excess.TargetCount == e.countTargets():
		return cmp.Or(r.EndCause, protocol.FailureNoTargets)
	case requiredCount == r.Excess.RequiredCount && !r.AllowEmptyRequire:
		return protocol.FailureNoRequiredTargets
	case r.Threshold.ComputeCount(requiredCount) > int64(requiredCount):
		return protocol.FailureThresholdTooHigh
	default:
		return ""
	}
}

func (e *Entry) countTargets() (count int) {
	for _, d := range e.AllDeliveries {
		count += d.Record.Targets.Len()
	}
	return count
}

// isSelectionIncomplete reports whether e has no target, or may lack required ones.
func (e *Entry) isSelectionIncomplete() bool {
	for range e.AllDeliveries {
		return e.Progress.GetResolution().CanRequire()
	}
	return true
}
