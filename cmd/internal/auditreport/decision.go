package auditreport

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

const statusConfirmed = "confirmed"

// listConcernedRobots returns the robots in the zone, and those that may have been because their position was unknown.
func listConcernedRobots(event *client.AuditEvent) []string {
	names := slices.Clone(event.Members)
	for _, robot := range slices.Concat(event.Decision.Blocking, event.Decision.Stopped) {
		names = append(names, robot.Name)
	}
	for _, robot := range event.Decision.Immobilized {
		names = append(names, robot.Name)
	}
	for _, robot := range event.Decision.Parked {
		names = append(names, robot.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func formatVerdict(decision *client.AuditDecision) string {
	switch {
	case decision.Clear:
		return "clear"
	case decision.Cause != "":
		return "not clear: " + decision.Cause
	default:
		return "not clear"
	}
}

// describeRobot says why a robot blocked a decision, or why it did not.
func describeRobot(decision *client.AuditDecision, name string) string {
	for _, robot := range decision.Blocking {
		if robot.Name == name {
			return "blocked: " + robot.Cause
		}
	}
	for _, robot := range decision.Immobilized {
		if robot.Name == name {
			return fmt.Sprintf("not confirmed, but declared immobilized by %s until %s: %s", robot.Caller, FormatTime(robot.Until), robot.Reason)
		}
	}
	for _, robot := range decision.Parked {
		if robot.Name == name {
			return "not confirmed, but " + zonetext.DescribeParking(&robot)
		}
	}
	if slices.ContainsFunc(decision.Stopped, func(robot client.Blocker) bool { return robot.Name == name }) {
		return "not confirmed, but stopped by the guarantee of its class, or never given a lease"
	} else if decision.Cause == client.CauseOpen {
		return "in the open zone"
	}
	return statusConfirmed
}
