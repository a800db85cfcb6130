package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// FindMessageCause returns why e cannot clear zone whatever the robots have confirmed, or "".
func (s *RecentMessages) FindMessageCause(e *Entry, zone string, now ledgertime.Upper) protocol.Cause {
	switch {
	case e.Header.Subject != zone:
		return protocol.CauseSubjectMismatch
	case e.Header.Priority != message.Safety:
		return protocol.CauseNotSafety
	case !s.isAboutOwnSite(e):
		return protocol.CauseWrongSite
	case e.Progress.isSuperseded:
		return protocol.CauseSuperseded
	case e.Number <= s.History.VoidNumber:
		return protocol.CauseHistoryLost
	case e.Progress.IsExpired() || now >= e.ClearableUntil:
		return protocol.CauseExpired
	case e.Progress.GetResolution().CanRequire():
		return protocol.CauseUnresolvedSites // The cause may yet become CauseWrongSite.
	default:
		return ""
	}
}

// isAboutOwnSite reports whether e targets the sender's site and requires no device of another one.
// Otherwise its subject may mean another site's zone of the same name.
func (s *RecentMessages) isAboutOwnSite(e *Entry) (hasLocalTarget bool) {
	for _, d := range e.AllDeliveries {
		if d.Site == s.Own {
			hasLocalTarget = !d.Record.Targets.IsEmpty()
		} else if !d.Record.Required.IsEmpty() {
			return false
		}
	}
	return hasLocalTarget
}

// Closure is a retained message that is its sender's latest on a subject that names a zone.
// A holder's closure of a zone is a zoneClosure.
type Closure struct {
	Entry *Entry
	// Confirmed has, for each level, the targets in the own site that have
	// confirmed the message with their current incarnation. The sets are immutable.
	Confirmed receipts.LevelSets
	// AppliedAt is a time on this replica's clock that is not before the commit of entry.
	AppliedAt monotonic.Time
	// LastMark is such that each later mark follows the commit of entry.
	LastMark permit.Mark
}

// IsCoveredBy reports whether the closure's message is in the range of fact.
func (c *Closure) IsCoveredBy(fact *receipt.Fact) bool {
	serial := c.Entry.GetSerial()
	return !GetFirstSerial(fact).After(serial) && !serial.After(fact.End())
}

// SearchClosure returns the index of e in Closures, or -1.
func (s *Sender) SearchClosure(e *Entry) int {
	return slices.IndexFunc(s.Closures, func(candidate Closure) bool { return candidate.Entry == e })
}

// TrackClosure starts to record confirmations of e if its subject is a zone.
func (s *RecentMessages) TrackClosure(origin *Sender, e *Entry) {
	if !e.Progress.IsExpired() && !e.IsZoneMessage() && slices.Contains(s.Own.GetRoster().Zones, e.Header.Subject) && origin.SearchClosure(e) < 0 {
		origin.Closures = append(origin.Closures, Closure{Entry: e, AppliedAt: s.AppliedAt, LastMark: s.Commits.Last})
	}
}

// SetClosuresAppliedAt follows a restore, after which this replica knows only that everything was committed before now.
func (s *RecentMessages) SetClosuresAppliedAt(now monotonic.Time) {
	for _, origin := range s.Senders {
		for i := range origin.Closures {
			origin.Closures[i].AppliedAt, origin.Closures[i].LastMark = now, s.Commits.Last
		}
	}
}

func (s *RecentMessages) untrackClosure(origin *Sender, e *Entry) {
	if index := origin.SearchClosure(e); index >= 0 {
		origin.Closures = slices.Delete(origin.Closures, index, index+1)
		s.InvalidateClearances()
	}
}

// ConfirmClosure records that the holders of the keys of members have confirmed tracked at highest and the levels below it.
func (s *RecentMessages) ConfirmClosure(tracked *Closure, highest protocol.Level, members memberset.Set) {
	for level := range highest + 1 {
		union := tracked.Confirmed[level].Clone()
		union.AddAll(members)
		tracked.Confirmed[level] = union
	}
	s.InvalidateClearances()
}

// WithdrawFromClosures voids the member's confirmations of all closures.
func (s *RecentMessages) WithdrawFromClosures(index memberset.Index) {
	for _, origin := range s.Senders {
		for i := range origin.Closures {
			for level, confirmed := range origin.Closures[i].Confirmed {
				if confirmed.Contains(index) {
					origin.Closures[i].Confirmed[level] = confirmed.Difference(memberset.Of(index))
				}
			}
		}
	}
}

// IsClosureUntracked reports whether the message with number can no longer clear a zone.
func (s *RecentMessages) IsClosureUntracked(number uint64) bool {
	e := s.FindNumberedEntry(number)
	return e == nil || s.Senders[e.Header.Sender].SearchClosure(e) < 0
}
