// Package lab measures one run of a workload on Kernwick, with `kernwick lab run`.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/lab/report"
)

// Options describe one run.
type Options struct {
	Workload        *workload.Workload
	NodesPerProcess int
	// Directory receives the cluster's files, and ReportPath the lab's report.
	Directory, ReportPath string
	Executable            string
}

// Measure performs one run. A run that misses a limit of its scenario is still a measurement, and lists the failures.
func Measure(ctx context.Context, options Options) (result.Measurement, error) {
	// The report of an earlier run must not pass for this one's.
	if err := os.WriteFile(options.ReportPath, nil, 0o644); err != nil {
		return result.Measurement{}, err
	}
	command := exec.CommandContext(ctx, options.Executable, "lab", "run", options.Workload.Path, "--seed", fmt.Sprint(options.Workload.Scenario.Seed),
		"--dir", options.Directory, "--report", options.ReportPath, "--nodes-per-process", strconv.Itoa(options.NodesPerProcess))
	// An interrupt lets the lab stop its nodes.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
	runtime.LockOSThread() // Pdeathsig fires when the starting thread ends.
	defer runtime.UnlockOSThread()
	output, runErr := command.CombinedOutput()
	labReport, err := LoadReport(options.ReportPath)
	if err != nil {
		return result.Measurement{}, fmt.Errorf("%s: %w\n%s", command, errors.Join(runErr, err), output)
	}
	return convertReport(labReport, options.Workload), nil
}

// LoadReport reads the JSON report of `kernwick lab run` or `kernwick lab sim`.
func LoadReport(path string) (*report.Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var labReport report.Report
	if err := json.Unmarshal(data, &labReport); err != nil {
		return nil, fmt.Errorf("lab report %s: %w", path, err)
	}
	return &labReport, nil
}

func convertReport(labReport *report.Report, w *workload.Workload) result.Measurement {
	measurement := result.ExtractLatencies(labReport, w)
	measurement.ProcessCount, measurement.ViolationCount, measurement.Failures = labReport.ProcessCount, labReport.Violations, labReport.Failures
	measurement.CPUSeconds, measurement.MachineCPUSeconds = labReport.CPUSeconds, labReport.MachineCPUSeconds
	measurement.EmulatorCPUSeconds = labReport.EmulatorCPUSeconds
	for _, machine := range labReport.Machines {
		measurement.BrokerCPUSeconds += machine.GatewayCPU
	}
	return measurement
}
