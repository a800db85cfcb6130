package ledger

import "github.com/kernwick/kernwick/internal/model/memberset"

// A lost history may have frozen other targets for a message that was accepted with an unresolved site. A device that was no target
// there has claimed a range that spans the message. Such a message is still delivered, but its open targets in other sites cannot confirm it.

// selectUnconfirmable returns the targets of item, a delivery to target, whose claims do not count.
func (s *siteTable) selectUnconfirmable(target *site, item streamItem) memberset.Set {
	if item.entry.number > s.History.VoidNumber || target == s.own || !item.entry.progress.getResolution().freezesLate() {
		return nil
	}
	return item.getReceipts().awaited[LevelDelivered]
}

// markUnconfirmable lets e fail at once if it needs such a target.
func (s *messageStore) markUnconfirmable(e *entry) {
	if current := e.progress.getResolution(); current.endCause == "" {
		s.editProgress(e).otherSites.resolution = current.withEndCause(FailureHistoryLost)
		s.observer.handleMessageChange(e)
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
