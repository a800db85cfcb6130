package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

const generatorVariable = "KERNWICK_OVERLOAD_GENERATOR"

// generatorOptions describes a flood, or watchers if FloodSelector is empty.
type generatorOptions struct {
	Addresses                         []string
	Token, FloodSelector, MetricsPath string
	Deadline                          time.Time
}

// runGenerator makes the overload in a child process, whose goroutines cannot delay the measured requests.
func (s *overloadedSite) runGenerator(ctx context.Context, floodSelector string) {
	options := generatorOptions{Addresses: s.config.Addresses, Token: s.config.Token, FloodSelector: floodSelector, MetricsPath: filepath.Join(s.directory, "metrics.json")}
	options.Deadline, _ = ctx.Deadline()
	encoded, err := json.Marshal(options)
	s.requireSuccess(err)
	child := exec.CommandContext(s.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkGenerator$", "-test.benchtime=1x", fmt.Sprint("-overload.rate=", *floodRate))
	child.Env = append(os.Environ(), generatorVariable+"="+string(encoded))
	if output, err := child.CombinedOutput(); err != nil {
		s.Fatalf("generator: %v\n%s", err, output)
	}
	for unit, value := range decodeOutput[map[string]float64](s.shell, s.runCommandLine("cat metrics.json")) {
		s.benchmark.ReportMetric(value, unit)
	}
}

func BenchmarkGenerator(b *testing.B) {
	if os.Getenv(generatorVariable) == "" {
		b.Skip("runs only as the child process of BenchmarkOverload")
	}
	s := &overloadedSite{shell: &shell{TB: b}}
	options := decodeOutput[generatorOptions](s.shell, os.Getenv(generatorVariable))
	s.config = client.Config{Addresses: options.Addresses, Token: options.Token}
	ctx, cancel := context.WithDeadline(b.Context(), options.Deadline)
	defer cancel()
	var metrics map[string]float64
	if options.FloodSelector != "" {
		metrics = s.floodTargets(ctx, options.FloodSelector)
	} else {
		metrics = s.watchClearances(ctx)
	}
	encoded, err := json.Marshal(metrics)
	s.requireSuccess(err)
	s.requireSuccess(os.WriteFile(options.MetricsPath, encoded, 0o600))
}

// floodTargets gives each publish up after a second, so that refusals do not lower the rate.
func (s *overloadedSite) floodTargets(ctx context.Context, selector string) map[string]float64 {
	acceptedCount, startedAt := 0, time.Now()
	api := s.newClient(time.Second)
	s.sendAtRate(ctx, *floodRate, func(index int) error {
		return getError(api.Publish(ctx, client.Publication{Sender: fmt.Sprint("s00/flood", index%200), To: selector, Payload: []byte(strings.Repeat(rand.Text(), 10))}))
	}, func(_ *overloadPhase, _ time.Duration, err error) {
		if err == nil {
			acceptedCount++
		}
	})
	return map[string]float64{"flood-accepted/s": float64(acceptedCount) / time.Since(startedAt).Seconds()}
}

// watchClearances opens all streams at the first gateway, and reports how often an event came after the end of the last one's validity.
// It uses plain HTTP, because the timers of that many watches of the Go client would saturate this process.
func (s *overloadedSite) watchClearances(ctx context.Context) map[string]float64 {
	const streamsPerConnection = 100
	var urls [overloadZoneCount]string
	for index := range urls {
		status, err := s.newClient(0).Publish(ctx, newZonePublication("s00/doors", "safety", index))
		s.requireSuccess(err)
		urls[index] = fmt.Sprintf("%s/v1/messages/%s/clearance/events?zone=%s", s.config.Addresses[0], status.ID, formatZone(index))
	}
	var watchers sync.WaitGroup
	var lapseCount, clearCount atomic.Int64
	for range watcherCount / streamsPerConnection {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		for index := range streamsPerConnection {
			watchers.Go(func() {
				if s.followClearance(ctx, transport, urls[index%len(urls)], &lapseCount) {
					clearCount.Add(1)
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
	}
	watchers.Wait()
	return map[string]float64{"lapses": float64(lapseCount.Load()), "clear-watchers": float64(clearCount.Load())}
}

// followClearance reports whether the stream was open and clear when ctx ended.
func (s *overloadedSite) followClearance(ctx context.Context, transport *http.Transport, url string, lapseCount *atomic.Int64) bool {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("Authorization", "Bearer "+s.config.Token)
	sentAt := time.Now()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var latest client.Clearance
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); isData {
			if latest.Clear && time.Since(sentAt).Milliseconds() > latest.ElapsedMillis+latest.ValidForMillis {
				lapseCount.Add(1)
			}
			_ = json.Unmarshal(data, &latest) // The last line may be cut.
		}
	}
	return latest.Clear && ctx.Err() != nil
}
