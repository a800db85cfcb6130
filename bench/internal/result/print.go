package result

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// FormatValue rounds a latency or a rate for display.
func FormatValue(value float64) string {
	if IsInfinite(value) {
		return "unconfirmed"
	}
	return humanize.Comma(int64(math.Round(value)))
}

// String returns the median and, in parentheses, the worst run.
func (s Statistic) String() string {
	if s == (Statistic{}) {
		return "-"
	}
	return fmt.Sprintf("%s (%s)", FormatValue(s.Median), FormatValue(s.Worst))
}

// String describes the run in one line, unless it has an error.
func (r *Run) String() string {
	text := fmt.Sprintf("%s, nodes per process %s, %s, repeat %d, seed %d: ", r.Workload, r.Layout, r.System, r.Repeat, r.Seed)
	if r.Error != "" {
		return text + "error: " + r.Error
	}
	var values []string
	for _, metric := range new(Row).listMetrics() {
		if value := metric.getValue(&r.Measurement); value != 0 {
			values = append(values, metric.title+" "+FormatValue(value))
		}
	}
	return text + strings.Join(append(values, r.Failures...), "; ")
}

// PrintTable writes the rows as a Markdown table.
func (r *Results) PrintTable(output io.Writer) {
	fmt.Fprint(output, "Median (worst run)\n\n")
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	printCells := func(cells []string) { fmt.Fprintf(table, "| %s\t|\n", strings.Join(cells, "\t| ")) }
	titles := []string{"Workload", "Nodes/process", "System", "Runs"}
	for _, metric := range new(Row).listMetrics() {
		titles = append(titles, metric.title)
	}
	printCells(titles)
	printCells(slices.Repeat([]string{"---"}, len(titles)))
	for _, row := range slices.Concat(r.GroupRows()...) {
		cells := []string{row.Workload, row.Layout, row.System, fmt.Sprint(row.RunCount)}
		for _, metric := range row.listMetrics() {
			cells = append(cells, metric.statistic.String())
		}
		printCells(cells)
	}
	_ = table.Flush() // Like the other writes to output, it is not checked.
}

// FormatSummary returns one line with Kernwick's medians divided by the best peer's, for each case that has both.
func (r *Results) FormatSummary() string {
	var parts []string
	for _, rows := range r.GroupRows() {
		if comparison := compareRows(rows); comparison != "" {
			parts = append(parts, comparison)
		}
	}
	violationCount, errorCount := r.CountProblems()
	return strings.Join(append(parts, fmt.Sprintf("violations=%d errors=%d", violationCount, errorCount)), "; ")
}

// compareRows takes as the best peer the one with the lowest p99 if there are patches, and otherwise
// the one with the most deliveries per CPU-second. A peer that left messages unconfirmed does not compete.
func compareRows(rows []Row) string {
	ownIndex := slices.IndexFunc(rows, func(row Row) bool { return row.System == Kernwick })
	peers := slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
		return row.System == Kernwick || IsInfinite(row.P99.Median) || IsInfinite(row.PatchTime.Median)
	})
	if ownIndex < 0 || len(peers) == 0 {
		return ""
	}
	own := rows[ownIndex]
	var best Row
	var ratio string
	if own.PatchTime.Median != 0 {
		best = slices.MinFunc(peers, func(a, b Row) int { return cmp.Compare(a.P99.Median, b.P99.Median) })
		ratio = "patch_ratio=" + formatRatio(own.PatchTime, best.PatchTime)
	} else {
		best = slices.MaxFunc(peers, func(a, b Row) int {
			return cmp.Compare(a.DeliveriesPerCPUSecond.Median, b.DeliveriesPerCPUSecond.Median)
		})
		ratio = "deliveries_per_cpu_s_ratio=" + formatRatio(own.DeliveriesPerCPUSecond, best.DeliveriesPerCPUSecond)
	}
	return fmt.Sprintf("%s/%s best_peer=%s p99_ratio=%s %s", own.Workload, own.Layout, best.System, formatRatio(own.P99, best.P99), ratio)
}

func formatRatio(own, peer Statistic) string {
	if IsInfinite(own.Median) {
		return "inf"
	}
	return fmt.Sprintf("%.2f", own.Median/peer.Median)
}
