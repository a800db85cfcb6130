package main

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	gatewayFaultPeriod = 12 * time.Second
	// restartDelay is the downtime that P3 assumes.
	restartDelay = 3 * time.Second
)

// runHost runs the nodes of one machine with their applications, and injects their faults.
func runHost(ctx context.Context, o *options) {
	var nodes []*node
	for _, m := range o.listFleet() {
		if m.Machine != record.NoMachine && (o.machine < 0 || m.Machine == o.machine) {
			nodes = append(nodes, openNode(o, m))
		}
	}
	// The faults of gateways follow a schedule, which leaves a voter enough time to catch up unless the machine is busy.
	mayFailGateway := func() bool { return true }
	if o.isBusyMachine {
		api := connectToFleet(o)
		mayFailGateway = func() bool {
			return !slices.ContainsFunc(record.Sites, func(site string) bool { return api.findCurrentVoters(ctx, site) == nil })
		}
	}
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(func() { n.superviseNode(ctx, mayFailGateway) })
	}
	group.Wait()
	<-ctx.Done()
}

func (n *node) superviseNode(ctx context.Context, mayFailGateway func() bool) {
	app := newApplication(n)
	var group sync.WaitGroup
	defer group.Wait()
	if n.Class == record.ClassScanner {
		group.Go(func() { n.consumeFiles(ctx) })
	}
	data, backup := n.getPath("data"), n.getPath("backup")
	for ctx.Err() == nil {
		if _, err := os.Stat(data); err == nil && n.Class != record.ClassGateway {
			app.probeDisk(ctx)
		}
		action := n.runUntilCrash(ctx, app, mayFailGateway)
		_, backupError := os.Stat(backup)
		if action.LosesDisk() {
			removeDirectory(data)
		}
		switch {
		case action == record.ActionKill && backupError != nil:
			exitOnError(os.MkdirAll(data, 0o700))
			copyDirectory(data, backup)
		case action == record.ActionRestore && backupError == nil:
			exitOnError(os.Rename(backup, data))
		case action == record.ActionReset:
			app.resetCursor()
		}
		n.sleepUnreachable(ctx, restartDelay)
	}
}

// runUntilCrash runs the node through its pauses, and returns the fault that ended it.
func (n *node) runUntilCrash(ctx context.Context, app *application, mayFailGateway func() bool) record.FaultAction {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.startNode(ctx)
	group.Go(func() {
		<-n.exited
		cancel()
	})
	switch n.Class {
	case record.ClassRobot:
		group.Go(func() { app.handleEntries(ctx) })
		group.Go(func() { app.pollZones(ctx) })
	case record.ClassMonitor:
		group.Go(func() { app.handleEntries(ctx) })
		group.Go(func() { app.pollHealth(ctx, 20*time.Millisecond) })
	case record.ClassScanner:
		group.Go(func() { n.runReceive(ctx) })
	}
	for {
		next := n.drawFault()
		if !sleepFor(ctx, next.Start-record.GetTime()) {
			return record.ActionExit
		}
		if n.Class == record.ClassGateway && !mayFailGateway() {
			continue
		}
		if record.GetTime()-next.Start > time.Second {
			continue // The machine was paused, and a late fault could overlap that of another gateway.
		}
		n.writeEvent(record.Event{Fault: &next})
		if next.Action != record.ActionPause {
			return next.Action
		}
		n.pauseNode()
		n.sleepUnreachable(ctx, next.End-record.GetTime())
		n.recordSocketQueue()
		n.resumeNode()
	}
}

// drawFault returns the node's next fault. All hosts draw the same gateway for each period, and
// only each third period loses a disk, so that a ledger never lacks two disks at once.
func (n *node) drawFault() record.Fault {
	start := max(record.GetTime(), n.start) + 5*time.Second + rand.N(80*time.Second)
	actions := []record.FaultAction{record.ActionKill, record.ActionKill, record.ActionPause, record.ActionPause, record.ActionWipe, record.ActionRestore, record.ActionReset}
	switch n.Class {
	case record.ClassScanner:
		actions = actions[:len(actions)-1]
	case record.ClassMonitor:
		start, actions = max(record.GetTime(), n.start)+2*time.Second+rand.N(4*time.Second), []record.FaultAction{record.ActionPause, record.ActionKill, record.ActionReset, record.ActionReset}
	case record.ClassGateway:
		gateways := record.SelectNames("", record.ClassGateway)
		period := int64(max(record.GetTime()-n.start, 0)/gatewayFaultPeriod) + 1
		for gateways[rand.New(rand.NewPCG(uint64(n.start), uint64(period))).IntN(len(gateways))] != n.Name {
			period++
		}
		start, actions = n.start+time.Duration(period)*gatewayFaultPeriod, []record.FaultAction{record.ActionKill, record.ActionPause}
		if period%3 == 0 {
			actions = []record.FaultAction{record.ActionWipe, record.ActionRestore}
		}
	}
	if start > n.start+n.faultDuration {
		start = record.MaxTimestamp
	}
	next := record.Fault{Interval: record.Interval{Start: start, End: start + restartDelay}, Action: drawElement(actions), Node: n.Name}
	if next.Action == record.ActionPause {
		next.End += rand.N(6 * time.Second)
	}
	return next
}

func drawElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }
