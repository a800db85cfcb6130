package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
)

// defaultZoneHistory is the period that the explanation of a zone covers without --since.
const defaultZoneHistory = 24 * time.Hour

// zoneExplanation answers "who held this zone, and why did it count as clear?".
type zoneExplanation struct {
	// Events has the closures, the releases, and the start and the end of each clear period.
	Events []*client.AuditEvent `json:"events"`
	// Selected is the start or the end of a clear period that Robots describes.
	Selected *client.AuditEvent   `json:"selected,omitempty"`
	Robots   []robotEvidence      `json:"robots"`
	Gaps     []*client.AuditEvent `json:"gaps"`
}

func (c *connection) explainZone(path string, since, at time.Time) error {
	site, zone, err := parseZonePath(path)
	if err != nil {
		return err
	}
	if declared, err := c.GetSite(c.command.Context(), site); err != nil {
		return err
	} else if !slices.Contains(declared.Zones, zone) {
		return fmt.Errorf("zone %q is not among the zones of site %s", zone, site)
	}
	events, err := c.fetchAuditEvents(client.AuditFilter{
		Site: site, Since: cmp.Or(since, cmp.Or(at, time.Now()).Add(-defaultZoneHistory)), Until: at,
		Kinds: []string{client.AuditZoneClose, client.AuditZoneRelease, client.AuditZoneClear, client.AuditZoneClearEnd, client.AuditHistoryLost},
	})
	if err != nil {
		return err
	}
	result := buildZoneExplanation(events, zone, !at.IsZero())
	if err := printResult(&c.printer, result, result.printText); err != nil || len(result.Gaps) == 0 {
		return err
	}
	return errAuditIncomplete
}

// buildZoneExplanation selects the start of the last clear period or, with canSelectEnd, its end if it has one.
func buildZoneExplanation(events []*client.AuditEvent, zone string, canSelectEnd bool) *zoneExplanation {
	result := &zoneExplanation{Events: []*client.AuditEvent{}, Robots: []robotEvidence{}, Gaps: []*client.AuditEvent{}}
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

func (e *zoneExplanation) printText(output io.Writer) {
	var eventRows, robotRows [][]string
	for _, event := range e.Events {
		eventRows = append(eventRows, []string{formatAuditTime(event.Time), event.Kind, event.State, event.Caller, describeZoneEvent(event)})
	}
	for _, robot := range e.Robots {
		robotRows = append(robotRows, []string{robot.Name, robot.Status})
	}
	printTable(output, "TIME EVENT HOLDER CALLER DETAIL", eventRows)
	if e.Selected == nil {
		fmt.Fprintln(output, "\nNo clear period starts or ends in this period. Extend it with --since.")
	} else {
		fmt.Fprintf(output, "\nAt %s, the zone was %s at the level %s. Select another time with --at.\n",
			formatAuditTime(e.Selected.Time), formatVerdict(e.Selected.Decision), e.Selected.Decision.Level)
		printTable(output, "ROBOT STATUS", robotRows)
	}
	for _, gap := range e.Gaps {
		printAuditGap(output, gap)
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
		return fmt.Sprintf("level %s: %s", decision.Level, cmp.Or(decision.Cause, summarizeBlockers(decision.Blocking)))
	}
}
