// Package textformat formats the text output of commands. PrintTable sanitizes each cell; other text from a device or a user must pass SanitizeText.
package textformat

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// PrintTable aligns rows under header, whose columns are separated by spaces.
func PrintTable(output io.Writer, header string, rows [][]string) {
	// A tabwriter writes each cell and its padding separately.
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(header, " ", "\t"))
	for _, row := range rows {
		for i, cell := range row {
			row[i] = cmp.Or(SanitizeText(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
	_ = buffered.Flush()
}

// SanitizeText keeps text that a device or a user supplied from controlling the terminal.
func SanitizeText(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// FormatAge returns the time since instant, or nothing if it is zero.
func FormatAge(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return max(time.Since(instant), 0).Round(time.Second).String() + " ago"
}

// FormatRatio returns PART/TOTAL.
func FormatRatio(part, total int) string { return fmt.Sprintf("%d/%d", part, total) }
