package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A lost history may have frozen other targets for a message that was accepted with an unresolved site. A device that was no target
// there has claimed a range that spans the message. Such a message is still delivered, but its open targets in other sites cannot confirm it.
// That needs a freeze in the uncommitted tail of a deposed leader. One that was committed is in the log of every later leader.

// lateFreezes tracks the freezes that no later entry of the log proves to be committed. No element of its slices is ever modified.
type lateFreezes struct {
	// Unproven has the message number of each such freeze since the last resumption, in order. EarlierCount freezes precede them.
	Unproven     []uint64 `cbor:"1,keyasint,omitempty"`
	EarlierCount uint64   `cbor:"2,keyasint,omitempty"`
	// Contested has the sorted numbers of the messages with a freeze that was unproven at a resumption.
	Contested []uint64 `cbor:"3,keyasint,omitempty"`
}

// getCountToProve returns the value of command.AppliedFreezeCount for a leader with this state.
func (f *lateFreezes) getCountToProve() uint64 {
	if len(f.Unproven) == 0 {
		return 0
	}
	return f.EarlierCount + uint64(len(f.Unproven))
}

// markProven drops the freezes among the first appliedCount.
func (f *lateFreezes) markProven(appliedCount uint64) {
	if appliedCount > f.EarlierCount && appliedCount <= f.getCountToProve() {
		f.Unproven, f.EarlierCount = f.Unproven[appliedCount-f.EarlierCount:], appliedCount
	}
}

// contestUnprovenFreezes follows a resumption, which commits the tail of the log. It also forgets purged messages.
func (s *messageStore) contestUnprovenFreezes() {
	f := &s.History.Freezes
	contested := slices.DeleteFunc(slices.Concat(f.Contested, f.Unproven), func(number uint64) bool {
		_, isRetained := searchNumber(s.entries, number)
		return !isRetained
	})
	slices.Sort(contested)
	f.markProven(f.getCountToProve())
	f.Contested = slices.Compact(contested)
}

// mayHaveOtherTargets reports whether a lost history can have frozen other targets for e.
func (s *stateCore) mayHaveOtherTargets(e *entry) bool {
	r := e.progress.getResolution()
	if e.number > s.History.VoidNumber || !r.freezesLate() {
		return false
	}
	_, isContested := slices.BinarySearch(s.History.Freezes.Contested, e.number)
	return isContested || len(r.unresolved) > 0
}

// selectUnconfirmable returns the targets of item, a delivery to target, whose claims do not count.
func (s *siteTable) selectUnconfirmable(target *site, item streamItem) memberset.Set {
	if target == s.own || !s.mayHaveOtherTargets(item.entry) {
		return nil
	}
	return item.getReceipts().awaited[LevelDelivered]
}

// markUnconfirmable lets e fail at once if it needs such a target.
func (s *messageStore) markUnconfirmable(e *entry) {
	if current := e.progress.getResolution(); current.endCause == "" {
		s.editProgress(e).otherSites.resolution = current.withEndCause(FailureHistoryLost)
		s.messageObserver.handleMessageChange(e)
	}
}

// needsUnconfirmable reports whether the other targets of e are too few for its threshold.
func (e *entry) needsUnconfirmable() bool {
	if r := e.progress.getResolution(); !r.freezesLate() || r.endCause != FailureHistoryLost {
		return false
	}
	required, thresholdCount := e.countRequired()
	possibleCount, hasUnconfirmable := required.Total-required.Refused, false
	for _, d := range e.allDeliveries {
		// The first slot of a message with a resolution names the own site.
		if d.site != e.firstSite && d.receipts.awaited[LevelDelivered].Intersects(d.record.Required) {
			possibleCount, hasUnconfirmable = possibleCount-d.receipts.countStates(d.record.Required).Pending, true
		}
	}
	return hasUnconfirmable && possibleCount < thresholdCount
}
