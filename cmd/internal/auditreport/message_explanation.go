package auditreport

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// MessageExplanation answers "who had this closure when the door opened?".
type MessageExplanation struct {
	// Publish is nil if it lies in a gap.
	Publish   *client.AuditEvent   `json:"publish,omitempty"`
	Decisions []*client.AuditEvent `json:"decisions"`
	// Selected is the decision that Robots describes.
	Selected *client.AuditEvent   `json:"selected,omitempty"`
	Robots   []robotEvidence      `json:"robots"`
	Gaps     []*client.AuditEvent `json:"gaps"`
}

// robotEvidence is what the ledger knew about one robot at a decision.
type robotEvidence struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	// ConfirmedAt is the last receipt before the decision, and ConfirmedLaterAt the first after it.
	ConfirmedAt      time.Time `json:"confirmed_at,omitzero"`
	ConfirmedLaterAt time.Time `json:"confirmed_later_at,omitzero"`
}

// ExplainMessage takes the events of one message, in order.
func ExplainMessage(events []*client.AuditEvent, at time.Time) *MessageExplanation {
	result := &MessageExplanation{Decisions: []*client.AuditEvent{}, Robots: []robotEvidence{}, Gaps: []*client.AuditEvent{}}
	for _, event := range events {
		switch event.Kind {
		case client.AuditPublish:
			// An earlier gap cannot concern the message.
			result.Publish, result.Gaps = event, result.Gaps[:0]
		case client.AuditGap:
			result.Gaps = append(result.Gaps, event)
		case client.AuditClearance:
			result.Decisions = append(result.Decisions, event)
		}
	}
	result.Selected = selectDecision(result.Decisions, at)
	if result.Selected != nil {
		result.Robots = collectEvidence(events, result.Selected)
	}
	return result
}

// selectDecision returns the last decision through at. If at is zero, it prefers the first that is clear.
func selectDecision(decisions []*client.AuditEvent, at time.Time) (selected *client.AuditEvent) {
	for _, event := range decisions {
		if at.IsZero() && event.Decision.Clear {
			return event
		}
		if at.IsZero() || !event.Time.After(at) {
			selected = event
		}
	}
	return selected
}

// collectEvidence relies on the order of events and not on their times, which may come from different clocks.
// It matches receipts by site and index, because a removed or transferred member may have had a robot's name.
func collectEvidence(events []*client.AuditEvent, decisionEvent *client.AuditEvent) []robotEvidence {
	states := []string{"delivered", "reconfirmed", "late"}
	if decisionEvent.Decision.Level == client.LevelApplied {
		states = []string{"applied", "reconfirmed"}
	}
	before, after := map[int]time.Time{}, map[int]time.Time{}
	selectedIndex := slices.Index(events, decisionEvent)
	for i, event := range events {
		if event.Kind != client.AuditReceipt || event.MemberSite != decisionEvent.Site || !slices.Contains(states, event.State) {
			continue
		}
		for _, index := range event.MemberIndexes {
			if i < selectedIndex {
				before[index] = event.Time
			} else if after[index].IsZero() {
				after[index] = event.Time
			}
		}
	}
	robots := []robotEvidence{}
	for _, name := range listConcernedRobots(decisionEvent) {
		robot := robotEvidence{Name: name, Status: describeRobot(decisionEvent.Decision, name)}
		if index, isKnown := decisionEvent.Decision.MemberIndexes[name]; isKnown {
			robot.ConfirmedAt, robot.ConfirmedLaterAt = before[index], after[index]
		}
		robots = append(robots, robot)
	}
	return robots
}

// PrintText prints the events, the robots at the selected decision, and the gaps.
func (e *MessageExplanation) PrintText(output io.Writer) {
	if event := e.Publish; event != nil {
		fmt.Fprintf(output, "%s published by %s at %s: %s, subject %q, %d targets\n\n", event.Message, textformat.SanitizeText(event.Caller),
			FormatTime(event.Time), event.Publication.Priority, event.Publication.Subject, event.Publication.TargetCount)
	}
	if len(e.Decisions) == 0 {
		fmt.Fprintln(output, "No clearance decision is recorded for this message.")
	} else {
		textformat.PrintTable(output, "TIME CALLER ZONE LEVEL DECISION ROBOTS BLOCKING IMMOBILIZED REPEATED-UNTIL", formatDecisionRows(e.Decisions))
		e.printRobots(output)
	}
	for _, gap := range e.Gaps {
		PrintGap(output, gap)
	}
}

// formatDecisionRows merges consecutive equal rows, which a caller that polls produces.
func formatDecisionRows(decisions []*client.AuditEvent) (rows [][]string) {
	for _, event := range decisions {
		decision := event.Decision
		fields := []string{
			event.Caller, strings.Join(event.Zones, ","), string(decision.Level), formatVerdict(decision),
			strconv.Itoa(decision.Total), strconv.Itoa(len(decision.Blocking)), strconv.Itoa(len(decision.Immobilized) + len(decision.Parked)),
		}
		if last := len(rows) - 1; last >= 0 && slices.Equal(rows[last][1:1+len(fields)], fields) {
			rows[last][1+len(fields)] = FormatTime(event.Time)
		} else {
			rows = append(rows, slices.Concat([]string{FormatTime(event.Time)}, fields, []string{""}))
		}
	}
	return rows
}

func (e *MessageExplanation) printRobots(output io.Writer) {
	if e.Selected == nil {
		fmt.Fprintln(output, "\nNo decision is recorded at or before --at.")
		return
	}
	fmt.Fprintf(output, "\nAt %s, %s was %s for %s. Select another decision with --at.\n", FormatTime(e.Selected.Time),
		strings.Join(e.Selected.Zones, ","), formatVerdict(e.Selected.Decision), textformat.SanitizeText(cmp.Or(e.Selected.Caller, "its caller")))
	var rows [][]string
	for _, robot := range e.Robots {
		rows = append(rows, []string{robot.Name, FormatTime(robot.ConfirmedAt), FormatTime(robot.ConfirmedLaterAt), robot.Status})
	}
	textformat.PrintTable(output, "ROBOT CONFIRMED CONFIRMED-LATER STATUS", rows)
}
