package relay

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// No ledger acknowledges a claim, so a relay and its device keep each one until its messages are purged.
const (
	// maxUnarchivedClaimCount bounds the claims of one device and sender that ReplayClaims repeats at once.
	maxUnarchivedClaimCount = 2 * recentClaimCount
	// maxUnmatchedClaimCount is the number of archived claims up to which a session need not have their messages.
	maxUnmatchedClaimCount = 1 << 16
	// minPurgedClaimCount is the number of obsolete claims that is worth a message to the device.
	minPurgedClaimCount = 64
)

// purgedRange has no message in (previous, last].
type purgedRange struct{ previous, last message.Serial }

// storeClaim keeps claim for replay, in place of a shorter claim of the same run.
func (s *Session) storeClaim(progress *cursor, claim *receipt.Claim) {
	for i := range slices.Backward(progress.claims) {
		if stored := &progress.claims[i]; stored.Outcome == claim.Outcome && stored.First == claim.First && stored.Epoch == claim.Epoch {
			if claim.Last <= stored.Last || i >= len(progress.claims)-recentClaimCount {
				stored.Last = max(stored.Last, claim.Last)
				return
			}
			// The longer claim is recent again, so that persistOldClaim gets it later.
			progress.claims, s.claimCount = slices.Delete(progress.claims, i, i+1), s.claimCount-1
			break
		}
	}
	movedCount, wasWaiting := 0, progress.hasGapWithoutCommonSequence()
	if len(progress.claims) == maxUnarchivedClaimCount {
		movedCount = maxUnarchivedClaimCount / 4
	} else if s.claimCount >= maxSessionClaims {
		movedCount = min(1, len(progress.claims))
	}
	for _, moved := range progress.claims[:movedCount] {
		switch count := len(progress.archive.claims); {
		case progress.archive.hasSpace(progress.stream):
			progress.archive.addClaim(moved)
		case s.unmatchedClaimCount < maxUnmatchedClaimCount:
			progress.archive.addClaim(moved)
			s.unmatchedClaimCount += len(progress.archive.claims) - count
		default:
			progress.hasLostClaims = true
		}
	}
	progress.claims = append(slices.Delete(progress.claims, 0, movedCount), *claim)
	s.claimCount += 1 - movedCount
	s.persistOldClaim(progress)
	if wasWaiting {
		s.scheduleCursor(s.server.now, progress)
	}
}

// replayClaims repeats the recent claims now, and the archived ones in ContinueReplay.
func (s *Session) replayClaims(now monotonic.Time, originSite string) {
	s.replayRecentClaims(now, originSite)
	s.addReplaySources(originSite)
}

func (s *Session) addReplaySources(originSite string) {
	if s.checkInbox(s.uncheckedPositions) {
		return
	}
	for _, progress := range s.cursorList {
		if site := progress.sender.Site(); len(progress.archive.claims) > 0 && s.server.IsLoaded(site) && (originSite == "" || site == originSite) {
			s.server.archiveReplay.addSource(progress.sender, replaySource{archive: &progress.archive, session: s, progress: progress}, originSite != "")
		}
	}
}

// replayRecentClaims repeats the unarchived claims that can still change a message, and drops the obsolete ones.
func (s *Session) replayRecentClaims(now monotonic.Time, originSite string) {
	if s.checkInbox(s.uncheckedPositions) {
		return
	}
	s.unmatchedClaimCount = 0
	for _, progress := range s.cursorList {
		s.unmatchedClaimCount += max(0, len(progress.archive.claims)-maxClaimsPerMessage*progress.stream.countEntries())
		loaded := s.server.origins[progress.sender.Site()]
		if loaded == nil || originSite != "" && loaded.key.Origin != originSite {
			continue
		}
		if progress.hasGapWithoutCommonSequence() {
			s.scheduleCursor(now, progress)
		}
		replayClaim := s.newClaimVisitor(now, progress, originSite != "")
		progress.archive.dropObsoletePrefix(replayClaim)
		remaining := progress.claims[:0]
		for i := range progress.claims {
			if !replayClaim(&progress.claims[i]) {
				remaining = append(remaining, progress.claims[i])
			}
		}
		progress.claims, s.claimCount = remaining, s.claimCount-len(progress.claims)+len(remaining)
		s.sendPurgedRanges(progress)
		if progress.hasLostClaims && progress.archive.hasSpace(progress.stream) {
			progress.hasLostClaims = false
			s.connection.Close(now, "the claims of sender "+string(progress.sender)+" must be repeated")
		}
	}
}

// newClaimVisitor requires that the feed of progress.sender is loaded.
func (s *Session) newClaimVisitor(now monotonic.Time, progress *cursor, isResend bool) claimVisitor {
	loaded := s.server.origins[progress.sender.Site()]
	isDue := progress.stream.countEntries() > 0 || progress.stream == nil && isResend
	return func(claim *receipt.Claim) (isObsolete bool) {
		isObsolete = s.noteIfObsolete(progress, claim)
		// A claim of another epoch is repeated at least once, because it can show the ledger that it has lost history.
		if isDue && !isObsolete || loaded.isOtherHistory(claim.Epoch) {
			s.reportCheckedClaim(now, claim, false)
		}
		return isObsolete
	}
}

// iterateClaims yields the archived claims, and then the others.
func (c *cursor) iterateClaims() iter.Seq[receipt.Claim] {
	return func(yield func(receipt.Claim) bool) {
		for _, archived := range c.archive.claims {
			if !yield(archived.Value()) {
				return
			}
		}
		slices.Values(c.claims)(yield)
	}
}

// noteIfObsolete reports whether every message of claim is purged, and then adds it to the cursor's purgedRanges.
func (s *Session) noteIfObsolete(progress *cursor, claim *receipt.Claim) bool {
	source := progress.stream
	if source == nil || source.origin == nil {
		return false
	}
	if source.coversClaim(claim) {
		return false
	}
	start := message.Serial{Epoch: claim.Epoch, Sequence: claim.First}
	previous, hasPrevious := source.findSerialBefore(start)
	switch {
	case !hasPrevious && !source.isEmpty():
	case source.origin.isOtherHistory(claim.Epoch):
		return false
	case (source.isEmpty() || start.After(source.getLastSerial())) && !source.origin.feed.Base.FindLastPurged(claim.Sender, s.member).After(claim.End()):
		return false
	}
	purged := purgedRange{previous: previous, last: claim.End()}
	progress.purgedClaimCount++
	if last := len(progress.purgedRanges) - 1; last < 0 || progress.purgedRanges[last].previous != purged.previous {
		progress.purgedRanges = append(progress.purgedRanges, purged)
	} else if purged.last.After(progress.purgedRanges[last].last) {
		progress.purgedRanges[last] = purged
	}
	return true
}

// sendPurgedRanges lets the device forget its obsolete claims. A device that does not look for the detail ignores a resolved gap.
func (s *Session) sendPurgedRanges(progress *cursor) {
	if progress.purgedClaimCount < minPurgedClaimCount || !s.isAttached() {
		return
	}
	slices.SortFunc(progress.purgedRanges, func(a, b purgedRange) int { return cmp.Or(a.previous.Compare(b.previous), b.last.Compare(a.last)) })
	for _, purged := range slices.CompactFunc(progress.purgedRanges, func(a, b purgedRange) bool { return a.previous == b.previous }) {
		gap := wire.Gap{
			Previous: purged.previous, Sender: progress.sender, Epoch: purged.last.Epoch, First: 1, Last: purged.last.Sequence,
			Reason: wire.GapExpired, Detail: wire.PurgedDetail,
		}
		if purged.previous.Sequence < gap.Last {
			gap.First = purged.previous.Sequence + 1
		}
		s.connection.Send(link.Bulk, gap.Append(nil))
	}
	progress.purgedRanges, progress.purgedClaimCount = nil, 0
}

// countEntries accepts a nil stream.
func (s *stream) countEntries() int {
	if s == nil {
		return 0
	}
	return s.count
}

// coversClaim reports whether claim covers an entry. That needs no page for the usual claim, which ends with one.
func (s *stream) coversClaim(claim *receipt.Claim) bool {
	if index, found := searchSerial(s.tail, claim.End()); found && s.tail[index].serial.Sequence >= claim.First {
		return true
	}
	next, found := s.findSerialFrom(message.Serial{Epoch: claim.Epoch, Sequence: claim.First})
	return found && !next.After(claim.End())
}
