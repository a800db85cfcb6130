package auditreport

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

// ZoneExplanation answers "who held this zone, and why did it count as clear?".
type ZoneExplanation struct {
	// Events has the closures, the releases, and the start and the end of each clear period.
	Events []*client.AuditEvent `json:"events"`
	// Selected is the start or the end of a clear period that Robots describes.
	Selected *client.AuditEvent   `json:"selected,omitempty"`
	Robots   []robotEvidence      `json:"robots"`
	Gaps     []*client.AuditEvent `json:"gaps"`
}

// ExplainZone selects the start of the last clear period or, with canSelectEnd, its end if it has one.
func ExplainZone(events []*client.AuditEvent, zone string, canSelectEnd bool) *ZoneExplanation {
	result := &ZoneExplanation{Events: []*client.AuditEvent{}, Robots: []robotEvidence{}, Gaps: []*client.AuditEvent{}}
	for _, event := range events {
		switch {
		case event.Kind == client.AuditGap:
			result.Gaps = append(result.Gaps, event)
		case event.Kind == client.AuditHistoryLost || slices.Contains(event.Zones, zone):
			result.Events = append(result.Events, event)
			if event.Decision != nil && (event.Decision.Clear || canSelectEnd) {
				result.Selected = event
			}
		}
	}
	if result.Selected != nil {
		for _, name := range listConcernedRobots(result.Selected) {
			result.Robots = append(result.Robots, robotEvidence{Name: name, Status: describeRobot(result.Selected.Decision, name)})
		}
	}
	return result
}

// PrintText prints the events, the robots at the selected decision, and the gaps.
func (e *ZoneExplanation) PrintText(output io.Writer) {
	var eventRows, robotRows [][]string
	for _, event := range e.Events {
		eventRows = append(eventRows, []string{FormatTime(event.Time), event.Kind, event.State, event.Caller, describeZoneEvent(event)})
	}
	for _, robot := range e.Robots {
		robotRows = append(robotRows, []string{robot.Name, robot.Status})
	}
	textformat.PrintTable(output, "TIME EVENT HOLDER CALLER DETAIL", eventRows)
	if e.Selected == nil {
		fmt.Fprintln(output, "\nNo clear period starts or ends in this period. Extend it with --since.")
	} else {
		fmt.Fprintf(output, "\nAt %s, the zone was %s at the level %s. Select another time with --at.\n",
			FormatTime(e.Selected.Time), formatVerdict(e.Selected.Decision), e.Selected.Decision.Level)
		textformat.PrintTable(output, "ROBOT STATUS", robotRows)
	}
	for _, gap := range e.Gaps {
		PrintGap(output, gap)
	}
}

func describeZoneEvent(event *client.AuditEvent) string {
	switch decision := event.Decision; {
	case event.Kind == client.AuditHistoryLost:
		return "closures and releases may be lost, and the site was held"
	case decision == nil:
		return event.Detail
	case decision.Clear:
		return fmt.Sprintf("level %s: %d robots, %d immobilized, %d stopped, %d parked",
			decision.Level, decision.Total, len(decision.Immobilized), len(decision.Stopped), len(decision.Parked))
	default:
		return fmt.Sprintf("level %s: %s", decision.Level, cmp.Or(decision.Cause, zonetext.SummarizeBlockers(decision.Blocking)))
	}
}
