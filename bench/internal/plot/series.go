package plot

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/lab/report"
)

// The geometry of the line chart, in pixels. series.svg.tmpl has the rest.
const (
	seriesWidth  = 670
	seriesHeight = 260
	// Fault labels take these rows in turn, so that those of close faults do not overlap.
	faultLabelRowCount = 6
	faultLabelPitch    = 13
)

const (
	maxTimeStepCount    = 12
	maxLatencyStepCount = 6
)

type lineChart struct {
	Title                   string
	Width, Height           int
	TimeTicks, LatencyTicks []tick
	// P50 and P99 are the points of polylines.
	P50, P99 string
	// UnconfirmedXs marks the seconds whose p99 is infinite.
	UnconfirmedXs []int
	Faults        []faultBand
}

type tick struct{ Position, Value int }

type faultBand struct {
	X, Width, LabelY int
	Action           string
}

// DrawSeries draws the closure latency of each second of a lab run, and shades its faults.
func DrawSeries(output io.Writer, labReport *report.Report, title string) error {
	seconds := slices.DeleteFunc(slices.Clone(labReport.Series), func(second report.Second) bool { return second.ClosureP99 == 0 })
	if len(seconds) == 0 {
		return errors.New(`"series" has no second with a closure, expected the report of a scenario with safety traffic`)
	}
	maxLatency := 1.0
	for _, second := range seconds {
		for _, latency := range []report.Milliseconds{second.ClosureP50, second.ClosureP99} {
			if latency < report.Infinite {
				maxLatency = max(maxLatency, float64(latency))
			}
		}
	}
	duration := float64(seconds[len(seconds)-1].Second + 1)
	latencyStep := chooseTickStep(maxLatency, maxLatencyStepCount)
	latencyLimit := math.Ceil(maxLatency/float64(latencyStep)) * float64(latencyStep)
	scaleTime := func(at float64) int { return scaleValue(at, duration, seriesWidth) }
	scaleLatency := func(latency float64) int { return seriesHeight - scaleValue(latency, latencyLimit, seriesHeight) }

	chart := lineChart{
		Title: title, Width: seriesWidth, Height: seriesHeight,
		TimeTicks:    listTicks(duration, chooseTickStep(duration, maxTimeStepCount), scaleTime),
		LatencyTicks: listTicks(latencyLimit, latencyStep, scaleLatency),
	}
	for _, second := range seconds {
		x := scaleTime(float64(second.Second) + 0.5)
		chart.P50 += fmt.Sprintf("%d,%d ", x, scaleLatency(float64(second.ClosureP50)))
		chart.P99 += fmt.Sprintf("%d,%d ", x, scaleLatency(float64(second.ClosureP99)))
		if result.IsInfinite(float64(second.ClosureP99)) {
			chart.UnconfirmedXs = append(chart.UnconfirmedXs, x)
		}
	}
	for index, fault := range labReport.Faults {
		start, end := scaleTime(float64(fault.Start)/1000), scaleTime(float64(fault.End)/1000)
		chart.Faults = append(chart.Faults, faultBand{start, max(1, end-start), (index%faultLabelRowCount + 1) * faultLabelPitch, fault.Action})
	}
	return templates.ExecuteTemplate(output, "series.svg.tmpl", chart)
}

func listTicks(limit float64, step int, scale func(float64) int) []tick {
	var ticks []tick
	for value := 0; float64(value) <= limit; value += step {
		ticks = append(ticks, tick{scale(float64(value)), value})
	}
	return ticks
}
