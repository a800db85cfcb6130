package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
)

func (s *RecentMessages) canPostponeExpiry(accepted *acceptance) bool {
	return s.Stamp.Upper < accepted.ClearableUntil+ledgertime.Upper(core.MaxExpiryPostponement)
}

// postponeExpiry moves the due time of e if one of restarted is pending, and reports whether it did. The caller reorders the heap.
func (s *Store) postponeExpiry(e *Entry, restarted core.MembersBySite) bool {
	if len(restarted) == 0 || !s.canPostponeExpiry(&e.acceptance) {
		return false
	}
	for _, d := range e.AllDeliveries {
		if d.Receipts.GetPending().Intersects(restarted[d.Site.Name]) {
			s.editProgress(e).ExpiresAt = s.Stamp.Lower + ledgertime.Lower(core.ExpiryRecheckInterval)
			return true
		}
	}
	return false
}

// postponeArchivedExpiry is postponeExpiry for an archived message. The caller stores its page.
func (s *Store) postponeArchivedExpiry(m *archivedMessage, restarted core.MembersBySite) bool {
	if len(restarted) == 0 || !s.canPostponeExpiry(&m.acceptance) {
		return false
	}
	for _, d := range m.destinations {
		if members := restarted[d.site.Name]; d.Targets.Intersects(members) &&
			s.Senders[m.header.Sender].findArchivedReceipts(m, &d).RestrictTo(d.Targets).GetPending().Intersects(members) {
			m.expiresAt = s.Stamp.Lower + ledgertime.Lower(core.ExpiryRecheckInterval)
			return true
		}
	}
	return false
}
