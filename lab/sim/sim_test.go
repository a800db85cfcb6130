package sim

import (
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestSmallScenarioPasses(t *testing.T) {
	t.Parallel()
	small, err := scenario.Load("../../scenarios/small.yaml")
	if err != nil {
		t.Fatal(err)
	}
	result, err := Execute(t.Context(), small, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if evidence := result.Evidence; !result.Passed || evidence.ClearAnswers == 0 || evidence.AuditedDeliveries == 0 {
		t.Errorf("evidence %+v, failures:\n%s", evidence, strings.Join(slices.Concat(result.ViolationDetails, result.Failures), "\n"))
	}
}

func TestRandomRunsPass(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	runCount := 24
	if testing.Short() {
		runCount = 6
	}
	err := ExecuteRandomRuns(t.Context(), 0, runCount, func(outcome *Outcome) {
		if !outcome.HasPassed() {
			t.Errorf("%s\nreplay: kernwick lab sim --random --seed %d --log info", outcome.GetFirstCause(), outcome.Seed)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestSeedReproducesARun(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	execute := func(seed uint64) (*report.Report, string) {
		var log strings.Builder
		result, err := ExecuteRandom(t.Context(), seed, Options{Log: &log, LogLevel: slog.LevelDebug}, &log)
		if err != nil {
			t.Fatal(err)
		}
		return result, log.String()
	}
	for seed := range uint64(3) {
		firstResult, firstLog := execute(seed)
		if secondResult, secondLog := execute(seed); firstLog != secondLog || !reflect.DeepEqual(firstResult, secondResult) {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}

func TestWorkerCountDoesNotChangeARun(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	// Without jitter, many robots wake in the same tick.
	parsed, err := scenario.Parse([]byte(`duration: 1s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 2, zones: 2, nodes: {gateway: 3, robot: 60}}
traffic:
  - {name: notices, senders: 2, origin: remote, rate: 10, size: 1KiB, priority: safety, scope: fleet}
`))
	if err != nil {
		t.Fatal(err)
	}
	var results []*report.Report
	for _, workerCount := range []int{1, 4} {
		simulation, err := newSimulation(parsed, Options{})
		if err != nil {
			t.Fatal(err)
		}
		simulation.workerCount = workerCount
		result, err := simulation.executePlan(t.Context(), parsed.BuildPlan())
		if err != nil {
			t.Fatal(err)
		}
		results = append(results, result)
	}
	if !reflect.DeepEqual(results[0], results[1]) || results[0].CostPerDelivery.Datagrams == 0 {
		t.Errorf("one worker gave %+v, and four gave %+v", results[0].CostPerDelivery, results[1].CostPerDelivery)
	}
}

func TestRandomFaultsLeaveEachLedgerAMajority(t *testing.T) {
	for seed := range uint64(100) {
		generator := newGenerator(seed)
		simulation, err := newSimulation(generator.scenario, Options{})
		if err != nil {
			t.Fatal(err)
		}
		events := generator.drawFaults(simulation.voters)
		for _, voters := range simulation.voters {
			for _, start := range events {
				failed := map[int]bool{}
				for _, event := range events {
					isActive := event.At <= start.At && (event.For == 0 || start.At <= event.At+event.For)
					if isActive && event.Action != scenario.ActionClockSkew && len(event.Nodes) == 1 && slices.Contains(voters, event.Nodes[0]) {
						failed[event.Nodes[0]] = true
					}
				}
				if 2*len(failed) >= len(voters) {
					t.Errorf("seed %d fails %d of voters %v at %v", seed, len(failed), voters, start.At)
				}
			}
		}
	}
}

func TestClockFiresEventsInOrder(t *testing.T) {
	const tick = DefaultTick
	virtual := &clock{tick: tick, now: bootTime}
	var fired []time.Duration
	delays := []time.Duration{wheelSize*tick + tick, 0, 3 * wheelSize * tick, tick + 1, wheelSize * tick}
	for _, delay := range delays {
		virtual.scheduleAfter(delay, func() { fired = append(fired, virtual.now.Sub(bootTime)) })
	}
	for range 4 * wheelSize {
		virtual.runTick()
	}
	if expected := []time.Duration{tick, 2 * tick, wheelSize * tick, wheelSize*tick + tick, 3 * wheelSize * tick}; !slices.Equal(fired, expected) {
		t.Errorf("events fired at %v, expected %v", fired, expected)
	}
}
