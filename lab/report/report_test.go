package report

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

const scenarioText = `duration: 2s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB}
sites:
  - {nodes: {gateway: 1, robot: 1}}
traffic:
  - {name: closures, rate: 1, arrival: uniform, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
expect: {closure_p99: 1000h, max_robot_amplification: 1.1, min_closure_samples: 3, required_refusals: [expired]}
`

// newRejectedRun returns a run in which both publishes were rejected.
func newRejectedRun(t *testing.T) *Run {
	t.Helper()
	parsed, err := scenario.Parse([]byte(scenarioText))
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.BuildPlan()
	records := &checker.Records{Timeline: checker.Timeline{Voters: [][]int{{0}}, End: time.Minute}}
	for _, publish := range plan.Publishes {
		records.Messages = append(records.Messages, &checker.Message{Publish: publish.Index, SentAt: publish.At, AnsweredAt: publish.At, Rejection: "full"})
	}
	return &Run{
		Scenario: parsed, Plan: plan, Timeline: &records.Timeline, Checker: checker.CheckRecords(parsed, plan, records), Disk: DiskReal,
		Counters: []emulator.Counters{{PayloadBytes: 100, DistinctPayloadBytes: 100}, {PayloadBytes: 150, DistinctPayloadBytes: 100}},
	}
}

func TestEachMissedLimitIsAFailure(t *testing.T) {
	result := Build(newRejectedRun(t))
	failures := strings.Join(result.Failures, "\n")
	for _, expected := range []string{"closure_p99_ms is 999999999", "robot_amplification is 1.5", "closure_samples is 2", "reason expired"} {
		if result.Passed || !strings.Contains(failures, expected) {
			t.Errorf("failures lack %q:\n%s", expected, failures)
		}
	}
	if result.Amplification != 1.25 || result.Unaccepted != 2 || result.Sites["s00"].Unaccepted != 2 || len(result.Series) != 2 || result.WorstSamples[0].Rejection != "full" {
		t.Errorf("unexpected report %+v", result)
	}
}

func TestReportHasThePublicFields(t *testing.T) {
	data, err := json.Marshal(Build(newRejectedRun(t)))
	var fields map[string]json.RawMessage
	if err != nil || json.Unmarshal(data, &fields) != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(`violations violation_details closure_p50_ms closure_p99_ms closure_p999_ms closure_samples
		completion_p99_ms broadcast_p99_ms max_healthy_delay_ms max_bulk_delay_ms deliveries deliveries_per_s deliveries_per_cpu_s
		robot_amplification amplification wan_amplification max_receipt_frames_per_s max_rss_bytes pending_after_drain refusals
		node_count process_count machine_count disk`) {
		if fields[name] == nil {
			t.Errorf("the report lacks %s", name)
		}
	}
}

func TestSummaryEndsWithTheClosingLine(t *testing.T) {
	var output strings.Builder
	(&Report{Latencies: Latencies{ClosureP99: 81.25}, DeliveriesPerCPUSecond: 20800.4, Violations: 2, Failures: []string{"limit"}}).PrintSummary(&output)
	if expected := "\nclosure_p99_ms=81.25 deliveries_per_cpu_s=20800 violations=2\n"; !strings.HasSuffix(output.String(), expected) {
		t.Errorf("summary is %q, expected it to end with %q", output.String(), expected)
	}
}

func TestQuantileIsTheNearestRank(t *testing.T) {
	durations := []time.Duration{checker.Never}
	for count := range 199 {
		durations = append(durations, time.Duration(count+1)*time.Millisecond)
	}
	for perMille, expected := range map[int]Milliseconds{500: 100, 990: 198, 999: Infinite} {
		if actual := computeQuantile(durations, perMille); actual != expected {
			t.Errorf("quantile %d/1000 is %v, expected %v", perMille, actual, expected)
		}
	}
}

func TestGrowthComparesTheWindowsOverAllMachines(t *testing.T) {
	run := newRejectedRun(t)
	run.Scenario.Trend, run.Scenario.Expect = scenario.Trend{Window: time.Second}, scenario.Expect{MaxGrowth: new(1.2)}
	run.Resources = []ResourceSample{
		NewResourceSample(0, "robot", 100, 50), NewResourceSample(time.Second, "robot", 200, 50),
		NewResourceSample(0, "robot", 300, 50), NewResourceSample(time.Second, "robot", 300, 60),
	}
	// Both rejections of the run are violations.
	expected := []string{"violations is 2, expected 0", "robot mean_private_bytes grew by a factor of 1.25, expected at most 1.2"}
	if result := Build(run); !slices.Equal(result.Failures, expected) || len(result.Resources) != 2 {
		t.Errorf("failures are %q with resources %+v, expected %q and 2 samples", result.Failures, result.Resources, expected)
	}
}

func TestGrowthSeparatesFailoversFromOtherClosures(t *testing.T) {
	const window, faultPeriod, closuresPerSecond = 600 * time.Second, 100 * time.Second, 10
	type phase struct{ tailDelay, failoverDelay, failoverDuration time.Duration }
	first := phase{60 * time.Millisecond, 900 * time.Millisecond, 900 * time.Millisecond}
	for name, test := range map[string]struct {
		last     phase
		expected []string
	}{
		"failovers delay 1.1% instead of 0.9% of the closures": {phase{first.tailDelay, first.failoverDelay, 1100 * time.Millisecond}, nil},
		"failovers are slower":                                 {phase{first.tailDelay, 1100 * time.Millisecond, 1100 * time.Millisecond}, []string{"disturbed_closure_mean_ms", "disturbed_closure_p99_ms"}},
		"failovers delay fewer closures for longer":            {phase{first.tailDelay, 1800 * time.Millisecond, 400 * time.Millisecond}, []string{"disturbed_closure_p99_ms"}},
		"failovers last longer":                                {phase{first.tailDelay, first.failoverDelay, 1300 * time.Millisecond}, []string{"disturbed_closure_mean_ms"}},
		"the tail is slower":                                   {phase{75 * time.Millisecond, first.failoverDelay, first.failoverDuration}, []string{"undisturbed_closure_p99_ms"}},
	} {
		run := newRejectedRun(t)
		run.Scenario.Duration, run.Scenario.Trend, run.Plan.Publishes = 2*window, scenario.Trend{Window: window}, nil
		var samples []checker.Sample
		for at := time.Duration(0); at < 2*window; at += time.Second / closuresPerSecond {
			current, delay := []phase{first, test.last}[at/window], 50*time.Millisecond
			sinceFault := (at + faultPeriod/2) % faultPeriod
			if sinceFault == 0 {
				fault := checker.Fault{Interval: checker.Interval{Start: at, End: at + 5*time.Second}, Action: scenario.ActionPause, Nodes: []int{0}}
				run.Timeline.Faults = append(run.Timeline.Faults, fault)
			}
			if sinceFault < current.failoverDuration {
				delay = current.failoverDelay
			} else if len(samples)%50 == 0 {
				delay = current.tailDelay
			}
			samples = append(samples, checker.Sample{Publish: len(samples), ID: "id", Required: checker.Delay{Duration: delay, Node: 1}})
			run.Plan.Publishes = append(run.Plan.Publishes, scenario.Publish{At: at})
		}
		var grown []string
		for _, growth := range run.listGrowth(samples, nil) {
			if growth.HasLimit && growth.Ratio > 1.2 {
				grown = append(grown, growth.Name)
			}
		}
		if !slices.Equal(grown, test.expected) {
			t.Errorf("%s: %q grew, expected %q", name, grown, test.expected)
		}
	}
}
