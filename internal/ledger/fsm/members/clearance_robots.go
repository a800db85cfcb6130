package members

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// CanAccept is false if the capabilities of the member's registered start exclude the message with header.
func (m *MemberState) CanAccept(header *feed.Header) bool {
	return m.Capabilities == nil || header.MinFormat <= max(m.Capabilities.MaxFormat, message.FormatV1) && m.Capabilities.AcceptsContentType(header.ContentType)
}

// SelectRobots returns the members that can block a zone. A removed robot may
// still drive, so it is among them until it is off site or its name is enrolled again.
func (s *MemberRegistry) SelectRobots() memberset.Set {
	var robots memberset.Set
	for _, class := range s.GetSettings().RobotClasses {
		robots.AddAll(s.Own.Index.GetClassMembers(class))
	}
	for index := range robots.Intersection(s.Own.Index.Removed()).All() {
		if latest, _ := s.Own.Index.FindLatest(s.Own.GetRoster().Members[index].Name); latest != index || s.Members.States[index].IsOffSite {
			robots.Remove(index)
		}
	}
	return robots
}

// causeFinder returns why the confirmation of a robot is lacking. A provisional cause ends within provisionalTimeout.
type causeFinder func(memberset.Index) (cause protocol.Cause, isProvisional bool)

// EvaluateRobots returns the clearance of zone as far as the robots decide it. For each robot in the zone or
// among siteWideRobots whose position and identity are in order, findCause says why its confirmation is lacking, or returns "" or CauseStopped.
// If the zone is clear, ValidFor ends no later than each position and each override in use.
func (s *MemberRegistry) EvaluateRobots(zone string, now ledgertime.Upper, siteWideRobots memberset.Set, findCause causeFinder) *protocol.Clearance {
	robots := s.SelectRobots()
	inZone := robots.Intersection(s.Members.ByZone[zone])
	clearance := &protocol.Clearance{Total: inZone.Len(), Robots: inZone, ValidFor: protocol.MaxClearanceValidity}
	validUntil, provisionalCount := now+ledgertime.Upper(protocol.MaxClearanceValidity), 0
	for index := range robots.All() {
		member, name := &s.Members.States[index], s.Own.GetRoster().Members[index].Name
		cause, isProvisional := s.FindPositionCause(index, now), false
		// A removed robot confirms nothing, wherever it is.
		isRemoved := s.Own.Index.Removed().Contains(index)
		// The position of a duplicate is that of one machine at most.
		isDuplicate := member.Lock.State == keylock.Duplicate
		if cause == "" && (inZone.Contains(index) || siteWideRobots.Contains(index) || isRemoved || isDuplicate) {
			cause, isProvisional = s.findCauseInZone(index, findCause)
		}
		switch {
		case cause == "":
			validUntil = min(validUntil, s.GetPositionDeadline(index))
		case member.Immobilization.IsActive(now):
			clearance.Overrides = append(clearance.Overrides, member.Immobilization.describeOverride(name))
			validUntil = min(validUntil, member.Immobilization.Deadline)
		default:
			clearance.Blocking = append(clearance.Blocking, protocol.BlockingRobot{Name: name, Index: index, Cause: cause})
			if cause == protocol.CausePositionsStale {
				clearance.Cause = cause
			} else if isProvisional {
				provisionalCount++
			}
		}
	}
	clearance.Clear = len(clearance.Blocking) == 0
	if clearance.Clear {
		clearance.ValidFor = time.Duration(validUntil - now)
	}
	clearance.IsProvisional = !clearance.Clear && provisionalCount == len(clearance.Blocking)
	return clearance
}

// FindPositionCause returns why a robot may be in any zone, or "".
func (s *MemberRegistry) FindPositionCause(robot memberset.Index, now ledgertime.Upper) protocol.Cause {
	switch {
	case !s.Members.Positioned.Contains(robot):
		return protocol.CauseUnknownPosition
	case now >= s.GetPositionDeadline(robot):
		return protocol.CausePositionsStale
	default:
		return ""
	}
}

// findCauseInZone returns why a robot blocks its zone, or "". A provisional cause ends within provisionalTimeout.
func (s *MemberRegistry) findCauseInZone(robot memberset.Index, findCause causeFinder) (cause protocol.Cause, isProvisional bool) {
	member := &s.Members.States[robot]
	switch {
	case s.Own.Index.Removed().Contains(robot):
		return protocol.CauseRemoved, false
	case member.Lock.State == keylock.Duplicate:
		return protocol.CauseDuplicate, false
	}
	switch cause, isProvisional = findCause(robot); {
	case cause == CauseStopped:
		return "", false
	case cause == protocol.CausePending && member.Lock.State == keylock.Waiting:
		return protocol.CauseRestarted, false
	default:
		return cause, isProvisional
	}
}

// CauseStopped marks a robot that counts only by its stop guarantee.
const CauseStopped = "stopped"
