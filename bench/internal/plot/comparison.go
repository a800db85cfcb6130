package plot

import (
	"errors"
	"fmt"
	"io"

	"github.com/kernwick/kernwick/bench/internal/result"
)

// The geometry of the bar chart, in pixels. comparison.svg.tmpl has the rest.
const (
	maxBarLength     = 440
	barPitch         = 24
	panelTitleHeight = 36
)

type barChart struct {
	Height int
	Panels []barPanel
}

// barPanel is one metric of one case, with a scale of its own.
type barPanel struct {
	Y     int
	Title string
	Bars  []bar
}

type bar struct {
	Y, MedianLength, WorstLength int
	// LabelX is the end of the bar or of its mark.
	LabelX        int
	System, Label string
	IsKernwick    bool
}

// DrawComparison draws two panels for each case: p99, and either the patch time or the deliveries per CPU-second.
func DrawComparison(output io.Writer, results *result.Results) error {
	if len(results.Rows) == 0 {
		return errors.New(`"summary" has no rows, expected the results of a comparison`)
	}
	chart := barChart{Height: barPitch}
	for _, rows := range results.GroupRows() {
		chart.addPanel("p99 until all confirm, ms (lower is better)", rows, func(row result.Row) result.Statistic { return row.P99 })
		if rows[0].PatchTime.Median != 0 {
			chart.addPanel("patch time, ms (lower is better)", rows, func(row result.Row) result.Statistic { return row.PatchTime })
		} else {
			chart.addPanel("deliveries per CPU-second (higher is better)", rows, func(row result.Row) result.Statistic { return row.DeliveriesPerCPUSecond })
		}
	}
	chart.Height += barPitch / 2
	return templates.ExecuteTemplate(output, "comparison.svg.tmpl", chart)
}

// addPanel draws no bar for an infinite median.
func (c *barChart) addPanel(metric string, rows []result.Row, getStatistic func(result.Row) result.Statistic) {
	limit := 1.0
	for _, row := range rows {
		statistic := getStatistic(row)
		for _, value := range []float64{statistic.Median, statistic.Worst} {
			if !result.IsInfinite(value) {
				limit = max(limit, value)
			}
		}
	}
	c.Height += panelTitleHeight
	panel := barPanel{Y: c.Height, Title: fmt.Sprintf("%s, nodes per process: %s. %s", rows[0].Workload, rows[0].Layout, metric)}
	for index, row := range rows {
		statistic := getStatistic(row)
		next := bar{Y: index * barPitch, System: row.System, Label: statistic.String(), IsKernwick: row.System == result.Kernwick}
		if !result.IsInfinite(statistic.Median) {
			next.MedianLength, next.WorstLength = scaleValue(statistic.Median, limit, maxBarLength), scaleValue(statistic.Worst, limit, maxBarLength)
			next.LabelX = max(next.MedianLength, next.WorstLength)
		}
		panel.Bars = append(panel.Bars, next)
	}
	c.Height += len(rows) * barPitch
	c.Panels = append(c.Panels, panel)
}
