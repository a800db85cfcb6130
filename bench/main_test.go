package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/lab"
	"github.com/kernwick/kernwick/bench/internal/link"
	"github.com/kernwick/kernwick/bench/internal/result"
)

// TestMain lets the test binary serve as a device process.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == devicesCommandName {
		main()
		return
	}
	m.Run()
}

func executeCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(t.Output())
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestSmokeRun(t *testing.T) {
	if testing.Short() {
		t.Skip("builds and runs Kernwick and the brokers")
	}
	// The runs have deadlines in real time, so the build cache is filled first: a compiler beside them would take all processors.
	builder := &comparison{scratchDirectory: t.TempDir()}
	for _, kind := range []broker.Kind{"", broker.NATS} {
		if _, err := builder.prepareExecutable(t.Context(), kind); err != nil {
			t.Fatal(err)
		}
	}
	// The lossless workloads have 5 devices: 40 closures to all and a patch to 3, or 100 notices to all.
	for _, test := range []struct {
		system, workload, layout                 string
		sampleCount, deliveryCount, processCount int
	}{
		{"kernwick", "smoke-patch", "1", 40, 203, 6},
		{"kernwick", "smoke-saturation", "all", 100, 500, 3},
		{"nats", "smoke-patch", "1", 40, 203, 6},
		{"nats-batched", "smoke-saturation", "all", 100, 500, 3},
		{"mosquitto", "smoke-patch", "all", 40, 203, 3},
		{"mosquitto-batched", "smoke-saturation", "2", 100, 500, 4},
		// 40 closures to 2 robots and 4 to 4, 10 notices to 7 nodes, and a patch to 2.
		{"kernwick", "smoke-site", "1", 44, 168, 7},
		{"nats", "smoke-site", "1", 44, 168, 8},
		{"mosquitto", "smoke-site", "1", 44, 168, 9},
	} {
		t.Run(test.system+"/"+test.workload, func(t *testing.T) {
			t.Parallel()
			if _, err := findMosquitto(); err != nil && strings.HasPrefix(test.system, "mosquitto") {
				t.Skip(err)
			}
			directory := t.TempDir()
			output, err := executeCommand(t, "--workloads", "testdata/"+test.workload+".yaml", "--systems", test.system,
				"--nodes-per-process", test.layout, "--repeats", "1", "--seed", "9", "--output", directory)
			if errors.Is(err, link.ErrUnsupported) {
				t.Skip(err)
			}
			if err != nil || !strings.HasSuffix(output, "\nviolations=0 errors=0\n") {
				if labReport, err := lab.LoadReport(filepath.Join(directory, test.workload+"-"+test.layout+"-1.json")); err == nil {
					t.Log(strings.Join(labReport.ViolationDetails, "\n"))
				}
				t.Fatalf("error %v, output:\n%s", err, output)
			}
			path := filepath.Join(directory, resultsFileName)
			results, err := result.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			run := results.Runs[0]
			if run.SampleCount != test.sampleCount || run.DeliveryCount != test.deliveryCount || run.ProcessCount != test.processCount {
				t.Errorf("run = %+v, expected the counts of %+v", run, test)
			}
			const robotRoundTripMilliseconds = 20
			if run.P50 < robotRoundTripMilliseconds || result.IsInfinite(float64(run.P99)) || run.CPUSeconds <= 0 {
				t.Errorf("run = %+v, expected finite latencies of at least a robot's round trip, and CPU time", run)
			}
			if test.workload == "smoke-site" && min(run.P999, run.SteadyP99, run.NormalP50, run.PatchTime) < robotRoundTripMilliseconds {
				t.Errorf("run = %+v, expected every latency of a mixed workload", run)
			}
			if svg, err := executeCommand(t, "plot", "comparison", path); err != nil || !strings.Contains(svg, test.system) {
				t.Errorf("plot: error %v, output:\n%s", err, svg)
			}
		})
	}
}

func TestTrialsAlternate(t *testing.T) {
	options := compareOptions{
		workloads: []string{"peer-patch", "peer-saturation"}, systemNames: []string{"kernwick", "nats", "nats-batched"},
		layouts: []string{"1"}, repeatCount: 2,
	}
	trials, err := options.planTrials()
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, trial := range trials {
		actual = append(actual, trial.system.name)
	}
	expected := []string{
		"kernwick", "nats", "kernwick", "nats", "nats-batched",
		"nats", "kernwick", "nats", "nats-batched", "kernwick",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("systems = %v, expected %v", actual, expected)
	}
}

func TestEachRepeatRunsAllSystemsOnTheNextSeed(t *testing.T) {
	options := compareOptions{workloads: []string{"site"}, systemNames: listSystemNames(), layouts: []string{"1"}, repeatCount: 2, firstSeed: new(uint64(7))}
	trials, err := options.planTrials()
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, trial := range trials {
		actual = append(actual, fmt.Sprint(trial.system.name, trial.workload.Scenario.Seed))
	}
	if expected := []string{"kernwick7", "nats7", "mosquitto7", "nats8", "mosquitto8", "kernwick8"}; !slices.Equal(actual, expected) {
		t.Errorf("trials = %v, expected %v", actual, expected)
	}
}

func TestInvalidFlagsFailBeforeAnyRun(t *testing.T) {
	for flag, expected := range map[string]string{
		"--systems=kafka":                          `--systems "kafka"`,
		"--nodes-per-process=0":                    `--nodes-per-process "0"`,
		"--repeats=0":                              "select no run",
		"--workloads=absent":                       "absent.yaml",
		"--workloads=faults":                       "expected pause or throttle",
		"--workloads=site --nodes-per-process=all": "has faults",
	} {
		if _, err := executeCommand(t, append(strings.Fields(flag), "--output", t.TempDir())...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one with %q", flag, err, expected)
		}
	}
}

func TestRunWithoutMeasurementFailsTheCommand(t *testing.T) {
	output, err := executeCommand(t, "--workloads=testdata/smoke-patch.yaml", "--systems=kernwick", "--kernwick=false", "--output", t.TempDir())
	if err == nil || !strings.HasSuffix(output, "errors=3\n") {
		t.Errorf("error %v, output:\n%s", err, output)
	}
}
