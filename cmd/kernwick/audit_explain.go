package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

// explanation answers "who had this closure when the door opened?".
type explanation struct {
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

func newAuditExplainCommand() *cobra.Command {
	var at, since timeFlag
	command := &cobra.Command{
		Use: "explain SITE/ZONE|ID", Short: "Show who had a closure when its zone was declared clear", Args: cobra.ExactArgs(1),
		Long: "For a zone, list its closures, releases and clear periods and, for the last such period, each robot in it.\n\n" +
			"For a message, list its clearance decisions and, for the first that was clear, each robot in the zone\n" +
			"with the time of its receipt, or why it did not block. The exit code is 3 if events may be missing.",
	}
	command.Flags().Var(&at, "at", "explain the last decision at or before this time, as RFC 3339 or an age such as 2h")
	command.Flags().Var(&since, "since", "for a zone, the start of the period (default 24h before --at)")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if strings.Contains(arguments[0], "/") {
			return api.explainZone(arguments[0], time.Time(since), time.Time(at))
		}
		if arguments[0] == "" {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("ID %q must be the ID of a message", arguments[0])}
		}
		events, err := api.fetchAuditEvents(client.AuditFilter{Message: arguments[0]})
		if err != nil {
			return err
		} else if len(events) == 0 {
			return fmt.Errorf("the audit log has no gaps, and no message %s", arguments[0])
		}
		result := explainClosure(events, time.Time(at))
		if err := printResult(&api.printer, result, result.printText); err != nil || len(result.Gaps) == 0 {
			return err
		}
		return errAuditIncomplete
	})
}

func (c *connection) fetchAuditEvents(filter client.AuditFilter) (events []*client.AuditEvent, err error) {
	for event, err := range c.ExportAudit(c.command.Context(), filter) {
		if err != nil {
			return nil, err
		}
		if event.Kind == client.AuditHistoryChange {
			printHistoryChange(c.command.ErrOrStderr(), event)
		} else {
			events = append(events, event)
		}
	}
	return events, nil
}

// explainClosure takes the events of one message, in order.
func explainClosure(events []*client.AuditEvent, at time.Time) *explanation {
	result := &explanation{Decisions: []*client.AuditEvent{}, Robots: []robotEvidence{}, Gaps: []*client.AuditEvent{}}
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

func (e *explanation) printText(output io.Writer) {
	if event := e.Publish; event != nil {
		fmt.Fprintf(output, "%s published by %s at %s: %s, subject %q, %d targets\n\n", event.Message, sanitizeText(event.Caller),
			formatAuditTime(event.Time), event.Publication.Priority, event.Publication.Subject, event.Publication.TargetCount)
	}
	if len(e.Decisions) == 0 {
		fmt.Fprintln(output, "No clearance decision is recorded for this message.")
	} else {
		printTable(output, "TIME CALLER ZONE LEVEL DECISION ROBOTS BLOCKING IMMOBILIZED REPEATED-UNTIL", formatDecisionRows(e.Decisions))
		e.printRobots(output)
	}
	for _, gap := range e.Gaps {
		printAuditGap(output, gap)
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
			rows[last][1+len(fields)] = formatAuditTime(event.Time)
		} else {
			rows = append(rows, slices.Concat([]string{formatAuditTime(event.Time)}, fields, []string{""}))
		}
	}
	return rows
}

func (e *explanation) printRobots(output io.Writer) {
	if e.Selected == nil {
		fmt.Fprintln(output, "\nNo decision is recorded at or before --at.")
		return
	}
	fmt.Fprintf(output, "\nAt %s, %s was %s for %s. Select another decision with --at.\n", formatAuditTime(e.Selected.Time),
		strings.Join(e.Selected.Zones, ","), formatVerdict(e.Selected.Decision), sanitizeText(cmp.Or(e.Selected.Caller, "its caller")))
	var rows [][]string
	for _, robot := range e.Robots {
		rows = append(rows, []string{robot.Name, formatAuditTime(robot.ConfirmedAt), formatAuditTime(robot.ConfirmedLaterAt), robot.Status})
	}
	printTable(output, "ROBOT CONFIRMED CONFIRMED-LATER STATUS", rows)
}
