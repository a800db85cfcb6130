package audit

import "github.com/kernwick/kernwick/internal/model/message"

// Loss is a period of which a ledger has lost the events.
type Loss struct {
	// Since is the time of the last command before the period, or 0. Until is that of the first KindHistoryLost after it.
	Since, Until Time
	// Epoch is the first epoch after the period.
	Epoch message.Epoch
}

// hidesLoss reports whether f omits the event that marks loss, although lost events may be about its message.
func (f *Filter) hidesLoss(loss Loss) bool {
	return f.Message.Epoch < loss.Epoch && !f.matchesEvent(&Event{Kind: KindHistoryLost, Time: loss.Until})
}
