package e2e

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

var (
	overloadBinary = flag.String("overload.binary", "kernwick", "the binary whose nodes BenchmarkOverload and the test of an overloaded site measure")
	floodRate      = flag.Int("overload.rate", 3000, "publishes per second of a flood")
	outageDuration = flag.Duration("overload.outage", 5*time.Minute, "the time without a quorum")
)

const overloadZoneCount, watcherCount = 5, 15_000

// overloadedSite is a lab cluster under a constant 70 closures and 80 normal publishes per second.
type overloadedSite struct {
	*shell
	benchmark *testing.B
	config    client.Config
	// processIDs is by gateway name.
	processIDs map[string]int

	mutex sync.Mutex
	phase *overloadPhase
}

// overloadPhase has the results of the requests that were due in it. overloadedSite.mutex guards it.
type overloadPhase struct {
	name     string
	duration time.Duration
	// closures has the times from publish to complete or to a failure, and updates those to acceptance or to a failure.
	closures, updates []time.Duration
	failureCount      int
}

// BenchmarkOverload times closures before, during and after three kinds of overload. The phase "after" starts 5 s after
// the overload ends. Run it with -benchtime 1x under taskset; journal/decisions/admission.md has results.
func BenchmarkOverload(b *testing.B) {
	for _, flood := range [][2]string{{"site-flood", "site=s00,class!=gateway"}, {"ledger-flood", "name=s00-gateway-0002"}} {
		b.Run(flood[0], func(b *testing.B) {
			site := startOverloadedSite(b)
			site.measureOverload(15*time.Second, func(ctx context.Context) { site.runGenerator(ctx, flood[1]) })
		})
	}
	b.Run("outage", func(b *testing.B) {
		site := startOverloadedSite(b)
		site.measureOverload(*outageDuration, site.pauseFollowers)
	})
	b.Run("watchers", func(b *testing.B) {
		site := startOverloadedSite(b)
		site.measureOverload(20*time.Second, func(ctx context.Context) { site.runGenerator(ctx, "") })
	})
}

func startOverloadedSite(b *testing.B) *overloadedSite {
	s := &overloadedSite{shell: installBinary(b), benchmark: b, processIDs: map[string]int{}, phase: &overloadPhase{}}
	scenario, err := filepath.Abs("testdata/overload.yaml")
	s.requireSuccess(err)
	binaryPath := strings.TrimSpace(s.runCommandLine("command -v " + *overloadBinary))
	b.Cleanup(func() { s.requireSuccess(exec.Command(binaryPath, "lab", "down", "--dir", s.directory+"/lab").Run()) })
	s.runCommandLine(fmt.Sprintf("%q lab up %q --dir lab", binaryPath, scenario))
	for _, node := range s.readCluster("lab") {
		if node.API != "" {
			s.processIDs[node.Name] = node.PID
		}
	}
	return s
}

type clusterNode struct {
	Name, API string
	PID       int
}

// readCluster directs the clients to the gateways of a lab cluster, and returns all its nodes.
func (s *overloadedSite) readCluster(directory string) []clusterNode {
	cluster := decodeOutput[struct {
		Token string
		Nodes []clusterNode
	}](s.shell, s.runCommandLine("cat "+directory+"/cluster.json"))
	s.config.Token = cluster.Token
	for _, node := range cluster.Nodes {
		if node.API != "" {
			s.config.Addresses = append(s.config.Addresses, node.API)
		}
	}
	return cluster.Nodes
}

func (s *overloadedSite) newClient(retryTimeout time.Duration) *client.Client {
	config := s.config
	config.RetryTimeout = retryTimeout
	api, err := client.New(config)
	s.requireSuccess(err)
	s.Cleanup(api.Close)
	return api
}

func (s *overloadedSite) getSite() *client.Site {
	site, err := s.newClient(0).GetSite(s.Context(), "s00")
	s.requireSuccess(err)
	return site
}

// sendAtRate calls send rate times per second until ctx is done, however long the calls take, and then record under the mutex.
func (s *overloadedSite) sendAtRate(ctx context.Context, rate int, send func(index int) error, record func(*overloadPhase, time.Duration, error)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for index, startedAt := 0, time.Now(); ctx.Err() == nil; index++ {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueAt))
		s.mutex.Lock()
		phase := s.phase
		s.mutex.Unlock()
		calls.Go(func() {
			err := send(index)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			record(phase, time.Since(dueAt), err)
		})
	}
}

func newZonePublication(sender, priority string, index int) client.Publication {
	zone := formatZone(index % overloadZoneCount)
	return client.Publication{Sender: sender, Priority: priority, To: "site=s00,class=robot,zone=" + zone, Subject: zone, Payload: []byte(strings.Repeat(rand.Text(), 39))}
}

func (p *overloadPhase) addLatency(latencies *[]time.Duration, latency time.Duration, err error) {
	*latencies = append(*latencies, latency)
	if err != nil {
		p.failureCount++
	}
}

func (s *overloadedSite) sendClosures(ctx context.Context) {
	api := s.newClient(0)
	s.sendAtRate(ctx, 70, func(index int) error {
		status, err := api.Publish(s.Context(), newZonePublication(fmt.Sprint("s00/closures", index%2), "safety", index))
		if err != nil {
			return err
		}
		return getError(api.Wait(s.Context(), status.ID, client.LevelDelivered, time.Minute))
	}, func(phase *overloadPhase, latency time.Duration, err error) {
		phase.addLatency(&phase.closures, latency, err)
	})
}

func (s *overloadedSite) sendUpdates(ctx context.Context) {
	api := s.newClient(0)
	s.sendAtRate(ctx, 80, func(index int) error {
		return getError(api.Publish(s.Context(), newZonePublication(fmt.Sprint("s00/updates", index%8), "normal", index)))
	}, func(phase *overloadPhase, latency time.Duration, err error) {
		phase.addLatency(&phase.updates, latency, err)
	})
}

func (s *overloadedSite) pauseFollowers(ctx context.Context) {
	leader := s.getSite().Leader
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for name, processID := range s.processIDs {
			if name != leader {
				s.requireSuccess(syscall.Kill(processID, signal))
			}
		}
		<-ctx.Done()
	}
}

func (s *overloadedSite) measureOverload(duration time.Duration, overload func(context.Context)) {
	ctx, stopLoad := context.WithCancel(s.Context())
	defer stopLoad()
	var load sync.WaitGroup
	load.Go(func() { s.sendClosures(ctx) })
	load.Go(func() { s.sendUpdates(ctx) })
	time.Sleep(2 * time.Second)
	firstTerm := s.getSite().Term
	phases := []*overloadPhase{{name: "before", duration: 5 * time.Second}, {name: "during", duration: duration}, {name: "recovery", duration: 5 * time.Second}, {name: "after", duration: 5 * time.Second}}
	endsAt := time.Now()
	for _, phase := range phases {
		time.AfterFunc(time.Until(endsAt), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.phase = phase
		})
		endsAt = endsAt.Add(phase.duration)
	}
	time.Sleep(phases[0].duration)
	overloadCtx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	overload(overloadCtx)
	time.Sleep(time.Until(endsAt))
	stopLoad()
	load.Wait()
	for _, phase := range phases {
		s.benchmark.ReportMetric(getPercentileMillis(phase.closures, 50), phase.name+"/closure-p50-ms")
		s.benchmark.ReportMetric(getPercentileMillis(phase.closures, 99), phase.name+"/closure-p99-ms")
		s.benchmark.ReportMetric(getPercentileMillis(phase.updates, 99), phase.name+"/update-p99-ms")
		if phase.failureCount > 0 {
			s.benchmark.ReportMetric(float64(phase.failureCount), phase.name+"/failures")
		}
	}
	s.benchmark.ReportMetric(float64(s.getSite().Term-firstTerm), "elections")
	s.benchmark.ReportMetric(0, "ns/op")
}

func getPercentileMillis(samples []time.Duration, percent int) float64 {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[len(samples)*percent/100].Seconds() * 1000
}
