package zones

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// closureEvidence is what the ledger knows about the robots and one closure, which is a closed zone or a message.
type closureEvidence interface {
	// findCause returns why the confirmation of a robot is lacking, or "".
	findCause(memberset.Index) protocol.Cause
	// computeEntryDeadline returns the time, on this replica's clock, until which a robot may drive into the zone
	// without the closure. It is Never if a lease does not prove that the robot has the closure.
	computeEntryDeadline(memberset.Index) monotonic.Time
	// admitsStop reports whether the robot's stop guarantee can replace its confirmation.
	admitsStop(memberset.Index) bool
}

// evaluation collects the evidence about each robot at one instant, and has package permit judge it.
type evaluation struct {
	registry *ZoneRegistry
	closure  closureEvidence
	// now is on this replica's clock, and upper is the same instant in ledger time.
	now   monotonic.Time
	upper ledgertime.Upper
	// isHeard is nil if no robot may count as stopped without a position.
	isHeard func(memberset.Index) bool

	robots, inZone memberset.Set
	// lastLapse is when the last position of a robot lapses.
	lastLapse ledgertime.Upper
	// hasLeaseMajority is nil until a robot needs it.
	hasLeaseMajority *bool
}

// evaluateRobots returns the clearance of zone as far as robots decide it, and when one next stops blocking by itself.
// If the zone is clear, ValidFor ends no later than each position and each immobilization that the result depends on.
func (e *evaluation) evaluateRobots(zone string, robots memberset.Set) (clearance *protocol.Clearance, changeAt monotonic.Time) {
	s := e.registry
	e.robots, e.inZone, e.lastLapse = robots, robots.Intersection(s.Members.ByZone[zone]), ledgertime.UnknownPast
	for index := range robots.Intersection(s.Members.Positioned).All() {
		e.lastLapse = max(e.lastLapse, s.GetPositionDeadline(index))
	}
	clearance = &protocol.Clearance{Total: e.inZone.Len(), Robots: e.inZone, ValidFor: protocol.MaxClearanceValidity}
	validUntil, changeAt, provisionalCount := e.upper+ledgertime.Upper(protocol.MaxClearanceValidity), monotonic.Never, 0
	for index := range robots.All() {
		member, name := &s.Members.States[index], s.Own.GetRoster().Members[index].Name
		positionCause := s.FindPositionCause(index, e.upper)
		robot, cause := e.describeRobot(index, e.getLocation(index, positionCause))
		switch verdict := e.judgeRobot(e.now, &robot); verdict {
		case permit.Confirmed, permit.KeptOut, permit.Stopped:
			if verdict == permit.Stopped {
				clearance.Stopped = append(clearance.Stopped, protocol.BlockingRobot{Name: name, Index: index, Cause: cmp.Or(positionCause, cause)})
			}
			validUntil = e.limitByPosition(validUntil, index, robot.Location)
		case permit.Parked:
			clearance.Parked = append(clearance.Parked, s.DescribeParking(index))
		case permit.Immobilized:
			clearance.Overrides = append(clearance.Overrides, member.Immobilization.DescribeOverride(name))
			validUntil = min(validUntil, member.Immobilization.Deadline)
		case permit.Blocking:
			if cause == protocol.CausePending && member.Lock.State == keylock.Waiting {
				cause = protocol.CauseRestarted
			} else if e.judgeRobot(e.now.Add(provisionalTimeout), &robot) != permit.Blocking {
				provisionalCount++
			}
			if positionCause == protocol.CausePositionsStale {
				clearance.Cause = positionCause
			}
			clearance.Blocking = append(clearance.Blocking, protocol.BlockingRobot{Name: name, Index: index, Cause: cmp.Or(positionCause, cause)})
			changeAt = min(changeAt, robot.GetNextChange(e.now))
		}
	}
	clearance.Clear = len(clearance.Blocking) == 0
	if clearance.Clear {
		clearance.ValidFor = time.Duration(validUntil - e.upper)
	}
	clearance.IsProvisional = !clearance.Clear && provisionalCount == len(clearance.Blocking)
	return clearance, changeAt
}

func (e *evaluation) getLocation(index memberset.Index, positionCause protocol.Cause) permit.Location {
	switch {
	case positionCause != "":
		return permit.Anywhere
	case e.inZone.Contains(index):
		return permit.Inside
	default:
		return permit.Outside
	}
}

// limitByPosition returns until when, at most validUntil, a robot that does not block at location keeps from blocking.
func (e *evaluation) limitByPosition(validUntil ledgertime.Upper, index memberset.Index, location permit.Location) ledgertime.Upper {
	if deadline := e.registry.GetPositionDeadline(index); location != permit.Anywhere && deadline < validUntil {
		if lapsed, _ := e.describeRobot(index, permit.Anywhere); e.judgeRobot(e.now, &lapsed) >= permit.Immobilized {
			return deadline
		}
	}
	return min(validUntil, e.lastLapse)
}

// describeRobot returns the evidence about a robot at location, and why its confirmation does not count now.
func (e *evaluation) describeRobot(index memberset.Index, location permit.Location) (robot permit.Robot, cause protocol.Cause) {
	s, never := e.registry, monotonic.Never
	member := &s.Members.States[index]
	robot = permit.Robot{
		Location: location, ConfirmedFrom: never, KeptOutFrom: never, StoppedFrom: never, ParkedFrom: never,
		IsImmobilized: member.Immobilization.IsActive(e.upper),
	}
	if s.IsParked(index) {
		// No later commit bounds the last lease of a parked robot, only the revocation of its permit.
		robot.ParkedFrom = s.computeMotionDeadline(announcement{mark: s.Commits.Last, committedAt: never}, index)
	}
	switch {
	case s.Own.Index.Removed().Contains(index):
		return robot, protocol.CauseRemoved // It confirms nothing, wherever it is.
	case member.Lock.State == keylock.Duplicate:
		return robot, protocol.CauseDuplicate // Its position is that of one machine at most.
	}
	if cause = e.closure.findCause(index); cause == "" {
		if robot.ConfirmedFrom = s.ComputeFormerMotionEnd(index); robot.ConfirmedFrom <= e.now {
			return robot, ""
		}
		cause = protocol.CauseRestarted
	}
	robot.KeptOutFrom = e.closure.computeEntryDeadline(index)
	if robot.ConfirmedFrom != never {
		robot.ConfirmedFrom = min(robot.ConfirmedFrom, robot.KeptOutFrom)
	}
	if robot.KeptOutFrom == never || cause == protocol.CauseRefused {
		return robot, cause
	}
	robot.IsOutOfReach = location == permit.Outside && e.now < robot.KeptOutFrom && s.hasSufficientLookahead(e.now, index)
	if location != permit.Outside && e.closure.admitsStop(index) {
		robot.StoppedFrom = robot.KeptOutFrom
	}
	// A robot that has never had a lease cannot move. It still blocks the zones in which a feed has last reported it.
	if location == permit.Anywhere && member.Permit.State == permit.NeverIssued && (!member.WasLocated || !e.inZone.Contains(index)) {
		robot.StoppedFrom = 0
	}
	return robot, cause
}

func (e *evaluation) judgeRobot(now monotonic.Time, robot *permit.Robot) permit.Verdict {
	site := permit.Site{HasValidPosition: e.upper < e.lastLapse}
	if robot.Location == permit.Anywhere && now >= robot.StoppedFrom && e.isHeard != nil {
		if e.hasLeaseMajority == nil {
			e.hasLeaseMajority = new(e.computeLeaseMajority())
		}
		site.HasLeaseMajority = *e.hasLeaseMajority
	}
	return permit.Judge(now, robot, site)
}

// computeLeaseMajority reports whether most of the unparked robots hold leases of this ledger.
func (e *evaluation) computeLeaseMajority() bool {
	s, unparkedCount, leasedCount := e.registry, 0, 0
	for index := range e.robots.Intersection(s.Own.Index.Live()).All() {
		if s.IsParked(index) {
			continue
		}
		if unparkedCount++; s.Members.States[index].Permit.State == permit.Issued && e.isHeard(index) {
			leasedCount++
		}
	}
	return 2*leasedCount > unparkedCount
}
