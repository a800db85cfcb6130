package e2e

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/client"
)

var (
	historyDuration    = flag.Duration("history.duration", 12*time.Minute, "time for which BenchmarkHistory sends the load after its first minute")
	historyPrefillRate = flag.Int("history.prefill", 1500, "publishes per second with which BenchmarkHistory first fills the history, or 0 for none")
	historySiteCount   = flag.Int("history.sites", 10, "sites, of 60, whose gateways run in BenchmarkHistory")
	historySize        = flag.Int("history.size", 1024, "bytes of each payload in BenchmarkHistory")
)

const (
	historyClosureRate = 30
	// With the default retention and history, usualRate keeps this many messages.
	retainedMessageCount, expiredMessageCount = usualRate * 3600, usualRate * 900
)

var quorumPattern = regexp.MustCompile(`counts toward the quorum.* ledger=s00\b`)

var historyVoters = []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}

// historyRun sends fleet-wide messages and closures from s00.
type historyRun struct {
	*benchmarkFleet
	benchmark *testing.B
	// control is another fleet, without history, that gets the same closures. It shows what the machine adds to their latency.
	control *historyRun
	mutex   sync.Mutex
	// latencies has those of the closures since takeLatencies.
	latencies []time.Duration
	failures  []error
	// peakMemory is by the name of the gateway, over all of its runs.
	peakMemory map[string]float64
}

// BenchmarkHistory sends 150 messages a second to all 37,980 members of 60 sites, with default limits, and times closures beside them.
// It then restarts voters. Some gateways and one robot in each zone of s00 run, and all other members are absent.
func BenchmarkHistory(b *testing.B) {
	r := &historyRun{benchmarkFleet: startBenchmarkFleet(b, 60, benchmarkZoneCount), benchmark: b, peakMemory: map[string]float64{}}
	for site := *historySiteCount; site < 60; site++ {
		name := fmt.Sprintf("s%02d-gateway-0000", site)
		r.stopCommand(name, syscall.SIGKILL)
		delete(r.urls, name)
	}
	var err error
	r.api, err = client.New(client.Config{Addresses: []string{r.urls[historyVoters[0]], r.urls[historyVoters[1]], r.urls[historyVoters[2]]}, Token: r.token})
	r.requireSuccess(err)

	r.control = &historyRun{benchmarkFleet: startBenchmarkFleet(b, 1, benchmarkZoneCount)}

	r.runUnderLoad(func() {
		time.Sleep(10 * time.Second)
		latencies, controlLatencies := r.measureMinute()
		r.reportMetric(getPercentileMillis(latencies, 99), "first-p99-ms")
		r.reportMetric(getPercentileMillis(controlLatencies, 99), "first-control-p99-ms")
	})
	if *historyPrefillRate > 0 {
		r.prefillHistory()
	}
	r.runUnderLoad(r.measureSteadyState)
	r.reportMetric(float64(len(r.failures)), "failures")
	r.runUnderLoad(func() {
		r.measureReturn("restart", func(string) {})
		r.measureReturn("outage", func(string) { time.Sleep(90 * time.Second) })
	})
	r.measurePowerCut()
	r.reportPeakMemory("restart")
	r.runUnderLoad(func() {
		r.measureReturn("wipe", func(name string) { r.runCommandLine("rm -r machines/" + name + "/data") })
	})
	r.reportPeakMemory("wipe")
	b.ReportMetric(0, "ns/op")
	if len(r.failures) > 0 {
		b.Errorf("%d requests failed, the first with: %v", len(r.failures), r.failures[0])
	}
}

// reportMetric also prints the value at once, since a run may take hours.
func (r *historyRun) reportMetric(value float64, unit string) {
	fmt.Printf("%s %.1f %s\n", time.Now().Format(time.TimeOnly), value, unit)
	r.benchmark.ReportMetric(value, unit)
}

func makeHistoryPayload() []byte {
	payload := make([]byte, *historySize)
	_, _ = rand.Read(payload)
	return payload
}

func (r *historyRun) publishNotice(index int, to string, retention time.Duration) error {
	return getError(r.api.Publish(r.Context(), client.Publication{
		Sender: fmt.Sprint("s00/notices", index%6), To: to, Retention: retention, Payload: makeHistoryPayload(),
	}))
}

func (r *historyRun) confirmClosure(index int, retention time.Duration) error {
	zone := formatZone(index % benchmarkZoneCount)
	status, err := r.api.Publish(r.Context(), client.Publication{
		Sender: "s00/closures", Priority: "safety", To: "site=s00,class=robot,zone=" + zone, Threshold: "1", Subject: zone,
		Retention: retention, Payload: makeHistoryPayload(),
	})
	if err != nil {
		return err
	}
	return getError(r.api.Wait(r.Context(), status.ID, client.LevelDelivered, time.Minute))
}

func (r *historyRun) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failures = append(r.failures, err)
	}
}

// runUnderLoad sends an open-loop load while run runs. Each latency counts from its scheduled time.
func (r *historyRun) runUnderLoad(run func()) {
	ctx, stop := context.WithCancel(r.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer stop()
	calls.Go(func() {
		for index, startedAt := 0, time.Now(); ctx.Err() == nil; index++ {
			dueAt := startedAt.Add(time.Duration(index) * time.Second / usualRate)
			time.Sleep(time.Until(dueAt))
			calls.Go(func() { r.recordFailure(r.publishNotice(index, "site", 0)) })
			if index%(usualRate/historyClosureRate) != 0 {
				continue
			}
			calls.Go(func() { r.timeClosure(index*historyClosureRate/usualRate, dueAt, 0) })
			calls.Go(func() { r.control.timeClosure(index*historyClosureRate/usualRate, dueAt, time.Minute) })
		}
	})
	run()
}

func (r *historyRun) timeClosure(index int, dueAt time.Time, retention time.Duration) {
	r.recordFailure(r.confirmClosure(index, retention))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies = append(r.latencies, time.Since(dueAt))
}

func (r *historyRun) takeLatencies() (latencies []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies, r.latencies = r.latencies, nil
	return latencies
}

func (r *historyRun) measureMinute() (latencies, controlLatencies []time.Duration) {
	r.takeLatencies()
	r.control.takeLatencies()
	time.Sleep(time.Minute)
	latencies, controlLatencies = r.takeLatencies(), r.control.takeLatencies()
	site, err := r.api.GetSite(r.Context(), "s00")
	r.requireSuccess(err)
	if !site.Quorum {
		r.Errorf("site s00 has no quorum at %s", time.Now().Format(time.TimeOnly))
		return latencies, controlLatencies
	}
	fmt.Printf("%s closure p50 %.1f ms, p99 %.1f ms (control: %.1f, %.1f); %d retained messages; term %d; the leader has %d MiB\n", time.Now().Format(time.TimeOnly),
		getPercentileMillis(latencies, 50), getPercentileMillis(latencies, 99), getPercentileMillis(controlLatencies, 50), getPercentileMillis(controlLatencies, 99),
		site.RetainedMessages, site.Term, r.readProcessNumber(site.Leader, "status", `VmRSS:\s*(\d+)`)/1024)
	return latencies, controlLatencies
}

func (r *historyRun) measureSteadyState() {
	var all, allControl []time.Duration
	var percentiles []float64
	for range max(*historyDuration/time.Minute, 1) {
		latencies, controlLatencies := r.measureMinute()
		all, allControl = append(all, latencies...), append(allControl, controlLatencies...)
		percentiles = append(percentiles, getPercentileMillis(latencies, 99))
	}
	r.reportMetric(getPercentileMillis(all, 99), "later-p99-ms")
	r.reportMetric(getPercentileMillis(allControl, 99), "later-control-p99-ms")
	r.reportMetric(slices.Max(percentiles), "worst-minute-p99-ms")
	r.reportPeakMemory("steady")
}

// prefillHistory publishes the messages of 75 minutes, with retentions that end at the usual rate once it has finished.
// They go to all sites, but not to robots, whose links are too slow for that rate.
func (r *historyRun) prefillHistory() {
	const count = retainedMessageCount + expiredMessageCount
	interval, startedAt := time.Second/time.Duration(*historyPrefillRate), time.Now()
	var lastIndex atomic.Int64
	var workers sync.WaitGroup
	for range fillConcurrency {
		workers.Go(func() {
			for index := lastIndex.Add(1); index <= count; index = lastIndex.Add(1) {
				time.Sleep(time.Until(startedAt.Add(time.Duration(index) * interval)))
				retention := time.Second
				if index > expiredMessageCount {
					retention = max(retention, time.Until(startedAt.Add(count*interval+time.Duration(index-expiredMessageCount)*time.Second/usualRate)))
				}
				r.recordFailure(r.publishNotice(int(index), "class!=robot", retention))
			}
		})
	}
	workers.Wait()
	r.reportMetric(count/time.Since(startedAt).Seconds(), "prefill/s")
}

// evictFiles removes the data of a gateway from the page cache, as a reboot does.
func (r *historyRun) evictFiles(name string) {
	paths, err := filepath.Glob(filepath.Join(r.directory, "machines", name, "data", "*"))
	r.requireSuccess(err)
	for _, path := range paths {
		file, err := os.Open(path)
		r.requireSuccess(err)
		r.requireSuccess(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		r.requireSuccess(file.Close())
	}
}

// measureReturn kills a follower, and reports the time from its next start until it votes, and until it has every payload and audit event.
func (r *historyRun) measureReturn(label string, duringOutage func(name string)) {
	_, follower := r.findRoles()
	r.recordPeakMemory()
	r.stopCommand(follower, syscall.SIGKILL)
	r.evictFiles(follower)
	time.Sleep(3 * time.Second)
	duringOutage(follower)
	startedAt := time.Now()
	r.takeLatencies()
	logOffset := len(r.readLog(follower))
	r.startDiscardingNode(follower)
	reportTimeUntil := func(unit string, isMet func() bool) {
		for time.Since(startedAt) < 5*time.Minute && !isMet() {
			time.Sleep(50 * time.Millisecond)
		}
		r.reportMetric(time.Since(startedAt).Seconds(), label+unit)
	}
	reportTimeUntil("-votes-s", func() bool { return quorumPattern.MatchString(r.readLog(follower)[logOffset:]) })
	reportTimeUntil("-complete-s", func() bool { return r.isVoting(follower) })
	time.Sleep(20 * time.Second)
	r.reportMetric(slices.Max(r.takeLatencies()).Seconds()*1000, label+"-longest-closure-ms")
}

// measurePowerCut reports the time from the start of all voters until each zone has confirmed a closure.
func (r *historyRun) measurePowerCut() {
	r.recordPeakMemory()
	for _, name := range historyVoters {
		r.stopCommand(name, syscall.SIGKILL)
		r.evictFiles(name)
	}
	time.Sleep(3 * time.Second)
	startedAt := time.Now()
	for _, name := range historyVoters {
		r.startDiscardingNode(name)
	}
	var closures sync.WaitGroup
	for zone := range benchmarkZoneCount {
		closures.Go(func() {
			// The client does not retry while no gateway listens.
			for r.confirmClosure(zone, 0) != nil && time.Since(startedAt) < time.Minute {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	closures.Wait()
	r.reportMetric(time.Since(startedAt).Seconds(), "power-cut-closures-s")
	r.runUnderLoad(func() {
		status, err := r.api.Publish(r.Context(), client.Publication{Sender: "s00/probes", To: "class=gateway", Threshold: fmt.Sprint(len(r.urls))})
		r.requireSuccess(err)
		r.recordFailure(r.waitForDeliveredCount(status.ID, len(r.urls), 5*time.Minute))
		r.reportMetric(time.Since(startedAt).Seconds(), "power-cut-all-sites-s")
		time.Sleep(20 * time.Second)
	})
}

// waitForDeliveredCount also counts the targets in sites without a quorum, whose receipts meet no threshold.
func (r *historyRun) waitForDeliveredCount(id string, expected int, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		status, err := r.api.GetStatus(r.Context(), id, client.LevelDelivered)
		if err != nil || status.Required.Delivered >= expected {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("message %s has %d delivered targets after %v, expected %d", id, status.Required.Delivered, timeout, expected)
		}
	}
}

func (r *historyRun) recordPeakMemory() {
	for name := range r.urls {
		r.peakMemory[name] = max(r.peakMemory[name], r.readPeakMemory(name))
	}
}

// reportPeakMemory reports the highest resident size so far of a voter, and of the gateway of another site.
func (r *historyRun) reportPeakMemory(label string) {
	r.recordPeakMemory()
	peaks := map[bool]float64{}
	for name, peak := range r.peakMemory {
		isVoter := slices.Contains(historyVoters, name)
		peaks[isVoter] = max(peaks[isVoter], peak)
	}
	r.reportMetric(peaks[true], label+"-voter-MiB")
	r.reportMetric(peaks[false], label+"-other-MiB")
}
