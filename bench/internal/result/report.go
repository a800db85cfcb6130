package result

import (
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/report"
)

// ExtractLatencies returns a measurement with the latencies and the delivery counts of labReport.
func ExtractLatencies(labReport *report.Report, w *workload.Workload) Measurement {
	m := Measurement{
		P50: labReport.BroadcastP50, P99: labReport.BroadcastP99, PatchTime: labReport.MaxBulkDelay,
		DeliveryCount: labReport.Deliveries, PendingCount: labReport.PendingAfterDrain,
	}
	if w.HasPriority(message.Safety) {
		m.P50, m.P99, m.P999 = labReport.ClosureP50, labReport.ClosureP99, labReport.ClosureP999
		m.SampleCount, m.SteadyP99, m.NormalP50 = labReport.ClosureSamples, labReport.SteadyClosureP99, labReport.BroadcastP50
		return m
	}
	for _, traffic := range w.Scenario.Traffic {
		if latencies := labReport.Traffic[traffic.Name]; traffic.Priority == message.Normal {
			m.SampleCount += latencies.Publishes - latencies.WithoutHealthyDevice
		}
	}
	return m
}
