package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/kernwick/kernwick/client"
)

// auditCSVHeader starts with a byte order mark, without which Excel does not read UTF-8.
const auditCSVHeader = "\ufefftime,site,position,kind,caller,message,member,zones,state,duration,subject,detail\n"

// newAuditCSVWriter returns a function that writes one row for each member of an event.
func newAuditCSVWriter(output io.Writer) func(*client.AuditEvent) error {
	_, headerErr := io.WriteString(output, auditCSVHeader)
	writer := csv.NewWriter(output)
	return func(event *client.AuditEvent) error {
		return cmp.Or(headerErr, writer.WriteAll(formatAuditRows(event)))
	}
}

func formatAuditRows(event *client.AuditEvent) (rows [][]string) {
	members, state, detail := event.Members, event.State, event.Detail
	var duration, subject string
	if event.Duration != 0 {
		duration = time.Duration(event.Duration).String()
	}
	switch p := event.Publication; {
	case p != nil:
		state, subject = p.Priority, p.Subject
		detail = fmt.Sprintf("to %s; require %s; %d targets; threshold %d of %d; %d bytes; sha256 %s",
			p.To, cmp.Or(p.Require, "all"), p.TargetCount, p.ThresholdCount, p.RequiredCount, p.Size, p.SHA256)
	case event.Decision != nil:
		members, state = listConcernedRobots(event), formatVerdict(event.Decision)
	case !event.Until.IsZero():
		detail = fmt.Sprintf("until %s: %s", formatAuditTime(event.Until), detail)
	}
	if len(members) == 0 {
		members = []string{""}
	}
	for _, member := range members {
		if event.Decision != nil && member != "" {
			detail = describeRobot(event.Decision, member)
		}
		rows = append(rows, []string{
			formatAuditTime(event.Time), escapeCell(event.Site), event.Position, event.Kind, escapeCell(event.Caller), event.Message,
			escapeCell(member), escapeCell(strings.Join(event.Zones, " ")), state, duration, escapeCell(subject), escapeCell(detail),
		})
	}
	return rows
}

// escapeCell keeps a spreadsheet from reading text as a formula, a number or a date. One that separates cells
// by semicolons ignores quotes within a line, so text after a semicolon or a line break is escaped too.
func escapeCell(text string) string {
	parts := strings.Split(sanitizeText(text), ";")
	for i, part := range parts {
		if first, _ := utf8.DecodeRuneInString(strings.TrimSpace(part)); part != "" && !unicode.IsLetter(first) &&
			(i == 0 || !unicode.IsDigit(first)) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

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
			return fmt.Sprintf("not confirmed, but declared immobilized by %s until %s: %s", robot.Caller, formatAuditTime(robot.Until), robot.Reason)
		}
	}
	for _, robot := range decision.Parked {
		if robot.Name == name {
			return "not confirmed, but " + describeParking(&robot)
		}
	}
	if slices.ContainsFunc(decision.Stopped, func(robot client.Blocker) bool { return robot.Name == name }) {
		return "not confirmed, but stopped by the guarantee of its class, or never given a lease"
	} else if decision.Cause == client.CauseOpen {
		return "in the open zone"
	}
	return "confirmed"
}
