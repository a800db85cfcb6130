// Package result holds the measurements of a comparison, and summarizes them.
package result

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/kernwick/kernwick/lab/report"
)

// Kernwick is the name of the system that the others are compared with.
const Kernwick = "kernwick"

// Measurement is the outcome of one run. README.md defines the fields.
type Measurement struct {
	SampleCount int                 `json:"samples"`
	P50         report.Milliseconds `json:"p50_ms"`
	P99         report.Milliseconds `json:"p99_ms"`
	P999        report.Milliseconds `json:"p999_ms,omitempty"`
	SteadyP99   report.Milliseconds `json:"steady_p99_ms,omitempty"`
	NormalP50   report.Milliseconds `json:"normal_p50_ms,omitempty"`
	PatchTime   report.Milliseconds `json:"patch_ms,omitempty"`
	LinkLag     report.Milliseconds `json:"link_lag_ms,omitempty"`

	DeliveryCount int `json:"deliveries"`
	PendingCount  int `json:"pending_after_drain"`
	ProcessCount  int `json:"process_count"`

	CPUSeconds         float64 `json:"cpu_s"`
	MachineCPUSeconds  float64 `json:"machine_cpu_s"`
	BrokerCPUSeconds   float64 `json:"broker_cpu_s,omitempty"`
	HarnessCPUSeconds  float64 `json:"harness_cpu_s,omitempty"`
	EmulatorCPUSeconds float64 `json:"emulator_cpu_s,omitempty"`

	ViolationCount int      `json:"violations"`
	Failures       []string `json:"failures,omitempty"`
}

// Case is the conditions under which systems are compared.
type Case struct {
	Workload string `json:"workload"`
	// Layout is a number of nodes per process, or "all".
	Layout string `json:"nodes_per_process"`
}

// Run is one measurement of one system.
type Run struct {
	Case
	System string `json:"system"`
	Repeat int    `json:"repeat"`
	Seed   uint64 `json:"seed"`
	// Error says why the run has no measurement.
	Error string `json:"error,omitempty"`
	Measurement
}

// Statistic summarizes the repeats. The median of an even number is the worse of the middle two.
type Statistic struct {
	Median float64 `json:"median"`
	Worst  float64 `json:"worst"`
}

// Row summarizes the runs of one system in one case that have a measurement.
type Row struct {
	Case
	System                        string    `json:"system"`
	RunCount                      int       `json:"runs"`
	P50                           Statistic `json:"p50_ms"`
	P99                           Statistic `json:"p99_ms"`
	P999                          Statistic `json:"p999_ms,omitzero"`
	SteadyP99                     Statistic `json:"steady_p99_ms,omitzero"`
	NormalP50                     Statistic `json:"normal_p50_ms,omitzero"`
	PatchTime                     Statistic `json:"patch_ms,omitzero"`
	BrokerCPUSeconds              Statistic `json:"broker_cpu_s"`
	DeliveriesPerCPUSecond        Statistic `json:"deliveries_per_cpu_s"`
	DeliveriesPerMachineCPUSecond Statistic `json:"deliveries_per_machine_cpu_s"`
}

// metric is one statistic of a row.
type metric struct {
	title     string
	statistic *Statistic
	getValue  func(*Measurement) float64
	// compare puts the best value first.
	compare func(a, b float64) int
}

func (r *Row) listMetrics() []metric {
	return []metric{
		{"p50 ms", &r.P50, func(m *Measurement) float64 { return float64(m.P50) }, cmp.Compare[float64]},
		{"p99 ms", &r.P99, func(m *Measurement) float64 { return float64(m.P99) }, cmp.Compare[float64]},
		{"p99.9 ms", &r.P999, func(m *Measurement) float64 { return float64(m.P999) }, cmp.Compare[float64]},
		{"Steady p99 ms", &r.SteadyP99, func(m *Measurement) float64 { return float64(m.SteadyP99) }, cmp.Compare[float64]},
		{"Normal p50 ms", &r.NormalP50, func(m *Measurement) float64 { return float64(m.NormalP50) }, cmp.Compare[float64]},
		{"Patch ms", &r.PatchTime, func(m *Measurement) float64 { return float64(m.PatchTime) }, cmp.Compare[float64]},
		{"Broker or gateway CPU-s", &r.BrokerCPUSeconds, func(m *Measurement) float64 { return m.BrokerCPUSeconds }, cmp.Compare[float64]},
		{"Deliveries/CPU-s", &r.DeliveriesPerCPUSecond, func(m *Measurement) float64 { return m.divideDeliveries(m.CPUSeconds) }, compareDescending},
		{"Deliveries/machine CPU-s", &r.DeliveriesPerMachineCPUSecond,
			func(m *Measurement) float64 { return m.divideDeliveries(m.MachineCPUSeconds) }, compareDescending},
	}
}

// Results is the JSON output of a comparison.
type Results struct {
	// CPUCount is the number of cores that the runs could use.
	CPUCount int   `json:"cpu_count"`
	Rows     []Row `json:"summary"`
	Runs     []Run `json:"runs"`
}

// IsInfinite reports whether a latency is that of an unconfirmed message.
func IsInfinite(milliseconds float64) bool { return milliseconds >= float64(report.Infinite) }

// AddRun records run and updates its row. Rows are in the order of their first measurements.
func (r *Results) AddRun(run Run) {
	r.Runs = append(r.Runs, run)
	if run.Error != "" {
		return
	}
	runs := slices.DeleteFunc(slices.Clone(r.Runs), func(other Run) bool {
		return other.Case != run.Case || other.System != run.System || other.Error != ""
	})
	row := Row{Case: run.Case, System: run.System, RunCount: len(runs)}
	for _, metric := range row.listMetrics() {
		var values []float64
		for _, other := range runs {
			values = append(values, metric.getValue(&other.Measurement))
		}
		*metric.statistic = summarizeValues(values, metric.compare)
	}
	if index := slices.IndexFunc(r.Rows, func(other Row) bool { return other.Case == row.Case && other.System == row.System }); index >= 0 {
		r.Rows[index] = row
	} else {
		r.Rows = append(r.Rows, row)
	}
}

func (m *Measurement) divideDeliveries(cpuSeconds float64) float64 {
	if cpuSeconds <= 0 {
		return 0
	}
	return math.Round(float64(m.DeliveryCount) / cpuSeconds)
}

func compareDescending(a, b float64) int { return cmp.Compare(b, a) }

// summarizeValues sorts values with compare, which puts the best first.
func summarizeValues(values []float64, compare func(a, b float64) int) Statistic {
	slices.SortFunc(values, compare)
	return Statistic{Median: values[len(values)/2], Worst: values[len(values)-1]}
}

// GroupRows returns the rows of each case.
func (r *Results) GroupRows() [][]Row {
	var groups [][]Row
	for _, row := range r.Rows {
		if index := slices.IndexFunc(groups, func(group []Row) bool { return group[0].Case == row.Case }); index >= 0 {
			groups[index] = append(groups[index], row)
		} else {
			groups = append(groups, []Row{row})
		}
	}
	return groups
}

// CountProblems returns the number of violations in all runs, and the number of runs without a measurement.
func (r *Results) CountProblems() (violationCount, errorCount int) {
	for _, run := range r.Runs {
		violationCount += run.ViolationCount
		if run.Error != "" {
			errorCount++
		}
	}
	return violationCount, errorCount
}

// Save writes the results to path as JSON.
func (r *Results) Save(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Load reads what Save wrote.
func Load(path string) (*Results, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var results Results
	if err := json.Unmarshal(data, &results); err != nil {
		return nil, fmt.Errorf("results %s: %w", path, err)
	}
	return &results, nil
}
