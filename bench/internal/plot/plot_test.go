package plot

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/lab/report"
)

func checkSVG(t *testing.T, draw func(io.Writer) error, expectedParts ...string) {
	t.Helper()
	var svg bytes.Buffer
	if err := draw(&svg); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal(svg.Bytes(), new(struct{})); err != nil {
		t.Errorf("invalid XML: %v", err)
	}
	for _, expected := range expectedParts {
		if !strings.Contains(svg.String(), expected) {
			t.Errorf("%q is missing from:\n%s", expected, &svg)
		}
	}
}

func TestComparisonScalesToTheWorstFiniteValue(t *testing.T) {
	infinite := float64(report.Infinite)
	results := &result.Results{Rows: []result.Row{
		{System: result.Kernwick, P99: result.Statistic{Median: 100, Worst: 200}},
		{System: "<a&b>", P99: result.Statistic{Median: infinite, Worst: infinite}},
	}}
	checkSVG(t, func(output io.Writer) error { return DrawComparison(output, results) },
		`width="220"`, "M220 11H440", "100 (200)", "unconfirmed", "&lt;a&amp;b&gt;")
}

func TestSeriesClipsInfinityAndShadesFaults(t *testing.T) {
	labReport := &report.Report{
		Series: []report.Second{
			{Second: 0, ClosureP50: 30, ClosureP99: 60}, {Second: 1}, {Second: 4, ClosureP50: 15, ClosureP99: report.Infinite},
		},
		Faults: []report.Fault{{Action: "kill", Start: 1000, End: report.Infinite}},
	}
	checkSVG(t, func(output io.Writer) error { return DrawSeries(output, labReport, "title") },
		`points="67,130 603,195 "`, `points="67,0 603,0 "`, "∞", `x="134" width="536"`)
}

func TestEmptyInputIsAnError(t *testing.T) {
	if DrawComparison(io.Discard, &result.Results{}) == nil || DrawSeries(io.Discard, &report.Report{}, "") == nil {
		t.Error("an empty input was drawn")
	}
}
