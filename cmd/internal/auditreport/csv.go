package auditreport

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// csvHeader starts with a byte order mark, without which Excel does not read UTF-8.
const csvHeader = "\ufefftime,site,position,kind,caller,message,member,zones,state,duration,subject,detail\n"

// NewCSVWriter returns a function that writes one row for each member of an event.
func NewCSVWriter(output io.Writer) func(*client.AuditEvent) error {
	_, headerErr := io.WriteString(output, csvHeader)
	writer := csv.NewWriter(output)
	return func(event *client.AuditEvent) error {
		return cmp.Or(headerErr, writer.WriteAll(formatRows(event)))
	}
}

func formatRows(event *client.AuditEvent) (rows [][]string) {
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
		detail = fmt.Sprintf("until %s: %s", FormatTime(event.Until), detail)
	}
	if len(members) == 0 {
		members = []string{""}
	}
	for _, member := range members {
		if event.Decision != nil && member != "" {
			detail = describeRobot(event.Decision, member)
		}
		rows = append(rows, []string{
			FormatTime(event.Time), escapeCell(event.Site), event.Position, event.Kind, escapeCell(event.Caller), event.Message,
			escapeCell(member), escapeCell(strings.Join(event.Zones, " ")), escapeCell(state), duration, escapeCell(subject), escapeCell(detail),
		})
	}
	return rows
}

// escapeCell keeps a spreadsheet from reading text as a formula, a number or a date. One that separates cells
// by semicolons ignores quotes within a line, so text after a semicolon or a line break is escaped too.
func escapeCell(text string) string {
	parts := strings.Split(textformat.SanitizeText(text), ";")
	for i, part := range parts {
		if first, _ := utf8.DecodeRuneInString(strings.TrimSpace(part)); part != "" && !unicode.IsLetter(first) &&
			(i == 0 || !unicode.IsDigit(first)) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
