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
	// findAnnouncement returns the commit after which a lease proves that a robot has the closure, or permit.Unannounced.
	findAnnouncement(memberset.Index) permit.Announcement
	// coversEntry reports whether the clearance promises that a robot does not drive into the zone from outside.
	coversEntry(memberset.Index) bool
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
	declaredIndex := s.Order.ZoneIndexes[zone]
	validUntil, changeAt, provisionalCount := e.upper+ledgertime.Upper(protocol.MaxClearanceValidity), monotonic.Never, 0
	for index := range robots.All() {
		member, name := &s.Members.States[index], s.Own.GetRoster().Members[index].Name
		positionCause := s.FindPositionCause(index, e.upper)
		if positionCause == "" && member.Position.GetTicketIndex() < declaredIndex && !e.inZone.Contains(index) {
			positionCause = protocol.CausePositionsStale // It was measured when no report could list the zone.
		}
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
			// A report of its position would not end these two causes.
			if cause != protocol.CauseRemoved && cause != protocol.CauseDuplicate {
				cause = cmp.Or(positionCause, cause)
			}
			if cause == protocol.CausePositionsStale {
				clearance.Cause = cause
			}
			clearance.Blocking = append(clearance.Blocking, protocol.BlockingRobot{Name: name, Index: index, Cause: cause})
			changeAt = min(changeAt, robot.GetNextChange(e.now))
		}
	}
	changeAt = min(changeAt, e.evaluateDepartedRobots(clearance))
	clearance.Clear = len(clearance.Blocking) == 0
	if clearance.Clear {
		clearance.ValidFor = time.Duration(validUntil - e.upper)
	}
	clearance.IsProvisional = !clearance.Clear && provisionalCount == len(clearance.Blocking)
	return clearance, changeAt
}

// evaluateDepartedRobots adds the robots that are declared off site, and block nevertheless: until their last permit
// has ended, and while a later report has them in the site. It returns when the next one stops blocking.
func (e *evaluation) evaluateDepartedRobots(clearance *protocol.Clearance) monotonic.Time {
	s, changeAt := e.registry, monotonic.Never
	for index := range s.Own.Index.Removed().Difference(e.robots).All() {
		member := &s.Members.States[index]
		if !s.IsRobot(index) {
			continue
		}
		excusedAt := member.Permit.ComputeMotionEnd(e.closure.findAnnouncement(index), &s.Commits)
		if member.IsOffSite && s.IsLatestOfName(index) && s.FindPositionCause(index, e.upper) == "" {
			excusedAt = max(excusedAt, e.now.Add(min(time.Duration(s.GetPositionDeadline(index)-e.upper), protocol.MaxPositionTTL)))
		}
		if e.now < excusedAt {
			clearance.Blocking = append(clearance.Blocking, protocol.BlockingRobot{Name: s.Own.GetRoster().Members[index].Name, Index: index, Cause: protocol.CauseRemoved})
			changeAt = min(changeAt, excusedAt)
		}
	}
	return changeAt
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
	robot = permit.Robot{Location: location, ConfirmedFrom: never, KeptOutFrom: never, StoppedFrom: never, ParkedFrom: never, ImmobilizedFrom: never}
	if s.IsParked(index) {
		// A parking does not depend on the closure, so it waits for every lease.
		robot.ParkedFrom = member.Permit.ComputeMotionEnd(permit.Unannounced, &s.Commits)
	}
	if member.Lock.State == keylock.Duplicate && s.Own.Index.Live().Contains(index) {
		return robot, protocol.CauseDuplicate // Its position and an immobilization are those of one machine at most.
	}
	isRemoved := s.Own.Index.Removed().Contains(index)
	if cause = protocol.CauseRemoved; !isRemoved {
		cause = e.closure.findCause(index)
	}
	if cause == "" {
		if robot.ConfirmedFrom = member.Permit.ComputeFormerMotionEnd(&s.Commits); robot.ConfirmedFrom <= e.now {
			if member.Immobilization.IsActive(e.upper) {
				robot.ImmobilizedFrom = robot.ConfirmedFrom
			}
			return robot, ""
		}
		cause = protocol.CauseRestarted
	}
	announced := e.closure.findAnnouncement(index)
	motionEnd := member.Permit.ComputeMotionEnd(announced, &s.Commits)
	if member.Immobilization.IsActive(e.upper) && member.Lock.State != keylock.Duplicate {
		robot.ImmobilizedFrom = motionEnd
	}
	switch {
	case isRemoved:
		return robot, cause // It confirms nothing, wherever it is.
	case !e.closure.coversEntry(index):
		robot.KeptOutFrom = 0
	case announced != permit.Unannounced:
		robot.KeptOutFrom = motionEnd
	}
	if robot.ConfirmedFrom != never {
		robot.ConfirmedFrom = min(robot.ConfirmedFrom, robot.KeptOutFrom)
	}
	if robot.KeptOutFrom == never || cause == protocol.CauseRefused {
		return robot, cause
	}
	robot.IsOutOfReach = location == permit.Outside && e.now < robot.KeptOutFrom && s.hasSufficientLookahead(e.now, robot.KeptOutFrom, index)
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
