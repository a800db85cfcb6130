package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A device only names its start, so the relay enforces what that start may do. Its claims count once it is registered,
// unless the roster binds its key to another machine. It gets a lease only as the site's own feed permits.

// maxReleasedClaimCount bounds the archived claims of one sender that reportAllClaims reports at once.
const maxReleasedClaimCount = 128

// GetLeaseTime is GetCurrentAt for a start that may get a lease, and otherwise 0. A device's peer age counts from it.
func (s *Session) GetLeaseTime() monotonic.Time {
	// The server has every record that was committed before its currentAt, and so any revocation before that.
	own := s.server.origins[s.server.config.Site]
	if own == nil || !own.feed.Base.Leases.PermitsLease(s.member, s.incarnation) || s.isMachineRefused() {
		return 0
	}
	return s.GetCurrentAt()
}

// IsSiteHeld reports whether the site's own feed suspends every lease.
func (s *Server) IsSiteHeld() bool {
	own := s.origins[s.config.Site]
	return own != nil && own.feed.Base.Leases.GetSiteBlocks()&feed.Held != 0
}

func (s *Session) isMachineRefused() bool {
	return !s.server.config.AcceptsMachine(s.member, s.connection.Capabilities().MachineID)
}

// mayReportClaims is false until the ledger has accepted the start, since the relay's roster may lack a binding.
// Of the starts that were a duplicate, only the one that gets the key counts again.
func (s *Session) mayReportClaims() bool {
	return s.incarnation != 0 && !s.isMachineRefused() && (!s.wasDuplicate || s.holdsKey())
}

func (s *Session) holdsKey() bool {
	own := s.server.origins[s.server.config.Site]
	return own != nil && own.feed.Base.Leases.GetTerms(s.member).Holder == s.incarnation
}

// MarkDuplicates withholds the claims of the present sessions of members, also after their duplicate has ended.
func (s *Server) MarkDuplicates(members memberset.Set) {
	if members.IsEmpty() {
		return
	}
	for _, session := range s.sessions {
		session.wasDuplicate = session.wasDuplicate || members.Contains(session.member)
	}
}

// nameStart records the start to which the link belongs, and reports the claims that have waited for that.
func (s *Session) nameStart(now monotonic.Time, incarnation receipt.Incarnation) {
	wasUnnamed := s.incarnation == 0
	s.incarnation = max(s.incarnation, incarnation)
	if wasUnnamed && s.mayReportClaims() {
		s.reportAllClaims(now)
		s.persistOldClaims()
	}
}

// handleLeaseChange repeats the claims of a new holder, which count for clearance only from now on.
func (s *Server) handleLeaseChange(now monotonic.Time, change *feed.LeaseChange) {
	session := s.findAttached(change.Member)
	if !change.IsSiteWide && session != nil && session.incarnation == change.Terms.Holder && session.mayReportClaims() {
		session.reportAllClaims(now)
		if session.wasDuplicate {
			session.persistOldClaims()
		}
	}
}

func (s *Session) reportAllClaims(now monotonic.Time) {
	s.replayClaims(now, "")
	if s.hasForeignInbox {
		return
	}
	for _, progress := range s.cursorList {
		// The replay may be busy with other archives, so the newest claims do not wait for it.
		if count := len(progress.archive.claims); s.server.IsLoaded(progress.sender.Site()) {
			progress.archive.visitRange(max(0, count-maxReleasedClaimCount), count, s.newClaimVisitor(now, progress, false))
		}
	}
}

func (s *Session) persistOldClaims() {
	if s.hasForeignInbox {
		return
	}
	for _, progress := range s.cursorList {
		for _, archived := range progress.archive.claims {
			s.persistClaim(progress, new(archived.Value()))
		}
		for index := range max(len(progress.claims)-recentClaimCount, 0) {
			s.persistClaim(progress, &progress.claims[index])
		}
	}
}

// reportEvidence passes on a withheld claim that can show a ledger that it has lost history. As a skipped range it confirms nothing.
func (s *Session) reportEvidence(now monotonic.Time, claim *receipt.Claim) {
	loaded := s.server.origins[claim.Sender.Site()]
	if loaded == nil || claim.Epoch == 0 || s.isMachineRefused() {
		return
	}
	if loaded.isOtherHistory(claim.Epoch) || s.isBeyondFeed(message.ID{Sender: claim.Sender, Serial: claim.End()}) {
		evidence := receipt.Claim{Sender: claim.Sender, Epoch: claim.Epoch, First: claim.First, Last: claim.Last, Outcome: receipt.Skipped}
		s.server.config.Upstream.ReportClaim(now, &evidence, s.member, 0, false)
	}
}
