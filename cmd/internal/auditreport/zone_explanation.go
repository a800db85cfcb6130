package auditreport

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

// ZoneExplanation answers "who held this zone, and why did it count as clear?".
type ZoneExplanation struct {
	// Events has the closures, the releases, the start and the end of each clear period, and the starts of the ledger.
	Events []*client.AuditEvent `json:"events"`
	// Selected is the start or the end of a clear period that Robots describes.
	Selected *client.AuditEvent `json:"selected,omitempty"`
	Robots   []zoneRobot        `json:"robots"`
	// At is the time in question, or zero. Outage is nil unless the ledger may have been down then.
	At     time.Time `json:"at,omitzero"`
	Outage *Outage   `json:"outage,omitempty"`
	// ReplacedAt, unless zero, is when a recovery replaced the history of the last clear period before At, whose end is not recorded.
	ReplacedAt time.Time            `json:"replaced_at,omitzero"`
	Gaps       []*client.AuditEvent `json:"gaps"`
}

// zoneRobot is a robot that was in the zone, or may have been.
type zoneRobot struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	// IsInZone means that its last known position has the zone. EnteredAt and LeftAt are its last moves since Selected.
	IsInZone  bool      `json:"in_zone"`
	EnteredAt time.Time `json:"entered_at,omitzero"`
	LeftAt    time.Time `json:"left_at,omitzero"`
}

// ExplainZone selects the start of the last clear period or, unless at is zero, its end if it has one. No event follows at.
func ExplainZone(events []*client.AuditEvent, zone string, at time.Time) *ZoneExplanation {
	result := &ZoneExplanation{Events: []*client.AuditEvent{}, Robots: []zoneRobot{}, At: at, Gaps: []*client.AuditEvent{}}
	for _, event := range events {
		switch {
		case event.Kind == client.AuditGap:
			result.Gaps = append(result.Gaps, event)
		case event.Kind == client.AuditHistoryLost || event.Kind == client.AuditEpoch || slices.Contains(event.Zones, zone):
			result.Events = append(result.Events, event)
			if event.Decision != nil && (event.Decision.Clear || !at.IsZero()) {
				result.Selected, result.ReplacedAt = event, time.Time{}
			} else if event.Kind == client.AuditHistoryLost && !at.IsZero() && result.Selected != nil && result.Selected.Decision.Clear {
				result.Selected, result.ReplacedAt = nil, event.Time
			}
		}
	}
	if result.Selected != nil {
		for _, name := range listConcernedRobots(result.Selected) {
			result.Robots = append(result.Robots, zoneRobot{
				Name: name, Status: describeRobot(result.Selected.Decision, name), IsInZone: slices.Contains(result.Selected.Members, name),
			})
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
		robotRows = append(robotRows, []string{robot.Name, FormatTime(robot.EnteredAt), FormatTime(robot.LeftAt), robot.Status})
	}
	textformat.PrintTable(output, "TIME EVENT HOLDER CALLER DETAIL", eventRows)
	if e.Outage != nil {
		fmt.Fprintf(output, "\nAt %s, the ledger may have been down, and then told no door that the zone is clear. It stopped after %s, and had a cold start at %s.\n",
			FormatTime(e.At), cmp.Or(FormatTime(e.Outage.Since), "its last event"), FormatTime(e.Outage.Until))
	}
	switch {
	case !e.ReplacedAt.IsZero():
		fmt.Fprintf(output, "\nAt %s, the zone was not clear. Its last clear period ended with its history, before the recovery at %s. Select another time with --at.\n",
			FormatTime(e.At), FormatTime(e.ReplacedAt))
	case e.Selected == nil:
		fmt.Fprintln(output, "\nNo clear period starts or ends in this period. Extend it with --since.")
	default:
		fmt.Fprintf(output, "\n%s, the zone was %s at the level %s. Select another time with --at.\n",
			e.describeSelectedTime(), formatVerdict(e.Selected.Decision), e.Selected.Decision.Level)
		textformat.PrintTable(output, "ROBOT ENTERED LEFT STATUS", robotRows)
	}
	for _, gap := range e.Gaps {
		PrintGap(output, gap)
	}
}

func (e *ZoneExplanation) describeSelectedTime() string {
	switch since := FormatTime(e.Selected.Time); {
	case !e.Selected.Decision.Clear:
		return "At " + since
	case e.Outage != nil:
		return "From " + since + " until the ledger stopped"
	case e.At.IsZero():
		return "From " + since
	default:
		return "From " + since + " through " + FormatTime(e.At)
	}
}

func describeZoneEvent(event *client.AuditEvent) string {
	switch decision := event.Decision; {
	case event.Kind == client.AuditHistoryLost:
		return "closures and releases may be lost, and the site was held"
	case event.Kind == client.AuditEpoch && event.Duration != 0:
		return fmt.Sprintf("cold start, after an outage of up to %s in which no zone was clear", time.Duration(event.Duration))
	case event.Kind == client.AuditEpoch:
		return "cold start"
	case decision == nil:
		return event.Detail
	case decision.Clear:
		return fmt.Sprintf("level %s: %d robots, %d immobilized, %d stopped, %d parked",
			decision.Level, decision.Total, len(decision.Immobilized), len(decision.Stopped), len(decision.Parked))
	default:
		return fmt.Sprintf("level %s: %s", decision.Level, cmp.Or(decision.Cause, zonetext.SummarizeBlockers(decision.Blocking)))
	}
}
