package auditreport

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// timeLayout is RFC 3339 with the precision of the audit log.
const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// FormatTime returns instant in UTC, or nothing if it is zero.
func FormatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(timeLayout)
}

// PrintGap warns of a period whose events are missing.
func PrintGap(output io.Writer, gap *client.AuditEvent) {
	fmt.Fprintf(output, "GAP in %s from %s to %s: %s\n",
		gap.Site, cmp.Or(FormatTime(gap.Time), "the beginning"), cmp.Or(FormatTime(gap.Until), "now"), textformat.SanitizeText(gap.Detail))
}

// PrintHistoryChange notes that the following events belong to another history.
func PrintHistoryChange(output io.Writer, change *client.AuditEvent) {
	fmt.Fprintf(output, "NOTE on %s at %s: %s\n", change.Site, FormatTime(change.Time), textformat.SanitizeText(change.Detail))
}
