package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/memberset"
)

// readClearance evaluates a clearance at now. If the zone is clear, ValidFor ends
// no later than the retention, the position feed's TTL and each override in use.
func (s *state) readClearance(query *ClearanceQuery, robotClasses []string, now upperTime) (*Clearance, *Error) {
	e, err := s.findEntry(query.ID)
	if err != nil {
		return nil, err
	}
	if undeclared := s.own.getRoster().CheckZonesDeclared([]string{query.Zone}); undeclared != nil {
		return nil, newError(Invalid, "zone", undeclared)
	}
	robots := s.selectRobots(robotClasses)
	inZone := robots.Intersection(s.members.byZone[query.Zone])
	clearance := &Clearance{Cause: s.findMessageCause(e, query.Zone, now), Total: inZone.Len(), Robots: inZone}
	validUntil := min(e.clearableUntil, s.PositionFeed.getDeadline())

	concerned := robots.Difference(s.members.positioned)
	concerned.AddAll(inZone)
	evidence := s.collectEvidence(e, query.Level)
	for index := range concerned.All() {
		cause := evidence.findRobotCause(index)
		if cause == "" {
			continue
		}
		name := s.own.getRoster().Members[index].Name
		if statement := s.members.states[index].Immobilization; statement.isActive(now) {
			clearance.Overrides = append(clearance.Overrides, statement.describeOverride(name))
			validUntil = min(validUntil, statement.Deadline)
		} else {
			clearance.Blocking = append(clearance.Blocking, BlockingRobot{Name: name, Index: index, Cause: cause})
		}
	}
	clearance.Clear = clearance.Cause == "" && len(clearance.Blocking) == 0
	clearance.ValidFor = MaxClearanceValidity
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, time.Duration(validUntil-now))
	}
	return clearance, nil
}

// findMessageCause returns why e cannot clear zone whatever the robots have confirmed, or "".
func (s *state) findMessageCause(e *entry, zone string, now upperTime) Cause {
	switch {
	case e.header.Subject != zone:
		return CauseSubjectMismatch
	case e.progress.isSuperseded:
		return CauseSuperseded
	case e.number <= s.History.VoidNumber:
		return CauseHistoryLost
	case e.progress.isExpired() || now >= e.clearableUntil:
		return CauseExpired
	case now >= s.PositionFeed.getDeadline():
		return CausePositionsStale
	default:
		return ""
	}
}

// clearanceEvidence is what the ledger knows about the members of its own site and one message.
type clearanceEvidence struct {
	positioned, removed, targets memberset.Set
	receipts                     *receipts
	confirmed                    levelSets
	level                        Level
}

func (s *state) collectEvidence(e *entry, level Level) clearanceEvidence {
	evidence := clearanceEvidence{positioned: s.members.positioned, removed: s.own.index.Removed(), level: level}
	local, isTargeted := e.findDelivery(s.own)
	if !isTargeted {
		return evidence
	}
	evidence.targets, evidence.receipts = local.record.Targets, local.receipts
	origin := s.senders[e.header.Sender]
	if position := origin.searchClosure(e); position >= 0 {
		evidence.confirmed = origin.closures[position].confirmed
	} else {
		// The message has a cause of its own, so the receipts only keep the list of robots informative.
		evidence.confirmed = levelSets{local.receipts.getDelivered(evidence.targets), local.receipts.getApplied(evidence.targets)}
	}
	return evidence
}

// findRobotCause returns why a robot that is or may be in the zone blocks it, or "".
func (c *clearanceEvidence) findRobotCause(robot memberset.Index) Cause {
	switch {
	case !c.positioned.Contains(robot):
		return CauseUnknownPosition
	case c.removed.Contains(robot):
		return CauseRemoved
	case !c.targets.Contains(robot):
		return CauseNotTargeted
	case c.receipts.findRefusal(robot) != nil:
		return CauseRefused
	case c.receipts.getPending().Contains(robot):
		return CausePending
	case !c.confirmed[LevelDelivered].Contains(robot):
		return CauseRestarted
	case !c.confirmed[c.level].Contains(robot):
		return CauseNotApplied
	default:
		return ""
	}
}

// selectRobots includes a removed robot, which may still drive, until its name is enrolled again.
func (s *state) selectRobots(classes []string) memberset.Set {
	var robots memberset.Set
	for _, class := range classes {
		robots.AddAll(s.own.index.GetClassMembers(class))
	}
	for index := range robots.Intersection(s.own.index.Removed()).All() {
		if latest, _ := s.own.index.FindLatest(s.own.getRoster().Members[index].Name); latest != index {
			robots.Remove(index)
		}
	}
	return robots
}

func (c *Clearance) hasSameResult(other *Clearance) bool {
	return c.Clear == other.Clear && c.Cause == other.Cause && c.Total == other.Total &&
		slices.Equal(c.Blocking, other.Blocking) && slices.Equal(c.Overrides, other.Overrides)
}
