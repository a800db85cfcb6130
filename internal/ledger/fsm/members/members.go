package members

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// RecordConnection skips the members for which an earlier command has recorded connection.
func (s *MemberRegistry) RecordConnection(members memberset.Set, connection protocol.Connection) {
	var changed memberset.Set
	for index := range members.Intersection(s.Own.Index.Live()).All() {
		if member := &s.Members.States[index]; member.IsUnreachable != (connection == protocol.Unreachable) {
			member.IsUnreachable = !member.IsUnreachable
			changed.Add(index)
		}
	}
	if !changed.IsEmpty() {
		s.RecordEvent(audit.Event{Kind: audit.KindConnection, Members: changed, State: connection.String()})
	}
}

// SelectNewMembers returns the members of batch that are not enrolled yet, or the first conflict.
func (s *MemberRegistry) SelectNewMembers(batch *protocol.EnrollBatch) (selected []*protocol.Enroll, err *protocol.Error) {
	names := make([]string, len(batch.Members))
	for i := range batch.Members {
		names[i] = batch.Members[i].Name
	}
	existing := roster.LocateMembers(names, s.ListRosters())
	for i := range batch.Members {
		request := &batch.Members[i]
		if known, found := existing[request.Name]; found && known.Site == s.SiteName && request.IsRepetitionOf(known.Member) {
			continue
		} else if found && known.Site != batch.RemovedFrom {
			return nil, NewNameConflict(request.Name, known.Site)
		}
		previous, hasPrevious := s.Own.Index.FindLatest(request.Name)
		switch {
		case !hasPrevious:
		case s.Own.Index.Live().Contains(previous) && request.IsRepetitionOf(s.Own.GetRoster().GetMember(previous)):
			continue
		case s.Own.Index.Live().Contains(previous):
			return nil, NewNameConflict(request.Name, s.SiteName)
		case s.SelectRobots().Contains(previous):
			// The name is the only handle on a removed robot, which may still stand in a zone.
			return nil, protocol.Errorf(protocol.Conflict, "name", "name %q belongs to a removed robot that still blocks clearance; once its node no longer runs in site %s, repeat its removal with off_site",
				request.Name, s.SiteName)
		}
		if err := s.checkZones("zones", request.Name, request.Zones); err != nil {
			return nil, err
		}
		selected = append(selected, request)
	}
	// A transfer adds no spelling to the fleet, and its member is already removed from the other site.
	if batch.RemovedFrom == "" {
		if err := s.checkClassSpellings(selected); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// CheckQuorumsWithout requires that each ledger in which leaving votes keeps a majority of
// its present voters: a removed node loses access before the voter set can change.
func (s *MemberRegistry) CheckQuorumsWithout(leaving roster.Voter, name string) *protocol.Error {
	rosters := s.ListRosters()
	for _, checked := range rosters {
		if !slices.Contains(checked.Voters, leaving) {
			continue
		}
		remainingCount := 0
		for _, voter := range checked.Voters {
			if member := core.FindVoterMember(voter, rosters); voter != leaving && (member == nil || !member.Removed) {
				remainingCount++
			}
		}
		if err := protocol.CheckQuorum(name, checked.Site, remainingCount, len(checked.Voters)); err != nil {
			return err
		}
	}
	return nil
}

// DescribeMember fills everything but presence.
func (s *MemberRegistry) DescribeMember(index memberset.Index, now ledgertime.Upper) protocol.Member {
	own := s.Own.GetRoster()
	enrolled, current := &own.Members[index], &s.Members.States[index]
	member := protocol.Member{
		Index: index, Site: s.SiteName, Name: enrolled.Name, Class: enrolled.Class, Role: enrolled.Role, PublicKey: enrolled.PublicKey,
		Labels: enrolled.Labels, Address: enrolled.Address, Removed: enrolled.Removed,
		IsVoter: slices.Contains(own.Voters, roster.Voter{Site: s.SiteName, Index: index}),
		Zones:   current.Zones, Incarnation: cmp.Or(current.Lock.Start, current.Lock.Latest), Capabilities: current.Capabilities,
		PositionLapsed: s.FindPositionCause(index, now) == protocol.CausePositionsStale && slices.Contains(s.GetSettings().RobotClasses, enrolled.Class),
		Duplicate:      current.Lock.State == keylock.Duplicate, OffSite: current.IsOffSite,
		IsAwaitingKey: current.Lock.State == keylock.Waiting, IsUnboundRobot: enrolled.MachineID == 0 && !enrolled.Removed && s.IsRobot(index),
		MachineID: enrolled.MachineID, ReportedMachineID: current.ReportedMachineID, RefusedMachineIDs: current.RefusedMachineIDs,
		AwaitsApproval: s.awaitsApproval(index) && !enrolled.Removed,
	}
	if enrolled.Removed && slices.Contains(s.GetSettings().RobotClasses, enrolled.Class) {
		// The first release enrolled a name again without off_site. The earlier robot blocks no zone, and a Remove would hit its successor.
		latest, found := s.Own.Index.FindLatest(enrolled.Name)
		member.OffSite = member.OffSite || found && latest != index
	}
	if current.Immobilization.IsActive(now) {
		member.Immobilized = new(current.Immobilization.DescribeOverride(enrolled.Name))
	}
	if member.IsLeaseSuspended = current.IsSuspended && !enrolled.Removed; s.IsParked(index) {
		member.Parked = new(s.DescribeParking(index))
	}
	return member
}

// SelectMembers applies the filters of query.
func (s *MemberRegistry) SelectMembers(query *protocol.MembersQuery) (memberset.Set, *protocol.Error) {
	selected := s.Own.Index.Live().Clone()
	for index := range s.Own.Index.Removed().All() {
		if query.IncludeRemoved && s.Own.GetRoster().Members[index].Name != "" {
			selected.Add(index)
		}
	}
	if !query.Indexes.IsEmpty() {
		selected = selected.Intersection(query.Indexes)
	}
	if query.Selector == "" {
		return selected, nil
	}
	selector, err := s.ParseSelector("selector", query.Selector)
	if err != nil {
		return nil, err
	}
	return selector.Select(s.Own.Index, s.Members.ByZone, selected), nil
}

// DeclareOffSite states that a removed member has left the site, so that it blocks no zone.
func (s *MemberRegistry) DeclareOffSite(index memberset.Index) {
	s.ForgetPosition(index)
	s.Members.States[index].IsOffSite = true
	s.InvalidateClearances()
}

// RecordWithdrawnName keeps, for the audit log, the name that the withdrawal of an enrollment erases from the roster.
func (s *MemberRegistry) RecordWithdrawnName(index memberset.Index, name string) {
	s.Members.States[index].WithdrawnName, s.Order.UnknownNameIndex = name, s.Tickets.Index
}

// NewNameConflict returns the refusal of a name that a member of site has.
func NewNameConflict(name, site string) *protocol.Error {
	return protocol.Errorf(protocol.Conflict, "name", "name %q already belongs to a member of site %s", name, site)
}

// GrowStates follows a change of the own roster, which has memberCount members.
func (t *memberTable) GrowStates(memberCount int) {
	for len(t.States) < memberCount {
		t.States = append(t.States, MemberState{})
	}
}

// CountSoftwareVersions counts the live members that have registered, by version.
func (s *MemberRegistry) CountSoftwareVersions() map[string]int {
	counts := map[string]int{}
	for index := range s.Own.Index.Live().All() {
		if capabilities := s.Members.States[index].Capabilities; capabilities != nil {
			counts[capabilities.SoftwareVersion]++
		}
	}
	return counts
}
