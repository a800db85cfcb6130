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

// membersBySite is by the name of the site.
type membersBySite map[string]memberset.Set

// mayStillWithhold reports whether a receipt that a node began to withhold at startedAt can still be on its way.
func (s *stateCore) mayStillWithhold(startedAt upperTime) bool {
	return s.Stamp.Upper < startedAt+upperTime(withheldReceiptTimeout)
}

// selectRestartedMembers returns the members that may be withholding receipts.
// A first start, which got its key without a wait, withholds none.
func (s *memberRegistry) selectRestartedMembers() membersBySite {
	restarted := membersBySite{}
	var local memberset.Set
	for index := range s.members.states {
		member := &s.members.states[index]
		isRestart := member.Lock.GetHolder() == 0 || member.RevokedAt != nil
		if isRestart && member.RegisteredAt != 0 && s.mayStillWithhold(member.RegisteredAt) {
			local.Add(memberset.Index(index))
		}
	}
	if !local.IsEmpty() {
		restarted[s.siteName] = local
	}
	for _, reported := range s.Withholdings {
		if s.mayStillWithhold(reported.ReportedAt) {
			restarted[reported.Site] = restarted[reported.Site].Union(reported.Members)
		}
	}
	return restarted
}

func (s *stateCore) canPostponeExpiry(accepted *acceptance) bool {
	return s.Stamp.Upper < accepted.clearableUntil+upperTime(maxExpiryPostponement)
}

// postponeExpiry moves the due time of e if one of restarted is pending, and reports whether it did. The caller reorders the heap.
func (s *messageStore) postponeExpiry(e *entry, restarted membersBySite) bool {
	if len(restarted) == 0 || !s.canPostponeExpiry(&e.acceptance) {
		return false
	}
	for _, d := range e.allDeliveries {
		if d.receipts.getPending().Intersects(restarted[d.site.name]) {
			s.editProgress(e).expiresAt = s.Stamp.Lower + lowerTime(expiryRecheckInterval)
			return true
		}
	}
	return false
}

// postponeArchivedExpiry is postponeExpiry for an archived message. The caller stores its page.
func (s *messageStore) postponeArchivedExpiry(m *archivedMessage, restarted membersBySite) bool {
	if len(restarted) == 0 || !s.canPostponeExpiry(&m.acceptance) {
		return false
	}
	for _, d := range m.destinations {
		if members := restarted[d.site.name]; d.Targets.Intersects(members) &&
			s.senders[m.header.Sender].findArchivedReceipts(m, &d).restrictTo(d.Targets).getPending().Intersects(members) {
			m.expiresAt = s.Stamp.Lower + lowerTime(expiryRecheckInterval)
			return true
		}
	}
	return false
}
