package fsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// importRoster adopts a genesis or gossiped roster of another site if it is newer.
func (s *State) importRoster(newRoster *roster.Roster) {
	if !s.IsNewerRoster(newRoster) {
		return
	}
	if known := s.FindSite(newRoster.Site); known != nil {
		s.ReplaceMembers(known, newRoster)
	}
	s.installRoster(s.Observer.ShareRoster(newRoster))
}

// installRoster makes next the roster of its site and refuses the pending messages of newly removed members.
func (s *State) installRoster(next *roster.Roster) {
	if s.Own != nil && next.Site == s.SiteName {
		s.NoteRecipientChange(&next.Settings)
	}
	hadForeignSite := s.HasForeignSite()
	target, removed := s.SetRoster(next)
	if !hadForeignSite && s.HasForeignSite() {
		s.FailSoleSiteMessages()
	}
	if target == s.Own {
		s.Members.GrowStates(len(next.Members))
		s.UnparkApprovedRobots()
		s.PublishAllLeaseTerms()
		s.InvalidateClearances()
	}
	if !removed.IsEmpty() {
		s.RefuseRemoved(target, removed)
		s.RefuseRemovedInBacklogs(target, removed)
	}
	s.Observer.HandleRosterChange()
}

// growRoster installs next, a version of the own roster that may be larger, unless it grows beyond the limit.
func (s *State) growRoster(next *roster.Roster) *protocol.Error {
	// Withdrawals can have taken the roster beyond that limit.
	if err := protocol.CheckRosterSize(next); err != nil && !isNoLarger(next, s.Own.GetRoster()) {
		return err
	}
	s.installRoster(next)
	return nil
}

func isNoLarger(next, current *roster.Roster) bool {
	resized := *next
	resized.Version = current.Version
	return len(next.Members) == len(current.Members) && len(next.Tokens) <= len(current.Tokens) && len(resized.Append(nil)) <= len(current.Append(nil))
}

func (s *State) addSite(genesis *roster.Roster) *protocol.Error {
	if known := s.FindSite(genesis.Site); known != nil {
		if bytes.Equal(known.GetRoster().Append(nil), genesis.Append(nil)) {
			return nil
		}
		return protocol.Errorf(protocol.Conflict, "site", "site %q already exists", genesis.Site)
	}
	if len(s.Sites) >= protocol.MaxSiteCount {
		return protocol.Errorf(protocol.NoCapacity, "site", "site %q exceeds the limit of %d sites", genesis.Site, protocol.MaxSiteCount)
	}
	rosters := s.ListRosters()
	if err := checkNamesUnused(genesis, rosters); err != nil {
		return err
	}
	for _, voter := range genesis.Voters {
		if member := core.FindVoterMember(voter, append(rosters, genesis)); member == nil || member.Removed || member.Role != identity.Gateway {
			return protocol.Errorf(protocol.Invalid, "voters", "voter with index %d of site %q is not a gateway", voter.Index, voter.Site)
		}
	}
	if s.Charters.HasLostLog {
		s.History.AddedSiteCount++
	}
	s.installRoster(genesis)
	return nil
}

func checkNamesUnused(genesis *roster.Roster, rosters []*roster.Roster) *protocol.Error {
	added := roster.NewLabelIndex(genesis)
	for _, existing := range rosters {
		for i := range existing.Members {
			if _, isTaken := added.FindLatest(existing.Members[i].Name); isTaken && !existing.Members[i].Removed {
				return members.NewNameConflict(existing.Members[i].Name, existing.Site)
			}
		}
	}
	return nil
}

func (s *State) setVoters(request *protocol.SetVoters) *protocol.Error {
	if err := s.CheckVoterCount(request); err != nil {
		return err
	}
	next, rosters := s.Own.GetRoster().CloneNextVersion(), s.ListRosters()
	next.Voters = nil
	for _, name := range request.Names {
		home, index := roster.FindMember(name, rosters)
		if home == nil || home.Members[index].Role != identity.Gateway {
			return protocol.Errorf(protocol.Invalid, "voters", "voter %q is not an enrolled gateway", name)
		}
		voter := roster.Voter{Site: home.Site, Index: index}
		if slices.Contains(next.Voters, voter) {
			return protocol.Errorf(protocol.Invalid, "voters", "voter %q occurs twice", name)
		}
		next.Voters = append(next.Voters, voter)
	}
	s.LeavingVoters = request.Leaving
	s.installRoster(next)
	return nil
}

func (s *State) declareZones(zones []string) *protocol.Error {
	next := s.Own.GetRoster().CloneNextVersion()
	for _, zone := range zones {
		if !slices.Contains(next.Zones, zone) {
			next.Zones = append(next.Zones, zone)
		}
	}
	if err := cmp.Or(roster.ValidateZones(next.Zones), roster.CheckZoneSpellings(s.Own.GetRoster().Zones, zones)); err != nil {
		return protocol.NewError(protocol.Invalid, "zones", err)
	}
	added := next.Zones[len(s.Own.GetRoster().Zones):]
	if err := s.growRoster(next); err != nil {
		return err
	}
	s.RecordZoneDeclarations(added)
	for _, origin := range s.Senders {
		for _, zone := range zones {
			if latest := origin.FindLatest(zone); latest != nil {
				s.TrackClosure(origin, latest)
			}
		}
	}
	return nil
}
