// Package run runs a scenario on real processes, through the public API, and records what happens.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/record"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// minWarmUpNodeCount is the smallest fleet whose load waits for warmUpDelay. On several machines, barrierMargin covers it.
	minWarmUpNodeCount = 100
)

// execution is this machine's part of one run.
type execution struct {
	scenario *scenario.Scenario
	plan     *scenario.Plan
	options  cluster.Options
	cluster  *cluster.Cluster
	share    load.Share
	progress io.Writer
	// barriers is nil on a single machine.
	barriers         *barriers
	hasMissedBarrier bool
	loop             *eventLoop
	// agreedStart is the wall time at which the loop's clock is zero. It is the same on every machine.
	agreedStart time.Time

	// startTime is how long this machine's nodes took to become ready.
	startTime time.Duration
	records   *checker.Records
	// errs has the faults that could not be injected, and the barriers that a machine missed.
	errs []error
	// startUsage and drainedUsage enclose the time whose CPU counts, and readings covers it.
	startUsage, drainedUsage cluster.Usage
	readings                 []machineReading
	maxTimerLag, maxSyncTime time.Duration
	stalls                   stallMeter
	isDrained                bool
	resources                []report.ResourceSample
}

// Execute runs a scenario on one machine, and checks it. It writes progress lines to progress.
func Execute(ctx context.Context, s *scenario.Scenario, options cluster.Options, progress io.Writer) (*report.Report, error) {
	if count := options.Machines.GetCount(); count > 1 {
		return nil, fmt.Errorf("--machines lists %d machines, so the run needs --record, and `kernwick lab merge` writes its report", count)
	}
	recorded, err := Record(ctx, s, options, progress)
	if err != nil {
		return nil, err
	}
	return recorded.Check(s)
}

// Record starts this machine's nodes, applies its share of the scenario in step with the
// other machines, stops the nodes and returns what it saw. They are also stopped if ctx ends.
func Record(ctx context.Context, s *scenario.Scenario, options cluster.Options, progress io.Writer) (*record.Record, error) {
	startedAt := time.Now()
	fmt.Fprintf(progress, "starting a fleet of %d nodes in %s\n", len(s.Nodes), options.Directory)
	fleet, err := cluster.Start(ctx, s, options)
	if err != nil {
		return nil, err
	}
	e := &execution{scenario: s, plan: s.BuildPlan(), options: options, cluster: fleet, progress: progress, startTime: time.Since(startedAt)}
	fleet.PrioritizeClient()
	fmt.Fprintf(progress, "ready after %.1f s with %d processes\n", e.startTime.Seconds(), fleet.ProcessCount())
	assignment := options.Machines.AssignMachines(s)
	if options.Machines.GetCount() > 1 {
		e.plan.NodeMachines = assignment.NodeMachines
	}
	for _, machine := range assignment.ClientMachines {
		e.share.IsRemoteSite = append(e.share.IsRemoteSite, machine != options.Machines.Index)
	}
	for node := range s.Nodes {
		e.share.IsRemoteNode = append(e.share.IsRemoteNode, !fleet.IsLocal(node))
	}
	if err := errors.Join(e.applyLoad(ctx), fleet.Stop()); err != nil {
		return nil, err
	}
	return e.buildRecord(), nil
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
	defer api.closeClients()
	hooks := load.Hooks{HandleDrained: e.handleDrained, HandleFinished: func(records *checker.Records, err error) {
		e.records, e.errs = records, append(e.errs, err)
		stopLoop()
	}}
	if e.options.Machines.GetCount() > 1 {
		if e.barriers, err = newBarriers(e.scenario, &e.cluster.Manifest, e.options.Machines); err != nil {
			return err
		}
		defer e.barriers.gateways.Close()
		hooks.WaitForMachines = e.waitForMachines
	}
	e.loop = loop
	voters, err := e.waitForStart(ctx, api.converter)
	if err != nil {
		return err
	}
	loop.runCallback(func() {
		environment := load.Environment{Clock: loop, API: api, Fleet: processFleet{loop, e.cluster}, Share: e.share, Voters: voters}
		driver := load.Start(environment, e.scenario, e.plan, hooks)
		e.scheduleProgress(driver)
		e.watchSites(driver, api)
		e.measureMachine()
		if e.scenario.Trend.Window > 0 {
			e.measureResources(0)
		}
	})
	loop.workers.Go(func() { e.stalls.measureTimerLag(loopCtx, loop.Now) })
	e.maxSyncTime, err = e.stalls.measureLongestSync(loopCtx, loop.Now, e.options.Directory)
	<-loopCtx.Done()
	loop.waitUntilIdle()
	e.errs = append(e.errs, err)
	if ctx.Err() != nil {
		return fmt.Errorf("the run was interrupted after %.1f s: %w", loop.Now().Seconds(), context.Cause(ctx))
	}
	return nil
}

// waitForStart returns the voters of each site when the publish phase starts, and sets the loop's clock.
func (e *execution) waitForStart(ctx context.Context, names *converter) (voters [][]int, err error) {
	timeout := cmp.Or(e.options.StartTimeout, cluster.DefaultStartTimeout)
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, fmt.Errorf("--start-timeout %s has passed", timeout))
	defer cancel()
	if voters, err = e.inspectFleet(ctx, names); err != nil {
		return nil, err
	}
	if e.barriers == nil {
		if len(e.scenario.Nodes) >= minWarmUpNodeCount {
			sleepWithContext(e.loop.ctx, warmUpDelay)
		}
		e.startUsage, e.loop.startedAt = e.cluster.GetUsage(), time.Now()
		return voters, nil
	}
	lastArrival, err := e.barriers.waitForBarrier(ctx, barrierReady, deadline)
	if err != nil {
		return nil, err
	}
	e.agreedStart = lastArrival.Add(barrierMargin)
	now := time.Now()
	e.loop.startedAt = now.Add(e.agreedStart.Sub(now))
	fmt.Fprintf(e.progress, "every machine is ready; publishing starts in %.1f s\n", -e.loop.Now().Seconds())
	if e.loop.Now() > 0 {
		return nil, fmt.Errorf("the agreed start was %v ago: the machines' clocks must agree", e.loop.Now())
	}
	// Reading the usage of every process takes a moment, which must not delay the first publish.
	sleepWithContext(e.loop.ctx, -e.loop.Now()-time.Second)
	e.startUsage = e.cluster.GetUsage()
	sleepWithContext(e.loop.ctx, -e.loop.Now())
	return voters, nil
}

// inspectFleet verifies this machine's sites, and returns the voters of all sites.
func (e *execution) inspectFleet(ctx context.Context, names *converter) ([][]int, error) {
	nearestSite := 0
	for index := range e.scenario.Sites {
		if e.share.HasSite(index) {
			if err := e.inspectSite(ctx, names, &e.scenario.Sites[index]); err != nil {
				return nil, err
			}
			nearestSite = index
		}
	}
	gateways, err := e.cluster.NewClient(e.scenario.Sites[nearestSite].Name)
	if err != nil {
		return nil, err
	}
	defer gateways.Close()
	var voters [][]int
	err = retryUntilSuccess(ctx, func() (err error) {
		voters, err = listVoters(ctx, gateways, names)
		return err
	})
	return voters, err
}

func (e *execution) inspectSite(ctx context.Context, names *converter, site *scenario.Site) error {
	gateways, err := e.cluster.NewClient(site.Name)
	if err != nil {
		return err
	}
	defer gateways.Close()
	if e.barriers != nil {
		if err := probeSite(ctx, gateways, site.Name); err != nil {
			return err
		}
	}
	return retryUntilSuccess(ctx, func() error { return verifyIndexes(ctx, gateways, names, site) })
}

// waitForMachines goes on after a failure too, so that this machine still writes its record.
func (e *execution) waitForMachines(barrier load.Barrier, next func()) {
	deadline := e.loop.startedAt.Add(e.scenario.Duration + e.scenario.Drain + barrierTimeout)
	if barrier == load.BarrierReviewed {
		const maxTimePerRead = time.Millisecond
		deadline = time.Now().Add(time.Duration(len(e.plan.Publishes))*maxTimePerRead + load.ReviewTimeout + barrierTimeout)
	}
	if e.hasMissedBarrier {
		next()
		return
	}
	e.loop.startAction(func() error {
		lastArrival, err := e.barriers.waitForBarrier(e.loop.ctx, barrier, deadline)
		if err == nil && barrier == load.BarrierReviewed {
			// The gateways that hold the barrier must run until every machine has read it.
			sleepWithContext(e.loop.ctx, time.Until(lastArrival.Add(barrierMargin)))
		}
		return err
	}, func(err error) {
		e.errs, e.hasMissedBarrier = append(e.errs, err), err != nil
		next()
	})
}

func (e *execution) handleDrained() {
	e.drainedUsage, e.readings, e.isDrained = e.cluster.GetUsage(), append(e.readings, readMachine()), true
	e.maxTimerLag = e.loop.maxTimerLag
}

// measureMachine takes a reading each second, until the end of the drain.
func (e *execution) measureMachine() {
	if !e.isDrained {
		e.readings = append(e.readings, readMachine())
		e.loop.Schedule(e.loop.Now().Truncate(time.Second)+time.Second, e.measureMachine)
	}
}

// measureResources samples memory and disk use at the given time, and repeats that until the publish phase ends.
func (e *execution) measureResources(at time.Duration) {
	startCall(e.loop, func() ([]cluster.Resources, error) { return e.cluster.ListResources(), nil }, func(nodes []cluster.Resources, _ error) {
		var samples []report.ResourceSample
		for _, node := range nodes {
			samples = append(samples, report.NewResourceSample(at, node.Class, node.PrivateBytes, node.DiskBytes))
		}
		e.resources = append(e.resources, report.MergeResourceSamples(samples)...)
		if next := at + e.scenario.Trend.GetSampleInterval(); next < e.scenario.Duration {
			e.loop.Schedule(next, func() { e.measureResources(next) })
		}
	})
}

func (e *execution) scheduleProgress(driver *load.Driver) {
	e.loop.Schedule(e.loop.Now().Truncate(progressInterval)+progressInterval, func() {
		settledCount, totalCount := driver.CountSettled()
		fmt.Fprintf(e.progress, "%4.0f s: %d of %d messages settled", e.loop.Now().Seconds(), settledCount, totalCount)
		if !e.isDrained {
			recent := describeLoad(e.readings[max(0, len(e.readings)-1-int(progressInterval/time.Second)):], 0)
			fmt.Fprintf(e.progress, "; CPU load %.2f, steal %.2f", recent.Load, recent.Steal)
		}
		fmt.Fprintln(e.progress)
		e.scheduleProgress(driver)
	})
}
