package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The translation of rosters and capabilities to and from an export.

// OmitDuplicates removes from fact the members of the own site whose claim may be that of a copy. Relays repeat the claims later.
func (s *SiteTable) OmitDuplicates(fact *receipt.Fact) {
	if duplicates := s.Own.GetRoster().Duplicates; duplicates.Intersects(fact.Members) {
		*fact = fact.SelectMembers(fact.Members.Difference(duplicates))
	}
}

// FindLiveMember returns the member of the own site with name, or NotFound if it is unknown or removed.
func (s *SiteTable) FindLiveMember(name string) (memberset.Index, *protocol.Error) {
	index, err := s.FindMember("name", name)
	if err == nil && s.Own.Index.Removed().Contains(index) {
		return 0, protocol.Errorf(protocol.NotFound, "name", "member %q is removed", name)
	}
	return index, err
}

// FindMember returns the last member of the own site that was enrolled as name, even if it is removed.
func (s *SiteTable) FindMember(parameter, name string) (memberset.Index, *protocol.Error) {
	index, found := s.Own.Index.FindLatest(name)
	if !found {
		return 0, protocol.Errorf(protocol.NotFound, parameter, "site %s has no member %q", s.SiteName, name)
	}
	return index, nil
}

// CheckToken covers a gateway whose rosters are outdated. The code is Unavailable, because an earlier attempt of a mutation may have committed.
func (s *SiteTable) CheckToken(id string) *protocol.Error {
	if id == "" || !slices.ContainsFunc(s.Sites, func(known *Site) bool { return known.GetRoster().IsTokenRevoked(id) }) {
		return nil
	}
	return protocol.Errorf(protocol.Unavailable, protocol.TokenParameter, "the token with ID %s is revoked", id)
}

// IsNewerRoster reports whether importRoster would accept newRoster.
func (s *SiteTable) IsNewerRoster(newRoster *roster.Roster) bool {
	switch known := s.FindSite(newRoster.Site); {
	case newRoster.Site == s.SiteName:
		return false // Only a charter and the ledger's own commands write it.
	case known == nil:
		return len(s.Sites) < protocol.MaxSiteCount
	default:
		return newRoster.Version > known.GetRoster().Version
	}
}

// SetRoster adds the site of next or replaces its roster, and returns the newly removed members. Its caller must apply the effects on the other parts.
func (s *SiteTable) SetRoster(next *roster.Roster) (target *Site, removed memberset.Set) {
	s.recordNewNames(next)
	index := roster.NewLabelIndex(next)
	siteIndex, found := s.searchSite(next.Site)
	if !found {
		s.Sites = slices.Insert(s.Sites, siteIndex, &Site{Name: next.Site, Index: index, Feed: &feed.Feed{Base: feed.Base{Epoch: s.Epoch}}})
	}
	s.Observer.HandleFeedChange(next.Site) // For a known site, the result of FindFeedRoster changes.
	target = s.Sites[siteIndex]
	removed, target.Index = index.Removed().Difference(target.Index.Removed()), index
	if next.Site == s.SiteName {
		s.Own = target
	}
	return target, removed
}

// FindVoterMember returns nil if rosters lack the voter.
func FindVoterMember(voter roster.Voter, rosters []*roster.Roster) *roster.Member {
	if home := roster.FindSite(voter.Site, rosters); home != nil {
		return home.GetMember(voter.Index)
	}
	return nil
}

// CheckVoterCount refuses too many voters, and a change that would give up fault tolerance.
func (s *SiteTable) CheckVoterCount(request *protocol.SetVoters) *protocol.Error {
	least := max(min(protocol.FaultTolerantVoterCount, len(s.Own.GetRoster().Voters)-len(s.LeavingVoters)), 1)
	if count := len(request.Names) - len(request.Leaving); count < least || len(request.Names) > roster.MaxVoterCount {
		return protocol.Errorf(protocol.Invalid, "voters", "voters has %d names and needs %d to %d", count, least, roster.MaxVoterCount)
	}
	return nil
}

// ListDesiredVoters returns the voters of own that are not removed, or nil if rosters does not describe all of them.
func ListDesiredVoters(own *roster.Roster, rosters []*roster.Roster) []consensus.Voter {
	var voters []consensus.Voter
	for _, voter := range own.Voters {
		member := FindVoterMember(voter, rosters)
		if member == nil {
			return nil
		}
		if !member.Removed {
			voters = append(voters, consensus.Voter{Name: member.Name, IsRemote: voter.Site != own.Site})
		}
	}
	return voters
}

// IsTokenExpired compares with the wall time of the current command.
func (s *StateCore) IsTokenExpired(token roster.RevokedToken) bool {
	return token.NotAfter != 0 && token.NotAfter < s.Stamp.Wall.ToTime().Unix()
}

// GetSettings returns the site's settings, which the caller must not modify.
func (s *SiteTable) GetSettings() *roster.Settings {
	return &s.Own.GetRoster().Settings
}

// ListStayingVoters returns the voters of the roster that are not leaving.
func (s *SiteTable) ListStayingVoters() []consensus.Voter {
	voters := ListDesiredVoters(s.Own.GetRoster(), s.ListRosters())
	return slices.DeleteFunc(voters, func(voter consensus.Voter) bool { return slices.Contains(s.LeavingVoters, voter.Name) })
}

// ForgetRemovedVoter cancels the departure of the leaving voters if one that was to stay is removed.
func (s *StateCore) ForgetRemovedVoter(name string) {
	if index := slices.Index(s.LeavingVoters, name); index >= 0 {
		s.LeavingVoters = slices.Concat(s.LeavingVoters[:index], s.LeavingVoters[index+1:])
	} else {
		s.LeavingVoters = nil
	}
}
