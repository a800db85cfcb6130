package ledger

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// maxRosterBytes keeps a roster small enough for one log entry of another site's ledger.
	maxRosterBytes = consensus.MaxProposalBytes - 64<<10
	// faultTolerantVoterCount is the smallest voter set that survives the loss of a machine.
	faultTolerantVoterCount = 3
)

// isNewerRoster reports whether importRoster would accept newRoster.
func (s *siteTable) isNewerRoster(newRoster *roster.Roster) bool {
	switch known := s.findSite(newRoster.Site); {
	case newRoster.Site == s.siteName:
		return false // Only a charter and the ledger's own commands write it.
	case known == nil:
		return len(s.sites) < MaxSiteCount
	default:
		return newRoster.Version > known.getRoster().Version
	}
}

// importRoster adopts a genesis or gossiped roster of another site if it is newer.
func (s *state) importRoster(newRoster *roster.Roster) {
	if !s.isNewerRoster(newRoster) {
		return
	}
	if known := s.findSite(newRoster.Site); known != nil {
		s.replaceMembers(known, newRoster)
	}
	s.installRoster(s.observer.shareRoster(newRoster))
}

// installRoster makes next the roster of its site and refuses the pending messages of newly removed members.
func (s *state) installRoster(next *roster.Roster) {
	if s.own != nil && next.Site == s.siteName {
		s.noteRecipientChange(&next.Settings)
	}
	target, removed := s.setRoster(next)
	if target == s.own {
		s.members.growStates(len(next.Members))
		s.publishAllLeaseTerms()
		s.invalidateClearances()
	}
	if !removed.IsEmpty() {
		s.refuseRemoved(target, removed)
		s.refuseRemovedInBacklogs(target, removed)
	}
	s.observer.handleRosterChange()
}

// setRoster adds the site of next or replaces its roster, and returns the newly removed members. Its caller must apply the effects on the other parts.
func (s *siteTable) setRoster(next *roster.Roster) (target *site, removed memberset.Set) {
	index := roster.NewLabelIndex(next)
	siteIndex, found := s.searchSite(next.Site)
	if !found {
		s.sites = slices.Insert(s.sites, siteIndex, &site{name: next.Site, index: index, feed: &feed.Feed{Base: feed.Base{Epoch: s.Epoch}}})
	}
	s.observer.handleFeedChange(next.Site) // For a known site, the result of findFeedRoster changes.
	target = s.sites[siteIndex]
	removed, target.index = index.Removed().Difference(target.index.Removed()), index
	if next.Site == s.siteName {
		s.own = target
	}
	return target, removed
}

// growRoster installs next, a version of the own roster that may be larger, unless it is too large.
func (s *state) growRoster(next *roster.Roster) *Error {
	if err := checkRosterSize(next); err != nil {
		return err
	}
	s.installRoster(next)
	return nil
}

func checkRosterSize(candidate *roster.Roster) *Error {
	if size := len(candidate.Append(nil)); size > maxRosterBytes || uint64(len(candidate.Members)) > roster.MaxMemberCount {
		return errorf(NoCapacity, "", "the roster of site %s would have %d members in %d bytes; the limits are %d and %d",
			candidate.Site, len(candidate.Members), size, roster.MaxMemberCount, maxRosterBytes)
	}
	return nil
}

func (s *state) addSite(genesis *roster.Roster) *Error {
	if known := s.findSite(genesis.Site); known != nil {
		if bytes.Equal(known.getRoster().Append(nil), genesis.Append(nil)) {
			return nil
		}
		return errorf(Conflict, "site", "site %q already exists", genesis.Site)
	}
	if len(s.sites) >= MaxSiteCount {
		return errorf(NoCapacity, "site", "site %q exceeds the limit of %d sites", genesis.Site, MaxSiteCount)
	}
	rosters := s.listRosters()
	if err := checkNamesUnused(genesis, rosters); err != nil {
		return err
	}
	for _, voter := range genesis.Voters {
		if member := findVoterMember(voter, append(rosters, genesis)); member == nil || member.Removed || member.Role != identity.Gateway {
			return errorf(Invalid, "voters", "voter with index %d of site %q is not a gateway", voter.Index, voter.Site)
		}
	}
	s.installRoster(genesis)
	return nil
}

func checkNamesUnused(genesis *roster.Roster, rosters []*roster.Roster) *Error {
	added := roster.NewLabelIndex(genesis)
	for _, existing := range rosters {
		for i := range existing.Members {
			if _, isTaken := added.FindLatest(existing.Members[i].Name); isTaken && !existing.Members[i].Removed {
				return newNameConflict(existing.Members[i].Name, existing.Site)
			}
		}
	}
	return nil
}

func newNameConflict(name, site string) *Error {
	return errorf(Conflict, "name", "name %q already belongs to a member of site %s", name, site)
}

func findVoterMember(voter roster.Voter, rosters []*roster.Roster) *roster.Member {
	if home := roster.FindSite(voter.Site, rosters); home != nil {
		return home.GetMember(voter.Index)
	}
	return nil
}

func (s *siteTable) checkVoterCount(request *SetVoters) *Error {
	least := max(min(faultTolerantVoterCount, len(s.own.getRoster().Voters)-len(s.LeavingVoters)), 1)
	if count := len(request.Names) - len(request.Leaving); count < least || len(request.Names) > roster.MaxVoterCount {
		return errorf(Invalid, "voters", "voters has %d names and needs %d to %d", count, least, roster.MaxVoterCount)
	}
	return nil
}

func (s *state) setVoters(request *SetVoters) *Error {
	if err := s.checkVoterCount(request); err != nil {
		return err
	}
	next, rosters := s.own.getRoster().CloneNextVersion(), s.listRosters()
	next.Voters = nil
	for _, name := range request.Names {
		home, index := roster.FindMember(name, rosters)
		if home == nil || home.Members[index].Role != identity.Gateway {
			return errorf(Invalid, "voters", "voter %q is not an enrolled gateway", name)
		}
		voter := roster.Voter{Site: home.Site, Index: index}
		if slices.Contains(next.Voters, voter) {
			return errorf(Invalid, "voters", "voter %q occurs twice", name)
		}
		next.Voters = append(next.Voters, voter)
	}
	s.LeavingVoters = request.Leaving
	s.installRoster(next)
	return nil
}

// listDesiredVoters returns the voters of own that are not removed, or nil if rosters does not describe all of them.
func listDesiredVoters(own *roster.Roster, rosters []*roster.Roster) []consensus.Voter {
	var voters []consensus.Voter
	for _, voter := range own.Voters {
		member := findVoterMember(voter, rosters)
		if member == nil {
			return nil
		}
		if !member.Removed {
			voters = append(voters, consensus.Voter{Name: member.Name, IsRemote: voter.Site != own.Site})
		}
	}
	return voters
}

func (s *state) declareZones(zones []string) *Error {
	next := s.own.getRoster().CloneNextVersion()
	for _, zone := range zones {
		if !slices.Contains(next.Zones, zone) {
			next.Zones = append(next.Zones, zone)
		}
	}
	if err := roster.ValidateZones(next.Zones); err != nil {
		return newError(Invalid, "zones", err)
	}
	if err := s.growRoster(next); err != nil {
		return err
	}
	for _, origin := range s.senders {
		for _, zone := range zones {
			if latest := origin.findLatest(zone); latest != nil {
				s.trackClosure(origin, latest)
			}
		}
	}
	return nil
}

// revokeToken keeps every revocation, since a gateway with a slow wall clock would accept an expired token.
// Only a full table drops those that have expired.
func (s *state) revokeToken(token roster.RevokedToken) *Error {
	if s.own.getRoster().IsTokenRevoked(token.ID) {
		return nil
	}
	next := s.own.getRoster().CloneNextVersion()
	if len(next.RevokedTokens) >= roster.MaxRevokedTokenCount {
		next.RevokedTokens = slices.DeleteFunc(next.RevokedTokens, s.isTokenExpired)
	}
	if len(next.RevokedTokens) >= roster.MaxRevokedTokenCount {
		return errorf(NoCapacity, "id", "token %q exceeds the limit of %d revoked tokens of site %s", token.ID, roster.MaxRevokedTokenCount, s.siteName)
	}
	next.RevokedTokens = append(next.RevokedTokens, token)
	return s.growRoster(next)
}

func (s *stateCore) isTokenExpired(token roster.RevokedToken) bool {
	return token.NotAfter != 0 && token.NotAfter < s.Stamp.Wall.toTime().Unix()
}

// growStates follows a change of the own roster, which has memberCount members.
func (t *memberTable) growStates(memberCount int) {
	for len(t.states) < memberCount {
		t.states = append(t.states, memberState{})
	}
}
