package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (s *state) setLabels(request *SetLabels) *Error {
	index, err := s.findMember("name", request.Name)
	if err != nil {
		return err
	}
	current := s.own.getRoster().Members[index]
	if current.Removed {
		return errorf(NotFound, "name", "member %q is removed", request.Name)
	}
	labels := map[string]string{}
	maps.Copy(labels, current.Labels)
	maps.Copy(labels, request.Set)
	for _, key := range request.Delete {
		delete(labels, key)
	}
	if invalid := roster.ValidateLabels(labels); invalid != nil || maps.Equal(labels, current.Labels) {
		return newError(Invalid, "labels", invalid)
	}
	next := s.own.getRoster().CloneNextVersion()
	next.Members[index].Labels = labels
	return s.growRoster(next)
}

func (s *state) removeMember(request *Remove) *Error {
	index, err := s.findMember("name", request.Name)
	if err == nil && request.IsNameUnknown {
		return errorf(Conflict, "name", "member %q was enrolled during its removal; repeat the call to remove it", request.Name)
	}
	if err == nil && !s.own.getRoster().Members[index].Removed {
		err = s.removeFromRoster(index, request)
	}
	if err == nil && request.IsOffSite {
		s.declareOffSite(index)
	}
	return err
}

func (s *state) removeFromRoster(index memberset.Index, request *Remove) *Error {
	name := request.Name
	if request.IsWithdrawal && s.members.states[index].Lock.Latest != 0 {
		return errorf(Conflict, "name", "member %q has already started, so its enrollment cannot be withdrawn", name)
	}
	asVoter := roster.Voter{Site: s.siteName, Index: index}
	if err := s.checkQuorumsWithout(asVoter, name); err != nil {
		return err
	}
	next := s.own.getRoster().CloneNextVersion()
	if request.IsWithdrawal {
		next.Members[index] = roster.Member{}
		s.recordWithdrawnName(index, name)
	}
	next.Members[index].Removed = true
	if slices.Contains(next.Voters, asVoter) {
		s.forgetRemovedVoter(name)
	}
	next.Voters = slices.DeleteFunc(next.Voters, func(voter roster.Voter) bool { return voter == asVoter })
	s.installRoster(next)
	return nil
}

// checkQuorumsWithout requires that each ledger in which leaving votes keeps a majority of
// its present voters: a removed node loses access before the voter set can change.
func (s *memberRegistry) checkQuorumsWithout(leaving roster.Voter, name string) *Error {
	rosters := s.listRosters()
	for _, checked := range rosters {
		if !slices.Contains(checked.Voters, leaving) {
			continue
		}
		remainingCount := 0
		for _, voter := range checked.Voters {
			if member := findVoterMember(voter, rosters); voter != leaving && (member == nil || !member.Removed) {
				remainingCount++
			}
		}
		if err := checkQuorum(name, checked.Site, remainingCount, len(checked.Voters)); err != nil {
			return err
		}
	}
	return nil
}

func checkQuorum(name, site string, remainingCount, voterCount int) *Error {
	if remainingCount > voterCount/2 {
		return nil
	}
	return errorf(Conflict, "name", "removing %q would leave the ledger of site %s with %d working voters of %d, which is no quorum; add a voter first",
		name, site, remainingCount, voterCount)
}

// describeMember fills everything but presence.
func (s *memberRegistry) describeMember(index memberset.Index, now upperTime) Member {
	own := s.own.getRoster()
	enrolled, current := &own.Members[index], &s.members.states[index]
	member := Member{
		Index: index, Site: s.siteName, Name: enrolled.Name, Class: enrolled.Class, Role: enrolled.Role, PublicKey: enrolled.PublicKey,
		Labels: enrolled.Labels, Address: enrolled.Address, Removed: enrolled.Removed,
		IsVoter: slices.Contains(own.Voters, roster.Voter{Site: s.siteName, Index: index}),
		Zones:   current.Zones, Incarnation: cmp.Or(current.Lock.Start, current.Lock.Latest), Capabilities: current.Capabilities,
		PositionLapsed: s.findPositionCause(index, now) == CausePositionsStale && slices.Contains(s.getSettings().RobotClasses, enrolled.Class),
		Duplicate:      current.Lock.State == keylock.Duplicate, OffSite: current.IsOffSite,
		IsAwaitingKey: current.Lock.State == keylock.Waiting, IsUnboundRobot: enrolled.MachineID == 0 && !enrolled.Removed && s.isRobot(index),
		MachineID: enrolled.MachineID, ReportedMachineID: current.ReportedMachineID, RefusedMachineIDs: current.RefusedMachineIDs,
	}
	if enrolled.Removed && slices.Contains(s.getSettings().RobotClasses, enrolled.Class) {
		// The first release enrolled a name again without off_site. The earlier robot blocks no zone, and a Remove would hit its successor.
		latest, found := s.own.index.FindLatest(enrolled.Name)
		member.OffSite = member.OffSite || found && latest != index
	}
	if current.Immobilization.isActive(now) {
		member.Immobilized = new(current.Immobilization.describeOverride(enrolled.Name))
	}
	return member
}

// selectMembers applies the filters of query.
func (s *memberRegistry) selectMembers(query *MembersQuery) (memberset.Set, *Error) {
	selected := s.own.index.Live().Clone()
	for index := range s.own.index.Removed().All() {
		if query.IncludeRemoved && s.own.getRoster().Members[index].Name != "" {
			selected.Add(index)
		}
	}
	if !query.Indexes.IsEmpty() {
		selected = selected.Intersection(query.Indexes)
	}
	if query.Selector == "" {
		return selected, nil
	}
	selector, err := s.parseSelector("selector", query.Selector)
	if err != nil {
		return nil, err
	}
	return selector.Select(s.own.index, s.members.byZone, selected), nil
}

// declareOffSite states that a removed member has left the site, so that it blocks no zone.
func (s *memberRegistry) declareOffSite(index memberset.Index) {
	s.forgetPosition(index)
	s.members.states[index].IsOffSite = true
	s.invalidateClearances()
}

// recordWithdrawnName keeps, for the audit log, the name that the withdrawal of an enrollment erases from the roster.
func (s *memberRegistry) recordWithdrawnName(index memberset.Index, name string) {
	s.members.states[index].WithdrawnName, s.Order.UnknownNameIndex = name, s.Tickets.Index
}
