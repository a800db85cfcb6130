package relay

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// checkInbox reports whether the device's inbox was another node's, given the positions of its Attach. It keeps
// those that are beyond this relay's feeds. Checking them again before the device is current prevents an adoption.
func (s *Session) checkInbox(positions []message.ID) (isForeign bool) {
	if slices.ContainsFunc(positions, s.isForeignPosition) {
		s.hasForeignInbox, s.heldClaims = true, nil
		for _, progress := range s.cursorList {
			progress.claims = nil
		}
	}
	s.uncheckedPositions = nil
	for _, position := range positions {
		if !s.hasForeignInbox && s.isBeyondFeed(position) {
			s.uncheckedPositions = append(s.uncheckedPositions, position)
		}
	}
	return s.hasForeignInbox
}

// reportCheckedClaim leaves a starting device's claim for a later replay while its position is beyond the feed.
// A claim of another history is reported at once, because the ledger needs it as evidence.
func (s *Session) reportCheckedClaim(now monotonic.Time, claim *receipt.Claim, isUrgent bool) {
	if s.isReplaced() {
		return
	}
	if s.hasUncheckedClaims(claim.Sender) {
		if loaded := s.server.origins[claim.Sender.Site()]; loaded == nil || !loaded.isOtherHistory(claim.Epoch) {
			return
		}
	}
	if !s.mayReportClaims() {
		s.reportEvidence(now, claim)
	} else if !s.server.reportDurableClaim(now, claim, s.member, s.incarnation, isUrgent) {
		s.holdClaim(claim, isUrgent)
	}
}

// isReplaced reports whether the roster now has another member at the device's index.
func (s *Session) isReplaced() bool { return s.fingerprint != s.server.config.GetFingerprint(s.member) }

func (s *Session) hasUncheckedClaims(sender message.Sender) bool {
	return s.hasUnregisteredClaims && slices.ContainsFunc(s.uncheckedPositions, func(position message.ID) bool { return position.Sender == sender })
}

func (s *Session) isBeyondFeed(position message.ID) bool {
	known := s.server.streams[position.Sender]
	if known == nil || known.origin == nil {
		return position.Serial.Sequence > 0
	}
	return position.Serial.After(known.origin.feed.Base.FindLastPurged(position.Sender, s.member)) &&
		(known.isEmpty() || position.Serial.After(known.getLastSerial()))
}

// isForeignPosition reports whether resolved, from an Attach, is a message that does not target the
// device. No relay offers it such a message, so its inbox was another node's, and none of its claims is true.
func (s *Session) isForeignPosition(resolved message.ID) bool {
	known := s.server.streams[resolved.Sender]
	if known == nil {
		return false
	}
	found := known.findEntry(resolved.Serial)
	if found == nil || found.isAssumed() || found.Targets.Contains(s.member) {
		return false
	}
	// Once the message has expired, its claim is harmful only while it covers a retained one for the device.
	if found.isExpired && !known.hasRetainedBefore(resolved.Serial, s.member) {
		return false
	}
	// A gap for purged messages may end with any earlier message.
	return resolved.Serial.After(known.origin.feed.Base.FindLastPurged(resolved.Sender, s.member))
}

func (s *stream) hasRetainedBefore(end message.Serial, member memberset.Index) bool {
	for earlier := range s.allBackward(message.Serial{}, end, func(targets *pageTargets) bool { return targets.all.Contains(member) }) {
		if !earlier.isExpired && !earlier.isAssumed() && earlier.Targets.Contains(member) {
			return true
		}
	}
	return false
}
