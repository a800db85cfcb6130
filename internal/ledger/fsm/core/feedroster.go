package core

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// FindFeedRoster describes the members of the feed for siteName. It returns known unless it has a later description.
func (s *SiteTable) FindFeedRoster(siteName string, known *wire.FeedRoster) *wire.FeedRoster {
	target, answered := s.FindSite(siteName), s.AnsweredMembers[siteName]
	// Every history has the members of a genesis, and no relay has another roster of the own site before a loss.
	if target == nil || target != s.Own && target.GetRoster().HasGenesisMembers() && answered.ExtensionCount == 0 || target == s.Own && s.History.LossEpoch == 0 {
		return known
	}
	committed := target.GetRoster()
	described := wire.FeedRoster{Key: wire.FeedKey{Site: siteName, Origin: s.SiteName}, Epoch: target.Feed.Base.Epoch, Version: committed.Version + answered.ExtensionCount}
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
			if member := committed.GetMember(index); member == nil || member.GetFingerprint() != former || !replacement.MayHaveName(index, member.Name) {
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
