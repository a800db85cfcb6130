package run

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/record"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// prepareRun builds the binary, and loads the smallest shipped scenario.
func prepareRun(t *testing.T) (*scenario.Scenario, cluster.Options) {
	t.Helper()
	testtier.SkipUnlessFull(t)
	small, err := scenario.Load("../../scenarios/small.yaml")
	if err != nil {
		t.Fatal(err)
	}
	options := cluster.Options{Directory: t.TempDir(), Executable: filepath.Join(t.TempDir(), "kernwick")}
	if output, err := exec.Command("go", "build", "-o", options.Executable, "../../cmd/kernwick").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return small, options
}

func TestSmallScenarioPassesOnRealProcesses(t *testing.T) {
	small, options := prepareRun(t)
	result, err := Execute(t.Context(), small, options, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	expectCorrectRun(t, result)
	if result.ProcessCount != 60 || result.Disk != report.DiskReal || result.CPUSeconds == 0 || result.MaxRSSBytes[scenario.RobotClass] == 0 {
		t.Errorf("the run had %d processes, %s disks, %v s of CPU and memory %v", result.ProcessCount, result.Disk, result.CPUSeconds, result.MaxRSSBytes)
	}
	if evidence := result.Evidence; evidence.ClearAnswers == 0 || evidence.AuditedDeliveries == 0 {
		t.Errorf("the checks had too little evidence: %+v", evidence)
	}
}

// prepareMachines returns the scenario, and the options of machines on loopback addresses.
func prepareMachines(t *testing.T, scenarioText string, machineCount int) (*scenario.Scenario, []cluster.Options) {
	t.Helper()
	_, base := prepareRun(t)
	secretPath, scenarioPath := filepath.Join(t.TempDir(), "secret"), filepath.Join(t.TempDir(), "scenario.yaml")
	if err := errors.Join(os.WriteFile(secretPath, []byte(rand.Text()), 0o600), os.WriteFile(scenarioPath, []byte(scenarioText), 0o600)); err != nil {
		t.Fatal(err)
	}
	loaded, err := scenario.Load(scenarioPath)
	if err != nil {
		t.Fatal(err)
	}
	// Random addresses keep concurrent tests apart.
	random := make([]byte, 2)
	_, _ = rand.Read(random) // Read never fails.
	base.Machines = cluster.Machines{SecretFile: secretPath, SpreadGateways: true}
	for index := range machineCount {
		base.Machines.Addresses = append(base.Machines.Addresses, fmt.Sprintf("127.%d.%d.%d", 1+random[0]%254, random[1], 1+index))
	}
	var machines []cluster.Options
	for index := range base.Machines.Addresses {
		base.Directory, base.Machines.Index = t.TempDir(), index
		machines = append(machines, base)
	}
	return loaded, machines
}

const machinesScenario = `duration: 3s
drain: 20s
trend: {window: 1s}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms}
sites:
  - {count: 2, zones: 2, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: closures, senders: 2, rate: 5, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
  - {name: notices, senders: 2, origin: remote, rate: 5, size: 1KiB, scope: fleet}
faults:
  - {at: 1s, for: 1s, action: pause, select: {class: robot, count: 3}}
  - {at: 1s, action: move, select: {class: robot, count: 2}}
  - {at: 2s, for: 1s, action: kill, select: {hosts_sender: closures}}
expect: {pending_after_drain: 0}
`

// runMachines runs the scenario on all machines, checks the merged report, and returns it with its kill faults.
func runMachines(t *testing.T, loaded *scenario.Scenario, machines []cluster.Options) (result *report.Report, kills []report.Fault) {
	t.Helper()
	sources, errs := make([]record.Source, len(machines)), make([]error, len(machines))
	var runs sync.WaitGroup
	for index, options := range machines {
		runs.Go(func() { sources[index], errs[index] = Record(t.Context(), loaded, options, io.Discard) })
	}
	runs.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	result, err := record.Merge(sources, 0)
	if err != nil {
		t.Fatal(err)
	}
	expectCorrectRun(t, result)
	return result, slices.DeleteFunc(result.Faults, func(fault report.Fault) bool { return fault.Action != string(scenario.ActionKill) })
}

func TestFaultKillsEveryGatewayOnTheMachineOfALeader(t *testing.T) {
	t.Parallel()
	loaded, machines := prepareMachines(t, strings.Replace(machinesScenario, "hosts_sender:", "whole_machine: true, hosts_sender:", 1), 7)
	for index := range machines {
		machines[index].Machines.GatewayMachineCount = 3
	}
	result, kills := runMachines(t, loaded, machines)
	if len(kills) != 1 || strings.Count(kills[0].Targets, "gateway") != 2 || result.Deliveries == 0 {
		t.Errorf("the run had %d deliveries and the kills %+v, expected one of a gateway of each site", result.Deliveries, kills)
	}
	for _, machine := range result.Machines {
		if machine.NodeCount != 2 || (machine.DeviceCPU > 0) != (machine.Index >= 3) {
			t.Errorf("machine %d ran %d nodes with %v s of device CPU, expected 2 gateways or 2 robots", machine.Index, machine.NodeCount, machine.DeviceCPU)
		}
	}
}

func TestMachinesRunOneScenarioTogether(t *testing.T) {
	t.Parallel()
	loaded, machines := prepareMachines(t, machinesScenario, 3)
	result, kills := runMachines(t, loaded, machines)
	if result.MachineCount != 3 || result.ProcessCount != 14 || result.Deliveries == 0 || len(kills) != 1 {
		t.Errorf("the run had %d machines, %d processes, %d deliveries and kills %v", result.MachineCount, result.ProcessCount, result.Deliveries, kills)
	}
	if robots := result.Resources[1]; robots.NodeCount != 8 || robots.Private.Max == 0 || result.Resources[0].Disk.Total == 0 {
		t.Errorf("the first resource samples are %+v, expected the disks of the gateways and the memory of 8 robots", result.Resources[:2])
	}
}

func TestAbsentMachineEndsTheRun(t *testing.T) {
	t.Parallel()
	loaded, machines := prepareMachines(t, machinesScenario, 3)
	// The third machine then has no node, so only the barrier can miss it.
	errs := make([]error, 2)
	var runs sync.WaitGroup
	for index, options := range machines[:2] {
		options.Machines.SpreadGateways, options.StartTimeout = false, 15*time.Second
		runs.Go(func() { _, errs[index] = Record(t.Context(), loaded, options, io.Discard) })
	}
	runs.Wait()
	for _, err := range errs {
		if expected := "2 (" + machines[2].Machines.Addresses[2] + ")"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that names machine %s", err, expected)
		}
	}
}

// readyWriter calls its function when the progress says that the fleet is ready.
type readyWriter func()

func (w readyWriter) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "ready") {
		w()
	}
	return io.Discard.Write(line)
}

func TestInterruptStopsEveryNode(t *testing.T) {
	small, options := prepareRun(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// By then two robots are paused.
	interrupt := readyWriter(func() { time.AfterFunc(2500*time.Millisecond, cancel) })
	if _, err := Execute(ctx, small, options, interrupt); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected an interruption", err)
	}
	directory, err := cluster.ResolveDirectory(options.Directory)
	if err != nil {
		t.Fatal(err)
	}
	if count, err := directory.StopProcesses(); count != 0 || err != nil {
		t.Errorf("%d processes were still running (%v)", count, err)
	}
}
