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
	target, answered := s.findSite(siteName), s.AnsweredMembers[siteName]
	// Every history has the members of a genesis, and no relay has another roster of the own site before a loss.
	if target == nil || target != s.own && target.getRoster().HasGenesisMembers() && answered.ExtensionCount == 0 || target == s.own && s.History.LossEpoch == 0 {
		return known
	}
	committed := target.getRoster()
	described := wire.FeedRoster{Key: wire.FeedKey{Site: siteName, Origin: s.siteName}, Epoch: target.feed.Base.Epoch, Version: committed.Version + answered.ExtensionCount}
	for _, replacement := range s.Replacements {
		for _, sequences := range replacement.LateSequences {
			described.Version += uint64(len(sequences))
		}
	}
	if !described.After(known) {
		return known
	}
	described.Fingerprints = append(committed.ListFingerprints(), answered.Fingerprints...)
	for _, replacement := range s.Replacements {
		if replacement.Site != siteName {
			continue
		}
		var replaced memberset.Set
		for index, former := range replacement.Fingerprints {
			// A merge may have restored the member.
			if member := committed.GetMember(index); member == nil || member.GetFingerprint() != former || !replacement.mayHaveName(index, member.Name) {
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

// mayHaveName is true for any name if only an answer had the former member with index.
func (r *Replacement) mayHaveName(index memberset.Index, name string) bool {
	return r.Names[index] == name || r.Names[index] == formatUnknownName(r.Site, index)
}

// recordLateDelivery follows the freezing of the targets of d, which may come after a replacement that followed the acceptance of id.
func (s *stateCore) recordLateDelivery(id message.ID, d *delivery) {
	for index, replacement := range s.Replacements {
		if replacement.Site != d.site.name || id.Serial.Sequence > replacement.LastSequences[id.Sender] {
			continue
		}
		late := map[message.Sender][]uint64{}
		maps.Copy(late, replacement.LateSequences)
		sequences := late[id.Sender]
		position, _ := slices.BinarySearch(sequences, id.Serial.Sequence)
		if position < len(sequences) {
			sequences = slices.Clone(sequences) // Earlier copies share the elements, but do not reach an appended one.
		}
		late[id.Sender] = slices.Insert(sequences, position, id.Serial.Sequence)
		s.Replacements = slices.Clone(s.Replacements)
		s.Replacements[index].LateSequences = late
	}
}
