package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// EnrollBatch adds all of Members in one roster version, or none. As in Enroll, a member with
// the same name, key, role and class may exist already. It is answered with Members, in the same order.
type EnrollBatch struct {
	Members []Enroll
	// RemovedFrom, if set, is a site that has committed the removal of these names, which gossip may not have brought yet.
	RemovedFrom string `cbor:",omitempty"`
}

func (b *EnrollBatch) validate(siteName string, limits *Limits) *Error {
	isListed := make(map[string]bool, len(b.Members))
	for i := range b.Members {
		member := &b.Members[i]
		if err := member.validate(siteName, limits); err != nil {
			return err
		} else if isListed[member.Name] {
			return errorf(Invalid, "name", "name %q occurs twice", member.Name)
		}
		isListed[member.Name] = true
	}
	if size := len(encodeCBOR(b)); size > maxRosterBytes {
		return errorf(TooLarge, "members", "%d members take %d bytes, and the limit of one batch is %d", len(b.Members), size, maxRosterBytes)
	}
	return nil
}

func (b *EnrollBatch) describeOrder() callOrder {
	order := callOrder{requiresTicket: true, needsTicketTime: true, memberRule: enrollsMember}
	for i := range b.Members {
		order.members = append(order.members, b.Members[i].Name)
	}
	return order
}

func (s submission) submitEnrollBatch(b *EnrollBatch) *Error {
	return s.proposeRequest(func(now monotonic.Time, response *Response) {
		response.Members = &MemberList{RosterVersion: s.Roster().Version, Members: s.describeEnrolledMembers(now, b.Members)}
	})
}

// describeEnrolledMembers returns the members that successful enrollments have created, without the withdrawn ones.
// By the time of a copy of the call, a member may be removed, and its name may belong to another.
func (s submission) describeEnrolledMembers(now monotonic.Time, enrollments []Enroll) []Member {
	remaining, indexes := make(map[string]*Enroll, len(enrollments)), make(map[string]memberset.Index, len(enrollments))
	for i := range enrollments {
		remaining[enrollments[i].Name] = &enrollments[i]
	}
	stored := s.state.own.getRoster().Members
	for index := len(stored) - 1; index >= 0 && len(remaining) > 0; index-- {
		delete(remaining, s.state.members.states[index].WithdrawnName)
		if request := remaining[stored[index].Name]; request != nil && request.IsRepetitionOf(&stored[index]) {
			indexes[request.Name] = memberset.Index(index)
			delete(remaining, request.Name)
		}
	}
	members := make([]Member, 0, len(indexes))
	for i := range enrollments {
		if index, found := indexes[enrollments[i].Name]; found {
			members = append(members, s.state.describeMember(index, s.clock.getUpper(now)))
			s.addPresence(now, &members[len(members)-1])
		}
	}
	return members
}

func (s *state) applyEnrollBatch(b *EnrollBatch, c *command) result {
	added, err := s.enrollMembers(b, c.Request)
	outcome := result{err: err}
	for _, member := range added {
		outcome = s.recordMemberChange(c, nil, member.Name, audit.Event{Kind: audit.KindEnroll, Zones: member.Zones, Detail: member.Class})
	}
	return outcome
}

func (e *Enroll) toMember() roster.Member {
	return roster.Member{
		Name: e.Name, Class: e.Class, Role: e.Role, PublicKey: e.PublicKey, Labels: e.Labels,
		Address: e.Address, BytesPerSecond: e.BytesPerSecond, MachineID: e.MachineID,
	}
}

// IsRepetitionOf reports whether e would have created existingMember, which has the same name.
func (e *Enroll) IsRepetitionOf(existingMember *roster.Member) bool {
	return existingMember.PublicKey == e.PublicKey && existingMember.Role == e.Role && existingMember.Class == e.Class &&
		(e.MachineID == 0 || existingMember.MachineID == e.MachineID)
}

func (s *state) enrollMembers(batch *EnrollBatch, envelope *Request) (added []*Enroll, err *Error) {
	added, err = s.selectNewMembers(batch)
	if len(added) == 0 {
		return nil, err
	}
	next := s.own.getRoster().CloneNextVersion()
	firstIndex := len(next.Members)
	for _, request := range added {
		next.Members = append(next.Members, request.toMember())
	}
	if err := s.growRoster(next); err != nil {
		return nil, err
	}
	deadline := position.Time(computeTicketDeadline(envelope, DefaultPositionTTL))
	for offset, request := range added {
		s.declarePosition(memberset.Index(firstIndex+offset), request.Zones, deadline)
	}
	return added, nil
}

// selectNewMembers returns the members of batch that are not enrolled yet, or the first conflict.
func (s *memberRegistry) selectNewMembers(batch *EnrollBatch) (selected []*Enroll, err *Error) {
	names := make([]string, len(batch.Members))
	for i := range batch.Members {
		names[i] = batch.Members[i].Name
	}
	existing := roster.LocateMembers(names, s.listRosters())
	for i := range batch.Members {
		request := &batch.Members[i]
		if known, found := existing[request.Name]; found && known.Site == s.siteName && request.IsRepetitionOf(known.Member) {
			continue
		} else if found && known.Site != batch.RemovedFrom {
			return nil, newNameConflict(request.Name, known.Site)
		}
		previous, hasPrevious := s.own.index.FindLatest(request.Name)
		switch {
		case !hasPrevious:
		case s.own.index.Live().Contains(previous) && request.IsRepetitionOf(s.own.getRoster().GetMember(previous)):
			continue
		case s.own.index.Live().Contains(previous):
			return nil, newNameConflict(request.Name, s.siteName)
		case s.selectRobots().Contains(previous):
			// The name is the only handle on a removed robot, which may still stand in a zone.
			return nil, errorf(Conflict, "name", "name %q belongs to a removed robot that still blocks clearance; once its node no longer runs in site %s, repeat its removal with off_site",
				request.Name, s.siteName)
		}
		if err := s.checkZones("zones", request.Name, request.Zones); err != nil {
			return nil, err
		}
		selected = append(selected, request)
	}
	return selected, nil
}

// CheckRosterCapacity returns an error if the roster of site would exceed a limit with newMembers.
func CheckRosterCapacity(site *roster.Roster, newMembers []roster.Member) error {
	next := site.CloneNextVersion()
	for _, member := range newMembers {
		member.InitialZones = nil
		next.Members = append(next.Members, member)
	}
	if err := checkRosterSize(next); err != nil {
		return err
	}
	return nil
}
