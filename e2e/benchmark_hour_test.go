package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

var hourMessageCount = flag.Int("messages", 675_000, "messages that BenchmarkFullHour publishes; the default is 75 minutes at 150 per second")

const (
	// The rates are in publishes per second.
	usualRate, peakRate = 150, 1500
	phaseDuration       = 20 * time.Second
	fillConcurrency     = 128
	benchmarkSenders    = 32
)

// publishRandomMessage sends 256 to 2,047 new bytes to the robots of a zone, half of the time as a closure.
func (f *benchmarkFleet) publishRandomMessage() error {
	zone, payload := formatZone(rand.IntN(benchmarkZoneCount)), make([]byte, 256+rand.IntN(1792))
	for i := range payload[:32] {
		payload[i] = byte(rand.Uint32())
	}
	sender := rand.IntN(benchmarkSenders)
	publication := client.Publication{Sender: fmt.Sprintf("s00/sender-%d", sender), To: "class=robot,zone=" + zone, Payload: payload}
	if sender%2 == 0 {
		publication.Priority, publication.Subject = "safety", zone
	}
	return getError(f.api.Publish(f.Context(), publication))
}

// measureOpenLoop counts each latency from its scheduled time.
func (f *benchmarkFleet) measureOpenLoop(b *testing.B, label string, rate int) (publishCount int) {
	latencies := make([]time.Duration, rate*int(phaseDuration/time.Second))
	var group sync.WaitGroup
	failures := make([]error, len(latencies))
	dueAt, cpuBefore := time.Now(), f.readGatewayCPU()
	for i := range latencies {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
		time.Sleep(time.Until(dueAt))
		scheduledAt := dueAt
		group.Go(func() {
			failures[i] = f.publishRandomMessage()
			latencies[i] = time.Since(scheduledAt)
		})
	}
	group.Wait()
	f.requireSuccess(cmp.Or(failures...))
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, label+"-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, label+"-p99-ms")
	b.ReportMetric((f.readGatewayCPU()-cpuBefore).Seconds()*1e6/float64(len(latencies)), label+"-cpu-us/publish")
	return len(latencies)
}

func (f *benchmarkFleet) publishClosedLoop(count int) (perSecond float64) {
	var remaining atomic.Int64
	remaining.Store(int64(count))
	var group sync.WaitGroup
	failures := make([]error, fillConcurrency)
	startedAt := time.Now()
	for i := range failures {
		group.Go(func() {
			for failures[i] == nil && remaining.Add(-1) >= 0 {
				failures[i] = f.publishRandomMessage()
			}
		})
	}
	group.Wait()
	f.requireSuccess(cmp.Or(failures...))
	return float64(count) / time.Since(startedAt).Seconds()
}

// readProcessNumber returns the first group of pattern in a file of the process under /proc.
func (f *benchmarkFleet) readProcessNumber(name, file, pattern string) int64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", f.processes[name].command.Process.Pid, file))
	f.requireSuccess(err)
	number, err := strconv.ParseInt(string(regexp.MustCompile(pattern).FindSubmatch(text)[1]), 10, 64)
	f.requireSuccess(err)
	return number
}

// readPeakMemory returns the highest resident size so far in MiB, which includes the shared pages of the binary.
func (f *benchmarkFleet) readPeakMemory(name string) float64 {
	return float64(f.readProcessNumber(name, "status", `VmHWM:\s*(\d+)`)) / 1024
}

func (f *benchmarkFleet) readGatewayCPU() (total time.Duration) {
	const tick = 10 * time.Millisecond
	for name := range f.urls {
		total += tick * time.Duration(f.readProcessNumber(name, "stat", `\)(?: \S+){11} (\d+)`)+f.readProcessNumber(name, "stat", `\)(?: \S+){12} (\d+)`))
	}
	return total
}

// measureRestart kills gateways, calls duringOutage, and reports the time until they are ready and vote again.
func (f *benchmarkFleet) measureRestart(b *testing.B, label string, duringOutage func(), names ...string) {
	for _, name := range names {
		f.stopCommand(name, syscall.SIGKILL)
	}
	duringOutage()
	startedAt := time.Now()
	var group sync.WaitGroup
	for _, name := range names {
		f.startDiscardingNode(name)
		group.Go(func() {
			for time.Since(startedAt) < 3*commandTimeout && (!f.isReady(name) || !f.isVoting(name)) {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	group.Wait()
	b.ReportMetric(time.Since(startedAt).Seconds(), label+"-s")
	f.publishClosedLoop(1000)
	b.ReportMetric(f.readPeakMemory(names[0]), label+"-peak-MiB")
}

func (f *benchmarkFleet) isVoting(name string) bool {
	site, err := f.api.GetSite(f.Context(), "s00")
	return err == nil && site.Quorum && slices.ContainsFunc(site.Voters, func(voter client.Voter) bool {
		return voter.Name == name && voter.Reachable && !voter.Recovering && voter.Lag < 100
	})
}

// BenchmarkFullHour publishes at ten times the usual rate to an empty site and to a full one, and then restarts its gateways.
// One robot runs in each of 5 zones, so every message stays pending.
func BenchmarkFullHour(b *testing.B) {
	for b.Loop() {
		f := startBenchmarkFleet(b, 1, 5)
		leader, follower := f.findRoles()
		f.selectGateway(leader)
		peakCount := f.measureOpenLoop(b, "empty-1500", peakRate)
		b.ReportMetric(f.publishClosedLoop(max(*hourMessageCount-3*peakCount, 1)), "publishes/s")
		f.measureOpenLoop(b, "full-150", usualRate)
		f.measureOpenLoop(b, "full-1500", peakRate)
		b.ReportMetric(f.readPeakMemory(leader), "leader-peak-MiB")
		b.ReportMetric(f.readPeakMemory(follower), "follower-peak-MiB")
		f.measureRestart(b, "restart", func() {}, follower)
		f.measureRestart(b, "outage", func() { f.publishClosedLoop(peakCount) }, follower)
		f.measureRestart(b, "empty-disk", func() { f.runCommandLine("rm -r machines/" + follower + "/data") }, follower)
		b.ReportMetric(f.readPeakMemory(leader), "serving-peak-MiB")
		f.measureRestart(b, "cold-start", func() {}, "s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002")
		b.ReportMetric(0, "ns/op")
	}
}
