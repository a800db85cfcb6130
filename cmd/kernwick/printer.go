package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
)

// printer writes a command's result as text or, with --json, as JSON.
type printer struct {
	isJSON    bool
	getOutput func() io.Writer
}

func (p *printer) addFlag(command *cobra.Command) {
	p.getOutput = command.OutOrStdout
	command.Flags().BoolVar(&p.isJSON, "json", false, "print JSON")
}

// printResult prints value as one line of JSON, or else calls printText.
func printResult[T any](p *printer, value T, printText func(output io.Writer)) error {
	if p.isJSON {
		return json.NewEncoder(p.getOutput()).Encode(value)
	}
	printText(p.getOutput())
	return nil
}

// printSentence prints value as JSON, or else text.
func printSentence[T any](p *printer, value T, text string) error {
	return printResult(p, value, func(output io.Writer) { fmt.Fprintln(output, text) })
}

// printTable aligns rows under header, whose columns are separated by spaces.
func printTable(output io.Writer, header string, rows [][]string) {
	// A tabwriter writes each cell and its padding separately.
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(header, " ", "\t"))
	for _, row := range rows {
		for i, cell := range row {
			row[i] = cmp.Or(sanitizeText(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
	_ = buffered.Flush()
}

// sanitizeText keeps text that a device or a user supplied from controlling the terminal.
func sanitizeText(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// formatAge returns the time since instant, or nothing if it is zero.
func formatAge(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return max(time.Since(instant), 0).Round(time.Second).String() + " ago"
}

func formatRatio(part, total int) string { return fmt.Sprintf("%d/%d", part, total) }
