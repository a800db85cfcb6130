package main

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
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
		if m.machine != noMachine && (o.machine < 0 || m.machine == o.machine) {
			nodes = append(nodes, openNode(o, m))
		}
	}
	// The faults of gateways follow a schedule, which leaves a voter enough time to catch up unless the machine is busy.
	mayFailGateway := func() bool { return true }
	if o.isBusyMachine {
		api := connectToFleet(o)
		mayFailGateway = func() bool {
			return !slices.ContainsFunc(sites, func(site string) bool { return api.findCurrentVoters(ctx, site) == nil })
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
	if n.class == classScanner {
		group.Go(func() { n.consumeFiles(ctx) })
	}
	data, backup := n.getPath("data"), n.getPath("backup")
	for ctx.Err() == nil {
		if _, err := os.Stat(data); err == nil && n.class != classGateway {
			app.probeDisk(ctx)
		}
		action := n.runUntilCrash(ctx, app, mayFailGateway)
		_, backupError := os.Stat(backup)
		if action.losesDisk() {
			removeDirectory(data)
		}
		switch {
		case action == actionKill && backupError != nil:
			exitOnError(os.MkdirAll(data, 0o700))
			copyDirectory(data, backup)
		case action == actionRestore && backupError == nil:
			exitOnError(os.Rename(backup, data))
		case action == actionReset:
			app.resetCursor()
		}
		n.sleepUnreachable(ctx, restartDelay)
	}
}

// runUntilCrash runs the node through its pauses, and returns the fault that ended it.
func (n *node) runUntilCrash(ctx context.Context, app *application, mayFailGateway func() bool) faultAction {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.startNode(ctx)
	group.Go(func() {
		<-n.exited
		cancel()
	})
	switch n.class {
	case classRobot:
		group.Go(func() { app.handleEntries(ctx) })
		group.Go(func() { app.pollZones(ctx) })
	case classMonitor:
		group.Go(func() { app.handleEntries(ctx) })
		group.Go(func() { app.pollHealth(ctx, 20*time.Millisecond) })
	case classScanner:
		group.Go(func() { n.runReceive(ctx) })
	}
	for {
		next := n.drawFault()
		if !sleepFor(ctx, next.Start-getTime()) {
			return actionExit
		}
		if n.class == classGateway && !mayFailGateway() {
			continue
		}
		if getTime()-next.Start > time.Second {
			continue // The machine was paused, and a late fault could overlap that of another gateway.
		}
		n.writeEvent(event{Fault: &next})
		if next.Action != actionPause {
			return next.Action
		}
		n.pauseNode()
		n.sleepUnreachable(ctx, next.End-getTime())
		n.recordSocketQueue()
		n.resumeNode()
	}
}

// drawFault returns the node's next fault. All hosts draw the same gateway for each period, and
// only each third period loses a disk, so that a ledger never lacks two disks at once.
func (n *node) drawFault() fault {
	start := max(getTime(), n.start) + 5*time.Second + rand.N(80*time.Second)
	actions := []faultAction{actionKill, actionKill, actionPause, actionPause, actionWipe, actionRestore, actionReset}
	switch n.class {
	case classScanner:
		actions = actions[:len(actions)-1]
	case classMonitor:
		start, actions = max(getTime(), n.start)+2*time.Second+rand.N(4*time.Second), []faultAction{actionPause, actionKill, actionReset, actionReset}
	case classGateway:
		gateways := selectNames("", classGateway)
		period := int64(max(getTime()-n.start, 0)/gatewayFaultPeriod) + 1
		for gateways[rand.New(rand.NewPCG(uint64(n.start), uint64(period))).IntN(len(gateways))] != n.name {
			period++
		}
		start, actions = n.start+time.Duration(period)*gatewayFaultPeriod, []faultAction{actionKill, actionPause}
		if period%3 == 0 {
			actions = []faultAction{actionWipe, actionRestore}
		}
	}
	if start > n.start+n.faultDuration {
		start = maxTimestamp
	}
	next := fault{interval: interval{start, start + restartDelay}, Action: drawElement(actions), Node: n.name}
	if next.Action == actionPause {
		next.End += rand.N(6 * time.Second)
	}
	return next
}

func drawElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }
