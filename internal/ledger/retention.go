package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// GetRemainingRetention returns an upper bound of the time for which a message of this ledger's feeds is still retained, if the ledger keeps its quorum.
func (r *Replica) GetRemainingRetention(id message.ID) (remaining time.Duration, isKnown bool) {
	if r.hasFailed() {
		return 0, false
	}
	defer paging.Recover()
	switch e, err := r.state.FindEntry(id); {
	case err != nil:
		return 0, err.Code == protocol.Gone
	case e.Progress.IsExpired():
		return 0, true
	case e.Number > r.state.StartedThrough:
		return e.Retention, true
	default:
		return max(0, time.Duration(e.Progress.ExpiresAt-r.state.Stamp.Lower)), true
	}
}
