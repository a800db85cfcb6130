package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A node that has just started may store a message and withhold its receipt for 5 s, until its application presents a cursor.
// A retention that ends meanwhile would refuse that message, so it runs on. Clearance still ends at clearableUntil.
const (
	// withheldReceiptTimeout is the time from a registration until such a receipt is committed, with the 2 s of a failover.
	withheldReceiptTimeout = 7 * time.Second
	// maxExpiryPostponement bounds the effect of a node that keeps restarting.
	maxExpiryPostponement = 2 * withheldReceiptTimeout
	// expiryRecheckInterval is the time by which one command postpones an expiry.
	expiryRecheckInterval = 500 * time.Millisecond
)

// selectRestartedMembers returns the members of the own site that may be withholding receipts.
// A first start withholds none, but after a loss of history a later one can have incarnation 1.
func (s *memberRegistry) selectRestartedMembers() (restarted memberset.Set) {
	if !s.hasRevisedRules() {
		return nil
	}
	for index := range s.members.states {
		member := &s.members.states[index]
		isRestart := member.Incarnation > 1 || member.Incarnation == 1 && s.History.LossEpoch != 0
		if isRestart && member.RegisteredAt != 0 && s.Stamp.Upper < member.RegisteredAt+upperTime(withheldReceiptTimeout) {
			restarted.Add(memberset.Index(index))
		}
	}
	return restarted
}

func (s *stateCore) canPostponeExpiry(accepted *acceptance) bool {
	return s.Stamp.Upper < accepted.clearableUntil+upperTime(maxExpiryPostponement)
}

// postponeExpiry moves the due time of e if one of restarted is pending, and reports whether it did. The caller reorders the heap.
func (s *messageStore) postponeExpiry(e *entry, restarted memberset.Set) bool {
	if restarted.IsEmpty() || !s.canPostponeExpiry(&e.acceptance) {
		return false
	}
	if local, isTargeted := e.findDelivery(s.own); !isTargeted || !local.receipts.getPending().Intersects(restarted) {
		return false
	}
	s.editProgress(e).expiresAt = s.Stamp.Lower + lowerTime(expiryRecheckInterval)
	return true
}

// postponeArchivedExpiry is postponeExpiry for an archived message. The caller stores its page.
func (s *messageStore) postponeArchivedExpiry(m *archivedMessage, restarted memberset.Set) bool {
	if restarted.IsEmpty() || !s.canPostponeExpiry(&m.acceptance) {
		return false
	}
	local := m.findDestination(s.own)
	if local == nil || !s.senders[m.header.Sender].findArchivedReceipts(m, local).restrictTo(local.Targets).getPending().Intersects(restarted) {
		return false
	}
	m.expiresAt = s.Stamp.Lower + lowerTime(expiryRecheckInterval)
	return true
}
