package relay

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// feedMembers has the indexes that may name other members in a feed than in the relay's roster.
type feedMembers struct {
	// epoch is the last epoch of the feed to which this applies.
	epoch message.Epoch
	// unmatched get nothing of the feed until the two rosters agree.
	unmatched    memberset.Set
	memberCount  int
	replacements []wire.FeedReplacement
}

func (m *feedMembers) isReplaced(member memberset.Index) bool {
	return slices.ContainsFunc(m.replacements, func(replacement wire.FeedReplacement) bool { return replacement.Members.Contains(member) })
}

// SetFeedRoster must precede the records that described is about. unmatched is the result of roster.Roster.SelectUnmatched.
func (s *Server) SetFeedRoster(now monotonic.Time, described *wire.FeedRoster, unmatched memberset.Set) {
	previous := s.feedMembers[described.Key.Origin]
	next := feedMembers{epoch: described.Epoch, unmatched: unmatched, memberCount: len(described.Fingerprints), replacements: described.Replacements}
	s.feedMembers[described.Key.Origin] = next
	loaded := s.origins[described.Key.Origin]
	if loaded == nil {
		return
	}
	loaded.members = next
	if len(previous.replacements)+len(next.replacements) > 0 {
		s.rebuildSummary(loaded)
	}
	for _, session := range s.sessions {
		if member := session.member; session.isAttached() && (previous.unmatched.Contains(member) || previous.isReplaced(member) || next.isReplaced(member)) {
			session.restartCursors(now, loaded)
		}
	}
}

// restartCursors selects the unresolved messages of feedOrigin again.
func (s *Session) restartCursors(now monotonic.Time, feedOrigin *origin) {
	for _, known := range s.server.streamList {
		if known.origin != feedOrigin {
			continue
		}
		if progress := s.bindCursor(known); progress != nil {
			progress.restartAfter(slices.MinFunc([]message.Serial{progress.sent, progress.resolved}, message.Serial.Compare), s.member)
			s.scheduleCursor(now, progress)
		}
	}
}

// getMembers accepts a nil stream.
func (s *stream) getMembers() feedMembers {
	if s == nil || s.origin == nil || s.origin.members.epoch < s.origin.feed.Base.Epoch {
		return feedMembers{}
	}
	return s.origin.members
}

// omitSuccessors returns the targets of the message with serial without the indexes that name a former member in it.
func (s *stream) omitSuccessors(serial message.Serial, targets memberset.Set) memberset.Set {
	for _, replacement := range s.getMembers().replacements {
		if replacement.IsForFormerMembers(message.ID{Sender: s.sender, Serial: serial}) {
			targets = targets.Difference(replacement.Members)
		}
	}
	return targets
}

func (s *stream) isForFormerMember(serial message.Serial, member memberset.Index) bool {
	return slices.ContainsFunc(s.getMembers().replacements, func(replacement wire.FeedReplacement) bool {
		return replacement.Members.Contains(member) && replacement.IsForFormerMembers(message.ID{Sender: s.sender, Serial: serial})
	})
}

// isTarget reports whether candidate targets the present member with that index.
func (s *stream) isTarget(candidate entry, member memberset.Index) bool {
	return candidate.Targets.Contains(member) && !s.isForFormerMember(candidate.serial, member)
}

func (s *Session) canSend(progress *cursor) bool {
	return progress.isSendable() && !progress.stream.getMembers().unmatched.Contains(s.member) && !s.awaitsClaims(progress)
}

// mayBeUnknownToLedger reports whether the site's ledger may have lost the device's enrollment, and so address no closure to it.
func (s *Session) mayBeUnknownToLedger() bool {
	own := s.server.origins[s.server.config.Site]
	return own != nil && own.members.epoch >= max(own.feed.Base.Epoch, 1) && (int(s.member) >= own.members.memberCount || own.members.unmatched.Contains(s.member))
}
