package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// selectRobots returns the members that can block a zone. A removed robot may
// still drive, so it is among them until it is off site or its name is enrolled again.
func (s *memberRegistry) selectRobots() memberset.Set {
	var robots memberset.Set
	for _, class := range s.getSettings().RobotClasses {
		robots.AddAll(s.own.index.GetClassMembers(class))
	}
	for index := range robots.Intersection(s.own.index.Removed()).All() {
		if latest, _ := s.own.index.FindLatest(s.own.getRoster().Members[index].Name); latest != index || s.members.states[index].IsOffSite {
			robots.Remove(index)
		}
	}
	return robots
}

// provisionalTimeout bounds the time for which a single read waits for a cause that ends by itself.
const provisionalTimeout = silenceTimeout

// causeFinder returns why the confirmation of a robot is lacking. A provisional cause ends within provisionalTimeout.
type causeFinder func(memberset.Index) (cause Cause, isProvisional bool)

// evaluateRobots returns the clearance of zone as far as the robots decide it. For each robot in the zone or
// among siteWideRobots whose position and identity are in order, findCause says why its confirmation is lacking, or returns "" or causeStopped.
// If the zone is clear, ValidFor ends no later than each position and each override in use.
func (s *memberRegistry) evaluateRobots(zone string, now upperTime, siteWideRobots memberset.Set, findCause causeFinder) *Clearance {
	robots := s.selectRobots()
	inZone := robots.Intersection(s.members.byZone[zone])
	clearance := &Clearance{Total: inZone.Len(), Robots: inZone, ValidFor: MaxClearanceValidity}
	validUntil, provisionalCount := now+upperTime(MaxClearanceValidity), 0
	for index := range robots.All() {
		member, name := &s.members.states[index], s.own.getRoster().Members[index].Name
		cause, isProvisional := s.findPositionCause(index, now), false
		// A removed robot confirms nothing, wherever it is.
		isRemoved := s.own.index.Removed().Contains(index)
		// The position of a duplicate is that of one machine at most.
		isDuplicate := member.Lock.State == keylock.Duplicate
		if cause == "" && (inZone.Contains(index) || siteWideRobots.Contains(index) || isRemoved || isDuplicate) {
			cause, isProvisional = s.findCauseInZone(index, findCause)
		}
		switch {
		case cause == "":
			validUntil = min(validUntil, s.getPositionDeadline(index))
		case member.Immobilization.isActive(now):
			clearance.Overrides = append(clearance.Overrides, member.Immobilization.describeOverride(name))
			validUntil = min(validUntil, member.Immobilization.Deadline)
		default:
			clearance.Blocking = append(clearance.Blocking, BlockingRobot{Name: name, Index: index, Cause: cause})
			if cause == CausePositionsStale {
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
	clearance.isProvisional = !clearance.Clear && provisionalCount == len(clearance.Blocking)
	return clearance
}

// findPositionCause returns why a robot may be in any zone, or "".
func (s *memberRegistry) findPositionCause(robot memberset.Index, now upperTime) Cause {
	switch {
	case !s.members.positioned.Contains(robot):
		return CauseUnknownPosition
	case now >= s.getPositionDeadline(robot):
		return CausePositionsStale
	default:
		return ""
	}
}

// findCauseInZone returns why a robot blocks its zone, or "". A provisional cause ends within provisionalTimeout.
func (s *memberRegistry) findCauseInZone(robot memberset.Index, findCause causeFinder) (cause Cause, isProvisional bool) {
	member := &s.members.states[robot]
	switch {
	case s.own.index.Removed().Contains(robot):
		return CauseRemoved, false
	case member.Lock.State == keylock.Duplicate:
		return CauseDuplicate, false
	}
	switch cause, isProvisional = findCause(robot); {
	case cause == causeStopped:
		return "", false
	case cause == CausePending && member.Lock.State == keylock.Waiting:
		return CauseRestarted, false
	default:
		return cause, isProvisional
	}
}

// deny makes the zone not clear for a cause that concerns the whole clearance. An empty cause changes nothing.
func (c *Clearance) deny(cause Cause) {
	if cause != "" {
		c.Clear, c.Cause, c.ValidFor, c.isProvisional = false, cause, MaxClearanceValidity, false
	}
}
