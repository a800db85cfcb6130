package auditreport

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// statusEntered claims no receipt, because the log has none of a zone's state, and the decision has not listed the robot.
	statusEntered = "reported in the zone after the decision"
	// offSiteDetail is that of the removal of a member that has left the site.
	offSiteDetail = "off site"
)

// Outage is a period in which the ledger was down, at the latest when it ends.
type Outage struct {
	// Since is the time of the ledger's last command, or zero if that is unknown. Until is that of its cold start.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until"`
}

// FindOutage returns the outage that may include at, or nil. next is an event of the first command after at.
func FindOutage(next *client.AuditEvent, at time.Time) *Outage {
	if next.Kind != client.AuditEpoch {
		return nil
	}
	outage := &Outage{Until: next.Time}
	if next.Duration != 0 {
		outage.Since = next.Time.Add(-time.Duration(next.Duration))
	}
	if outage.Since.After(at) {
		return nil
	}
	return outage
}

// Occupancy follows the robots in a zone through a clear period. The log records only its start, and each position.
type Occupancy struct {
	explanation *ZoneExplanation
	// isRobot is nil if the classes of the members are unknown.
	isRobot map[string]bool
	// hasStarted and hasEnded follow the order of the log, since times can be equal or step back.
	hasStarted, hasEnded bool
}

// FollowOccupancy returns nil unless Selected starts a clear period. isRobot has every robot that the site has had,
// or is nil to follow all members.
func (e *ZoneExplanation) FollowOccupancy(isRobot map[string]bool) *Occupancy {
	if e.Selected == nil || !e.Selected.Decision.Clear {
		return nil
	}
	return &Occupancy{explanation: e, isRobot: isRobot}
}

// AddEvent takes the positions, the removals, and the starts and ends of clear periods, from the time of Selected on. It returns false after the end of that period.
func (o *Occupancy) AddEvent(event *client.AuditEvent) (needsMore bool) {
	e := o.explanation
	isInZone := slices.Contains(event.Zones, e.Selected.Zones[0])
	switch {
	case !o.hasStarted:
		o.hasStarted = event.Position == e.Selected.Position
	case event.Kind == client.AuditZoneClearEnd:
		if o.hasEnded = isInZone && event.Decision.Level == e.Selected.Decision.Level; o.hasEnded {
			e.markBlockers(event.Decision)
		}
	// A robot whose position becomes unknown has not left.
	case event.Kind == client.AuditPosition && len(event.Zones) > 0, event.Kind == client.AuditRemove && event.Detail == offSiteDetail:
		for _, name := range event.Members {
			if o.isRobot == nil || o.isRobot[name] {
				e.recordPosition(name, isInZone, event.Time)
			}
		}
	}
	return !o.hasEnded
}

// markBlockers names the robots that have ended the clear period.
func (e *ZoneExplanation) markBlockers(end *client.AuditDecision) {
	for i := range e.Robots {
		robot := &e.Robots[i]
		if slices.ContainsFunc(end.Blocking, func(blocker client.Blocker) bool { return blocker.Name == robot.Name }) {
			robot.Status += "; then " + describeRobot(end, robot.Name)
		}
	}
}

func (e *ZoneExplanation) recordPosition(name string, isInZone bool, instant time.Time) {
	index, isListed := slices.BinarySearchFunc(e.Robots, name, func(robot zoneRobot, name string) int { return cmp.Compare(robot.Name, name) })
	if !isListed && !isInZone {
		return
	} else if !isListed {
		e.Robots = slices.Insert(e.Robots, index, zoneRobot{Name: name, Status: statusEntered})
	}
	switch robot := &e.Robots[index]; {
	case isInZone && !robot.IsInZone:
		robot.IsInZone, robot.EnteredAt, robot.LeftAt = true, instant, time.Time{}
	case !isInZone && robot.IsInZone:
		robot.IsInZone, robot.LeftAt = false, instant
	}
}

// OmitDepartedRobots keeps only the robots that are still in the zone, and those that the decision has excused or that have blocked.
func (e *ZoneExplanation) OmitDepartedRobots() {
	e.Robots = slices.DeleteFunc(e.Robots, func(robot zoneRobot) bool {
		return !robot.LeftAt.IsZero() && (robot.Status == statusConfirmed || robot.Status == statusEntered)
	})
}
