package e2e

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var backupMessageCount = flag.Int64("backup.messages", retainedMessageCount, "messages that BenchmarkBackup publishes before the backup")

// BenchmarkBackup times closures under the usual load before, during and after a backup of a site with a large history.
// The same closures in a fleet without a backup show what the machine adds. It also times the command events on the small and the large log.
func BenchmarkBackup(b *testing.B) {
	r := &historyRun{benchmarkFleet: startBenchmarkFleet(b, 1, benchmarkZoneCount), benchmark: b, peakMemory: map[string]float64{}}
	r.control = &historyRun{benchmarkFleet: startBenchmarkFleet(b, 1, benchmarkZoneCount)}
	timeEvents := func(size string) {
		for label, arguments := range map[string]string{"default": "", "all": "--kind all --json", "now": "--after now"} {
			startedAt := time.Now()
			r.runCommandLine("kernwick events " + arguments + " | wc -l")
			r.reportMetric(time.Since(startedAt).Seconds()*1000, "events-"+size+"-"+label+"-ms")
		}
	}
	timeEvents("small")
	var lastIndex atomic.Int64
	var workers sync.WaitGroup
	for range fillConcurrency {
		workers.Go(func() {
			for index := lastIndex.Add(1); index <= *backupMessageCount; index = lastIndex.Add(1) {
				r.recordFailure(r.publishNotice(int(index), "class!=robot", 0))
			}
		})
	}
	workers.Wait()
	measurePhase := func(label string, run func()) {
		r.takeLatencies()
		r.control.takeLatencies()
		startedAt := time.Now()
		run()
		r.reportMetric(time.Since(startedAt).Seconds(), label+"-s")
		for prefix, latencies := range map[string][]time.Duration{label: r.takeLatencies(), label + "-control": r.control.takeLatencies()} {
			r.reportMetric(getPercentileMillis(latencies, 50), prefix+"-p50-ms")
			r.reportMetric(getPercentileMillis(latencies, 99), prefix+"-p99-ms")
			r.reportMetric(slices.Max(latencies).Seconds()*1000, prefix+"-max-ms")
		}
		r.reportPeakMemory(label)
	}
	r.runUnderLoad(func() {
		time.Sleep(5 * time.Second)
		measurePhase("before", func() { time.Sleep(15 * time.Second) })
		measurePhase("backup", func() {
			// A backup can outlast commandTimeout.
			output, err := r.newCommand(b.Context(), "kernwick sites backup s00 --output site.kwx").CombinedOutput()
			b.Logf("%s", output)
			r.requireSuccess(err)
		})
		measurePhase("after", func() { time.Sleep(10 * time.Second) })
	})
	timeEvents("large")
	b.ReportMetric(0, "ns/op")
	if len(r.failures) > 0 {
		b.Errorf("%d requests failed, the first with: %v", len(r.failures), r.failures[0])
	}
}
