package relay

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// A device only names its start, so the relay enforces what that start may do. Its claims count once it is registered,
// unless the roster binds its key to another machine. It gets a lease only as the site's own feed permits.

// maxReleasedClaimCount bounds the archived claims of one sender that reportAllClaims reports at once.
const maxReleasedClaimCount = 128

// lostMessagesDelay is how long after an Attach a packet with an earlier receipt may arrive, with a margin. A device waits as long.
const lostMessagesDelay = 2 * datagram.MaxLifetime

// leaseFloors has, for each member, a time at which the server already had its present terms. The ledger clears zones
// without a robot that can get no lease. When it gets one again, an older age could lack the closures of those zones.
type leaseFloors struct {
	// loadedAt is when the feed was first served.
	loadedAt monotonic.Time
	// changedAt is by member index, and may be shorter than the roster.
	changedAt []monotonic.Time
}

func (f *leaseFloors) recordLoad(now monotonic.Time) { f.loadedAt = cmp.Or(f.loadedAt, now) }

func (f *leaseFloors) recordChange(now monotonic.Time, change *feed.LeaseChange) {
	if change.IsSiteWide {
		return
	}
	if missingCount := int(change.Member) + 1 - len(f.changedAt); missingCount > 0 {
		f.changedAt = append(f.changedAt, make([]monotonic.Time, missingCount)...)
	}
	f.changedAt[change.Member] = now
}

func (f *leaseFloors) getFloor(member memberset.Index) monotonic.Time {
	if int(member) < len(f.changedAt) {
		return max(f.loadedAt, f.changedAt[member])
	}
	return f.loadedAt
}

// GetLeaseTime returns the time from which the device's peer age counts, or 0 if its start may get no lease.
// It is GetCurrentAt, unless only zones gate the member's motion.
func (s *Session) GetLeaseTime() monotonic.Time {
	// The server has every record that was committed before its currentAt, and so any revocation before that.
	own := s.server.origins[s.server.config.Site]
	if own == nil || !own.feed.Base.Leases.PermitsLease(s.member, s.incarnation) || s.isMachineRefused() {
		return 0
	}
	terms := own.feed.Base.Leases.GetTerms(s.member)
	// A device that has lost stored messages takes its age for proof that the rest of them is no longer retained.
	// Once that is true, it stays so.
	currentAt := s.computeCurrentAt(terms.IsZonesOnly && !s.hasLostMessages)
	s.hasLostMessages = s.hasLostMessages && currentAt < s.attachedAt.Add(lostMessagesDelay)
	if canBlockZone := !terms.AdmitsUnnamedStart; canBlockZone && (currentAt <= own.leaseFloors.getFloor(s.member) || s.hasRecentRefusal()) {
		return 0
	}
	return currentAt
}

// payloadRefusals withholds a robot's lease after it has refused a closure's payload. A refusal resolves the message, and
// the ledger's revocation takes time, so the relay waits until that is due. See zonestate.RefusalTimeout.
type payloadRefusals struct {
	endsAt monotonic.Time
	// The Attach has resolved the payloads through unclaimed, and they count as refused until unclaimedEndsAt or their claims.
	unclaimed       message.Serial
	unclaimedEndsAt monotonic.Time
}

// computeRefusalEnd returns until when a refusal of the payload with serial withholds the lease.
func (s *Session) computeRefusalEnd(progress *cursor, serial message.Serial) monotonic.Time {
	own := s.server.origins[s.server.config.Site]
	if own == nil || progress.stream == nil || s.isBeyondFeed(message.ID{Sender: progress.sender, Serial: serial}) {
		return s.server.now.Add(zonestate.RefusalTimeout)
	}
	refused := progress.stream.findEntry(serial)
	if refused == nil {
		return 0
	}
	// An old record has no arrivedAt.
	return max(refused.arrivedAt, own.leaseFloors.loadedAt).Add(zonestate.RefusalTimeout)
}

// noteAttachedPayloads follows an Attach, which does not say how the device has resolved its messages.
func (s *Session) noteAttachedPayloads() {
	if progress := s.cursors[s.server.payloadSender]; progress != nil && progress.resolved.Sequence > 0 {
		s.refusals.unclaimed, s.refusals.unclaimedEndsAt = progress.resolved, s.computeRefusalEnd(progress, progress.resolved)
	}
}

// notePayloadClaim follows a claim about payloads. Those that isOrdered with the Attach repeat the earlier ones, oldest first.
func (s *Session) notePayloadClaim(progress *cursor, claim *receipt.Claim, isOrdered bool) {
	if isOrdered && !s.refusals.unclaimed.After(claim.End()) {
		s.refusals.unclaimedEndsAt = 0
	}
	if claim.Outcome != receipt.Refused {
		return
	}
	if progress.stream != nil {
		refused := progress.stream.findEntry(claim.End())
		if refused != nil && refused.header != nil && !s.connection.Capabilities().AcceptsContentType(refused.header.ContentType) {
			return // The ledger knows that from the registration, and does not count on that payload.
		}
	}
	s.refusals.endsAt = max(s.refusals.endsAt, s.computeRefusalEnd(progress, claim.End()))
}

// hasRecentRefusal is false for a robot that reads the zone state, which lists the closure.
func (s *Session) hasRecentRefusal() bool {
	return s.server.currentAt < max(s.refusals.endsAt, s.refusals.unclaimedEndsAt) && !s.readsZoneState()
}

// readsZoneState needs the declaration too, because a member still gets the state after its class has withdrawn zone_state.
func (s *Session) readsZoneState() bool {
	return s.cursors[s.server.stateSender] != nil && s.server.config.DeclaresZoneState(s.member)
}

// isSuspended reports whether the session's start holds its key, and gets no lease until the ledger hears of it.
func (s *Session) isSuspended() bool {
	return s.holdsKey() && s.server.origins[s.server.config.Site].feed.Base.Leases.GetTerms(s.member).Blocks&feed.Suspended != 0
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

// handleLeaseChange raises the member's floor, and repeats the claims of a new holder, which count for clearance only from now on.
func (s *Server) handleLeaseChange(now monotonic.Time, own *origin, change *feed.LeaseChange) {
	own.leaseFloors.recordChange(now, change)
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
