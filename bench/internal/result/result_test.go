package result

import (
	"testing"

	"github.com/kernwick/kernwick/lab/report"
)

func buildRun(workload, system string, p99, patchTime report.Milliseconds, cpuSeconds float64) Run {
	return Run{Case: Case{workload, "1"}, System: system, Measurement: Measurement{P99: p99, PatchTime: patchTime, DeliveryCount: 1200, CPUSeconds: cpuSeconds}}
}

func TestRowHasTheMedianAndTheWorstRun(t *testing.T) {
	var results Results
	results.AddRun(buildRun("b", "nats", 30, 0, 1))
	results.AddRun(Run{Case: Case{"b", "1"}, System: "nats", Error: "no broker"})
	results.AddRun(buildRun("b", "nats", report.Infinite, 0, 2))
	if actual := results.Rows[0].DeliveriesPerCPUSecond.Median; actual != 600 {
		t.Errorf("median of two runs = %v, expected the worse one, 600", actual)
	}
	results.AddRun(buildRun("b", "nats", 10, 0, 3))
	row := results.Rows[0]
	if len(results.Rows) != 1 || row.RunCount != 3 || row.P99.String() != "30 (unconfirmed)" || row.DeliveriesPerCPUSecond != (Statistic{600, 400}) {
		t.Errorf("rows = %+v", results.Rows)
	}
}

func TestSummaryComparesWithTheBestPeerThatConfirmedEverything(t *testing.T) {
	var results Results
	for _, run := range []Run{
		buildRun("c", Kernwick, 100, 4000, 1), buildRun("c", "nats", 250, 8000, 9), buildRun("c", "mosquitto", 300, 7000, 1),
		buildRun("b", "mosquitto", report.Infinite, 0, 1), buildRun("b", "nats", 50, 0, 8), buildRun("b", "nats-batched", 150, 0, 4),
		buildRun("b", Kernwick, 75, 0, 2), buildRun("a", Kernwick, 1, 0, 1), {Error: "no broker"},
	} {
		results.AddRun(run)
	}
	expected := "c/1 best_peer=nats p99_ratio=0.40 patch_ratio=0.50; " +
		"b/1 best_peer=nats-batched p99_ratio=0.50 deliveries_per_cpu_s_ratio=2.00; violations=0 errors=1"
	if actual := results.FormatSummary(); actual != expected {
		t.Errorf("summary = %q, expected %q", actual, expected)
	}
}
