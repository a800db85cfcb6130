package members

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// What keeps the holder of a robot's key from getting a lease: a suspension, a parking, an immobilization, a removal,
// or the lack of an approval or of a closure.
// The caller of each change must publish the member's lease terms. journal/decisions/permits.md has the reasons.

// spareReason is the protocol.Parking.Reason of a robot that no operator has parked.
const spareReason = "it has never had a lease or a position"

// unapprovedReason is that of a robot that has joined with a token.
const unapprovedReason = "it has joined, and is not approved"

// parkingStatement is the audited statement that a robot stands still until it is unparked.
type parkingStatement struct {
	Reason string          `cbor:"Reason"`
	Caller string          `cbor:"Caller"`
	Since  ledgertime.Wall `cbor:"Since"`
	// AwaitsApproval means that the robot has joined with a token. Such a parking is never replaced.
	AwaitsApproval bool `cbor:"AwaitsApproval,omitempty"`
}

// ExportParking returns nil unless an operator has parked the member.
func (m *MemberState) ExportParking() *export.Parking {
	if m.Parking == nil {
		return nil
	}
	return &export.Parking{Reason: m.Parking.Reason, Caller: m.Parking.Caller, Since: int64(m.Parking.Since), AwaitsApproval: m.Parking.AwaitsApproval}
}

// IsSpare reports whether the member has never had a lease, and no report has given it a position.
func (m *MemberState) IsSpare() bool { return m.Permit.State == permit.NeverIssued && !m.WasLocated }

// IsParked reports whether an operator has parked the member, or it is a spare robot without a position.
func (s *MemberRegistry) IsParked(index memberset.Index) bool {
	member := &s.Members.States[index]
	// A site without zones has no positions.
	return member.Parking != nil ||
		member.IsSpare() && len(member.Zones) == 0 && len(s.Own.GetRoster().Zones) > 0 && s.Own.Index.Live().Contains(index) && s.IsRobot(index)
}

// CountRobots adds the parked robots to health, and the others whose position or lease is not in order.
func (s *MemberRegistry) CountRobots(health *protocol.Health, now ledgertime.Upper) {
	for index := range s.SelectRobots().All() {
		if s.IsParked(index) {
			health.ParkedCount++
			continue
		}
		if cause := s.FindPositionCause(index, now); cause == protocol.CauseUnknownPosition {
			health.UnknownPositionCount++
		} else if cause != "" {
			health.LapsedPositionCount++
		}
		if s.Members.States[index].IsSuspended && s.Own.Index.Live().Contains(index) {
			health.SuspendedCount++
		}
	}
}

// DescribeParking requires IsParked.
func (s *MemberRegistry) DescribeParking(index memberset.Index) protocol.Parking {
	name, stated := s.Own.GetRoster().Members[index].Name, s.Members.States[index].Parking
	if stated == nil {
		return protocol.Parking{Name: name, Reason: spareReason}
	}
	return protocol.Parking{Name: name, Reason: stated.Reason, Caller: stated.Caller, Since: stated.Since.ToTime()}
}

// ParkRobot replaces the parking of the robot that request names.
func (s *MemberRegistry) ParkRobot(request *protocol.Park, caller string) (memberset.Index, *protocol.Error) {
	index, err := s.FindMember("name", request.Name)
	if err != nil {
		return 0, err
	}
	if !s.IsRobot(index) {
		return 0, protocol.Errorf(protocol.Conflict, "name", "%q has the class %s, which is not among robot_classes, so it blocks no zone",
			request.Name, s.Own.GetRoster().Members[index].Class)
	}
	if s.Members.States[index].isParkedUntilApproval() {
		return 0, newUnapprovedError(request.Name)
	}
	s.Members.States[index].Parking = &parkingStatement{Reason: request.Reason, Caller: caller, Since: s.Stamp.Wall}
	s.InvalidateClearances()
	return index, nil
}

// UnparkRobot ends an operator's parking. It changes nothing for a member that is not parked.
func (s *MemberRegistry) UnparkRobot(name string) (memberset.Index, *protocol.Error) {
	index, err := s.FindMember("name", name)
	if err != nil {
		return 0, err
	}
	if s.awaitsApproval(index) {
		return 0, newUnapprovedError(name)
	}
	member := &s.Members.States[index]
	if member.Parking == nil && s.IsParked(index) {
		return 0, protocol.Errorf(protocol.Conflict, "name", "%q is parked until it has a position; report one, or run `kernwick members move`", name)
	}
	member.Parking = nil
	s.InvalidateClearances()
	return index, nil
}

// ParkUntilApproval follows a join with the named token. Only the log knows that the robot has never had a lease, so a
// recovery that loses this parking leaves a robot that gets no lease, and that clearance waits for.
func (s *MemberRegistry) ParkUntilApproval(index memberset.Index, tokenName string) {
	if s.awaitsApproval(index) {
		s.Members.States[index].Parking = &parkingStatement{Reason: unapprovedReason, Caller: tokenName, Since: s.Stamp.Wall, AwaitsApproval: true}
		s.InvalidateClearances()
	}
}

// UnparkApprovedRobots follows each change of the own roster. It ends the parkings of ParkUntilApproval, and no others.
func (s *MemberRegistry) UnparkApprovedRobots() {
	for i := range s.Members.States {
		if member := &s.Members.States[i]; member.isParkedUntilApproval() && !s.awaitsApproval(memberset.Index(i)) {
			member.Parking = nil
		}
	}
}

func (m *MemberState) isParkedUntilApproval() bool {
	return m.Parking != nil && m.Parking.AwaitsApproval
}

// awaitsApproval applies to a member that has joined as a robot, and to one whose class has become a robot's since.
func (s *MemberRegistry) awaitsApproval(index memberset.Index) bool {
	return s.Own.GetRoster().Members[index].AwaitsApproval && (s.IsRobot(index) || s.Members.States[index].isParkedUntilApproval())
}

func newUnapprovedError(name string) *protocol.Error {
	return protocol.Errorf(protocol.Conflict, "name", "%q gets no lease until an administrator runs `kernwick members approve`", name)
}

// SetSuspended suspends or reinstates those of robots whose key has a holder, and returns the ones that it has changed.
func (s *MemberRegistry) SetSuspended(robots memberset.Set, isSuspended bool) (changed memberset.Set) {
	for index := range robots.Intersection(s.Own.Index.Live()).All() {
		if member := &s.Members.States[index]; member.IsSuspended != isSuspended && member.Lock.GetHolder() != 0 {
			member.IsSuspended = isSuspended
			changed.Add(index)
		}
	}
	if !changed.IsEmpty() {
		event := audit.Event{Kind: audit.KindLease, Members: changed, State: "reinstated"}
		if isSuspended {
			event.State = "suspended"
		}
		s.RecordEvent(event)
	}
	return changed
}

// LeaseConditions has what the zones decide about a member's leases.
type LeaseConditions struct {
	Limits permit.Limits
	// LacksClosure means that a lease would not prove that the robot has every closure.
	LacksClosure bool
}

// UpdateLeaseTerms returns the terms that the feed must have for the member, and makes its permit follow them.
func (s *MemberRegistry) UpdateLeaseTerms(index memberset.Index, conditions LeaseConditions) (terms feed.LeaseTerms) {
	member := &s.Members.States[index]
	if holder := member.Lock.GetHolder(); holder != 0 && s.Own.Index.Live().Contains(index) {
		isRobot := s.IsRobot(index)
		terms.Holder, terms.AdmitsUnnamedStart = holder, !isRobot
		terms.IsZonesOnly = s.GetSettings().Classes[s.Own.GetRoster().Members[index].Class].ZonesOnly
		if member.IsSuspended && isRobot {
			terms.Blocks |= feed.Suspended
		}
		if s.IsParked(index) || isRobot && member.Immobilization != nil || conditions.LacksClosure {
			terms.Blocks |= feed.Parked
		}
		if s.awaitsApproval(index) {
			terms.Blocks |= feed.Unapproved
		}
	}
	if next, isChanged := member.Permit.Update(terms.Holder != 0 && terms.Blocks == 0, conditions.Limits, &s.Commits); isChanged {
		member.Permit = next
		s.InvalidateClearances()
	}
	return terms
}

// AssumeLostLeases follows a loss of history, in which the member may have had a lease until lostAt.
func (s *MemberRegistry) AssumeLostLeases(index memberset.Index, lostAt permit.Mark) {
	s.Members.States[index].Permit = s.Members.States[index].Permit.AssumeLostLeases(lostAt, &s.Commits)
}
