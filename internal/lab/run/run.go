// Package run runs a scenario on real processes, through the public API, and checks it.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/lab/application"
	"github.com/kernwick/kernwick/internal/lab/checker"
	"github.com/kernwick/kernwick/internal/lab/cluster"
	"github.com/kernwick/kernwick/internal/lab/load"
	"github.com/kernwick/kernwick/internal/lab/report"
	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// progressInterval separates two lines of progress.
const progressInterval = 5 * time.Second

// execution is one run on a started cluster.
type execution struct {
	scenario *scenario.Scenario
	plan     *scenario.Plan
	cluster  *cluster.Cluster
	progress io.Writer

	records *checker.Records
	// loadErr reports the faults that could not be injected.
	loadErr error
	// startUsage and drainedUsage enclose the time whose CPU counts.
	startUsage, drainedUsage cluster.Usage
}

// Execute starts the fleet, applies the scenario, stops the fleet and checks the
// records. It writes progress lines to progress. The fleet is also stopped if ctx ends.
func Execute(ctx context.Context, s *scenario.Scenario, options cluster.Options, progress io.Writer) (*report.Report, error) {
	if count := options.Machines.GetCount(); count > 1 {
		return nil, fmt.Errorf("--machines lists %d machines, but a run checks the nodes of one machine", count)
	}
	startedAt := time.Now()
	fmt.Fprintf(progress, "starting %d nodes in %s\n", len(s.Nodes), options.Directory)
	fleet, err := cluster.Start(ctx, s, options)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "ready after %.1f s; publishing for %v\n", time.Since(startedAt).Seconds(), s.Duration)
	e := &execution{scenario: s, plan: s.BuildPlan(), cluster: fleet, progress: progress}
	if err := errors.Join(e.applyLoad(ctx), fleet.Stop()); err != nil {
		return nil, err
	}
	check := checker.CheckRecords(s, e.plan, e.records)
	logErr := e.checkApplicationLogs(check)
	for _, detail := range fleet.ListViolations() {
		check.Violations.Add(checker.RuleLimitExceeded, "%s", detail)
	}
	for _, detail := range fleet.ListCrashes() {
		check.Violations.Add(checker.RuleCrash, "%s", detail)
	}
	usage := fleet.GetUsage()
	return report.Build(&report.Run{
		Scenario: s, Plan: e.plan, Timeline: &e.records.Timeline, Checker: check, Err: errors.Join(e.loadErr, logErr),
		CPU: e.drainedUsage.CPU - e.startUsage.CPU, EmulatorCPU: e.drainedUsage.EmulatorCPU - e.startUsage.EmulatorCPU,
		MachineCPU:  e.drainedUsage.MachineCPU - e.startUsage.MachineCPU,
		MaxRSSBytes: usage.MaxRSSBytes, MaxPrivateBytes: usage.MaxPrivateBytes, Counters: usage.Counters,
		ProcessCount: fleet.ProcessCount(), MachineCount: 1, NodesPerProcess: max(1, options.NodesPerProcess), Disk: report.DiskReal,
	}), nil
}

// applyLoad runs the load driver to its end, or until ctx ends.
func (e *execution) applyLoad(ctx context.Context) error {
	loopCtx, stopLoop := context.WithCancel(ctx)
	defer stopLoop()
	loop := &eventLoop{ctx: loopCtx}
	api, err := newHTTPAPI(loop, e.scenario, &e.cluster.Manifest)
	if err != nil {
		return err
	}
	defer api.close()
	voters, err := inspectFleet(ctx, &e.cluster.Manifest, api.converter)
	if err != nil {
		return err
	}
	e.startUsage, loop.startedAt = e.cluster.GetUsage(), time.Now()
	loop.post(func() {
		environment := load.Environment{Clock: loop, API: api, Fleet: processFleet{loop, e.cluster}, Voters: voters}
		e.scheduleProgress(loop, load.Start(environment, e.scenario, e.plan, load.Hooks{
			HandleDrained: func() { e.drainedUsage = e.cluster.GetUsage() },
			HandleFinished: func(records *checker.Records, err error) {
				e.records, e.loadErr = records, err
				stopLoop()
			},
		}))
	})
	<-loopCtx.Done()
	loop.wait()
	if ctx.Err() != nil {
		return fmt.Errorf("the run was interrupted after %.1f s: %w", loop.Now().Seconds(), context.Cause(ctx))
	}
	return nil
}

func (e *execution) scheduleProgress(loop *eventLoop, driver *load.Driver) {
	loop.Schedule(loop.Now().Truncate(progressInterval)+progressInterval, func() {
		total := len(e.plan.Publishes)
		fmt.Fprintf(e.progress, "%4.0f s: %d of %d messages settled\n", loop.Now().Seconds(), total-driver.CountUnsettled(), total)
		e.scheduleProgress(loop, driver)
	})
}

// checkApplicationLogs streams every node's log through the checker, on all cores.
func (e *execution) checkApplicationLogs(check *checker.Checker) error {
	errs := make([]error, len(e.cluster.Nodes))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for first := range workerCount {
		workers.Go(func() {
			for node := first; node < len(errs); node += workerCount {
				device := check.CheckDevice(node)
				errs[node] = application.ReadLog(e.cluster.Nodes[node].ApplicationLog, func(record *application.Record) error {
					device.CheckHandoff(load.ConvertRecord(record))
					return nil
				})
				device.Finish()
			}
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}
