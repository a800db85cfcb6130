package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A new start may be a copy of a device that still runs. Its claims wait until the ledger has had the time to detect that.

// maxReleasedClaimCount bounds the archived claims of one sender that releaseClaimsIfProven reports at once.
const maxReleasedClaimCount = 128

// isStartProven keeps a positive result: the roster withholds the claims of a later duplicate.
func (s *Session) isStartProven() bool {
	return s.isProven || s.server.config.IsStartProven == nil
}

// ReleaseProvenClaims reports the withheld claims of each session whose start has become proven.
func (s *Server) ReleaseProvenClaims(now monotonic.Time) {
	for _, session := range s.sessions {
		session.releaseClaimsIfProven(now)
	}
}

func (s *Session) releaseClaimsIfProven(now monotonic.Time) {
	if s.hasWithheldRefusal && s.incarnation != 0 {
		s.hasWithheldRefusal = false
		s.replayClaims(now, "")
	}
	if s.isStartProven() || s.incarnation == 0 || !s.server.config.IsStartProven(s.member, s.incarnation) {
		s.persistUnprovenClaims()
		return
	}
	s.isProven = true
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
	s.persistOldClaims()
}

// persistUnprovenClaims stores, once, the claims that arrived before an unproven start was registered.
func (s *Session) persistUnprovenClaims() {
	if !s.hasPersistedClaims && !s.isStartProven() && s.incarnation != 0 && !s.checkInbox(s.uncheckedPositions) {
		s.hasPersistedClaims = true
		s.persistOldClaims()
	}
}

func (s *Session) persistOldClaims() {
	for _, progress := range s.cursorList {
		for _, archived := range progress.archive.claims {
			s.persistClaim(progress, new(archived.Value()))
		}
		for index := range max(len(progress.claims)-recentClaimCount, 0) {
			s.persistClaim(progress, &progress.claims[index])
		}
	}
}

// withholdUnprovenClaim reports whether claim must wait for releaseClaimsIfProven.
func (s *Session) withholdUnprovenClaim(now monotonic.Time, claim *receipt.Claim) bool {
	if s.isStartProven() {
		return false
	}
	// The ledger may refuse this machine, which then does not speak for the member.
	if claim.Outcome == receipt.Refused && s.incarnation == 0 && (s.isMachineRefused || s.connection.Capabilities().MachineID != 0) {
		s.hasWithheldRefusal = true
	} else if claim.Sender.Site() == s.server.config.Site && (claim.Outcome == receipt.Refused || zonestate.IsReserved(claim.Sender) && s.incarnation != 0) {
		// A refusal must block a clearance at once, and the ledger itself delays the clearance of a zone by a registered start.
		return false
	}
	loaded := s.server.origins[claim.Sender.Site()]
	if loaded != nil && (loaded.isOtherHistory(claim.Epoch) || s.isBeyondFeed(message.ID{Sender: claim.Sender, Serial: claim.End()})) && claim.Epoch != 0 {
		// As a skipped range it confirms nothing, but still shows a ledger that it has lost history.
		evidence := receipt.Claim{Sender: claim.Sender, Epoch: claim.Epoch, First: claim.First, Last: claim.Last, Outcome: receipt.Skipped}
		s.server.config.Upstream.ReportClaim(now, &evidence, s.member, 0, false)
	}
	return true
}
