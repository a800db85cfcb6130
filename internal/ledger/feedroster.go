package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// FindFeedRoster describes the members of the feed for a site. It returns known, which may be nil, unless it has a later description.
func (r *Replica) FindFeedRoster(siteName string, known *wire.FeedRoster) *wire.FeedRoster {
	return r.state.findFeedRoster(siteName, known)
}

func (s *siteTable) findFeedRoster(siteName string, known *wire.FeedRoster) *wire.FeedRoster {
	target := s.findSite(siteName)
	// Every history has the members of a genesis, and no relay has another roster of the own site before a loss.
	if target == nil || target != s.own && target.getRoster().IsGenesis() || target == s.own && s.History.LossEpoch == 0 {
		return known
	}
	committed := target.getRoster()
	described := wire.FeedRoster{Key: wire.FeedKey{Site: siteName, Origin: s.siteName}, Epoch: target.feed.Base.Epoch, Version: committed.Version}
	for _, replacement := range s.Replacements {
		for _, sequences := range replacement.LateSequences {
			described.Version += uint64(len(sequences))
		}
	}
	if !described.After(known) {
		return known
	}
	described.Fingerprints = committed.ListFingerprints()
	for _, replacement := range s.Replacements {
		if replacement.Site != siteName {
			continue
		}
		var replaced memberset.Set
		for index, name := range replacement.Names {
			// A merge may have restored the member.
			if member := committed.GetMember(index); member == nil || member.Name != name || member.GetFingerprint() != replacement.Fingerprints[index] {
				replaced.Add(index)
			}
		}
		if !replaced.IsEmpty() {
			described.Replacements = append(described.Replacements,
				wire.FeedReplacement{Members: replaced, LastSequences: replacement.LastSequences, LateSequences: replacement.LateSequences})
		}
	}
	return new(described)
}

// recordLateDelivery precedes the announcement of d, whose targets may have been frozen after a replacement that followed the acceptance of id.
func (s *stateCore) recordLateDelivery(id message.ID, d *delivery) {
	for index, replacement := range s.Replacements {
		if replacement.Site != d.site.name || d.rosterVersion <= replacement.RosterVersion || id.Serial.Sequence > replacement.LastSequences[id.Sender] {
			continue
		}
		late := map[message.Sender][]uint64{}
		maps.Copy(late, replacement.LateSequences)
		late[id.Sender] = append(late[id.Sender], id.Serial.Sequence) // Earlier copies do not reach the new element.
		s.Replacements = slices.Clone(s.Replacements)
		s.Replacements[index].LateSequences = late
	}
}
