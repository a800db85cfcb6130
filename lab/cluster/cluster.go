// Package cluster runs the fleet of a scenario as real processes, applies faults
// to them, and measures them. docs/internals/lab-cluster.md describes it for users.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/gateway/operator"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Cluster is this machine's part of a running fleet. Nodes are addressed by
// their index in the scenario. Its methods are safe for concurrent use.
type Cluster struct {
	Manifest
	Directory Directory

	spec    *scenario.Scenario
	options Options
	// operator has the fleet directory, but no client.
	operator *operator.Operator
	// state stays mapped after Stop, so that results remain readable.
	state     *emulator.SharedState
	portLocks []*os.File
	processes []*process
	// controls has an entry for each local node, and nil for the others.
	controls []*nodeControl

	partitionMutex  sync.Mutex
	partitionCounts []int
}

// Start creates the fleet and starts this machine's nodes. It returns when all
// of them are ready, with each device positioned in its zone. After an error, none is running.
func Start(ctx context.Context, spec *scenario.Scenario, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	cluster := &Cluster{spec: spec, options: options, partitionCounts: make([]int, len(spec.Sites))}
	timeout := cmp.Or(options.StartTimeout, DefaultStartTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--start-timeout %s has passed", timeout))
	defer cancel()
	if err := cluster.startFleet(ctx); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func (c *Cluster) startFleet(ctx context.Context) (err error) {
	if err := c.openDirectory(); err != nil {
		return err
	}
	if err := c.provisionFiles(); err != nil {
		return err
	}
	if c.operator, err = operator.New(nil, c.Directory.getFleetPath()); err != nil {
		return err
	}
	if err := c.startProcesses(); err != nil {
		return err
	}
	if err := c.Directory.writeManifest(&c.Manifest); err != nil {
		return err
	}
	if !c.options.Resume {
		if err := c.startSites(ctx); err != nil {
			return err
		}
	}
	if err := c.waitUntilReady(ctx); err != nil {
		return err
	}
	if err := c.waitForGateways(ctx); err != nil {
		return err
	}
	if c.hasFault(scenario.ActionRollback) {
		if err := runInParallel(len(c.Nodes), runtime.GOMAXPROCS(0), c.SaveDisk); err != nil {
			return err
		}
	}
	// With several machines, one may really lose power, and must then find its configuration.
	if c.options.Machines.GetCount() > 1 {
		return syncFileSystem(string(c.Directory))
	}
	return nil
}

func (c *Cluster) openDirectory() (err error) {
	if err := os.MkdirAll(c.options.Directory, 0o700); err != nil {
		return fmt.Errorf("create --dir: %w", err)
	}
	if c.Directory, err = ResolveDirectory(c.options.Directory); err != nil {
		return err
	}
	pids, err := c.Directory.findProcesses()
	if len(pids) > 0 {
		return fmt.Errorf("%d processes of the cluster in %s are running: stop them with `kernwick lab down --dir %[2]s`", len(pids), c.Directory)
	}
	return err
}

// provisionFiles creates the files that node processes read, and fills c.Manifest.
func (c *Cluster) provisionFiles() error {
	placements, err := c.placeNodes()
	if err != nil {
		return err
	}
	if c.options.Resume {
		err = os.RemoveAll(c.Directory.GetStatePath())
	} else {
		err = c.Directory.removeCluster()
	}
	if err != nil {
		return err
	}
	options := emulator.SharedOptions{
		Seed: c.spec.Seed, Machine: c.options.Machines.Index, HasPowerLoss: c.hasFault(scenario.ActionPowerLoss), HasClosures: c.spec.ClosesZones(),
	}
	if c.state, err = emulator.CreateSharedState(c.Directory.GetStatePath(), c.spec, placements, options); err != nil || c.options.Resume {
		return err
	}
	return c.createFleet(placements)
}

func (c *Cluster) placeNodes() (placements []emulator.Placement, err error) {
	switch {
	case c.options.Resume:
		if c.Manifest, err = c.Directory.ReadManifest(); err != nil {
			return nil, err
		}
		return restorePlacements(c.spec, &c.Manifest)
	case len(c.options.Machines.Addresses) > 0:
		return c.options.Machines.placeOnMachines(c.spec)
	}
	placements, c.portLocks, err = placeOnLoopback(len(c.spec.Nodes))
	return placements, err
}

func (c *Cluster) hasFault(action scenario.Action) bool {
	return slices.ContainsFunc(c.spec.Faults, func(fault scenario.Fault) bool { return fault.Action == action })
}

// startProcesses starts the relays first, so that the first handshake of each leaf is answered.
func (c *Cluster) startProcesses() error {
	if err := c.planProcesses(); err != nil {
		return err
	}
	for _, isRelay := range []bool{true, false} {
		err := runInParallel(len(c.processes), runtime.GOMAXPROCS(0), func(index int) error {
			planned := c.processes[index]
			if c.state.Nodes[planned.nodes[0]].IsRelay != isRelay {
				return nil
			}
			for _, node := range planned.nodes {
				if err := os.MkdirAll(c.Nodes[node].DataDirectory, 0o700); err != nil {
					return err
				}
			}
			pid, err := planned.start()
			for _, node := range planned.nodes {
				c.Nodes[node].PID, c.Nodes[node].Command = pid, planned.command
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// planProcesses divides the local nodes among processes.
func (c *Cluster) planProcesses() (err error) {
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	c.controls = make([]*nodeControl, len(c.Nodes))
	var current *process
	for index, node := range c.Nodes {
		if !c.IsLocal(index) {
			continue
		}
		if current == nil || !c.canShareProcess(current, index) {
			current = &process{
				command: append([]string{c.options.Executable}, c.Directory.listNodeArguments()...), isDetached: c.options.IsDetached,
				logPath: c.Directory.getNodePath(node.Name, "node.log"), inheritedFiles: c.portLocks, isGateway: node.API != "",
			}
			c.processes = append(c.processes, current)
		}
		current.nodes, current.command = append(current.nodes, index), append(current.command, node.Name)
		c.controls[index] = &nodeControl{process: current}
	}
	assignCores(c.processes, listAllowedCores(), c.options.GatewayCoreCount)
	allowThreads(len(c.processes))
	return nil
}

func (c *Cluster) canShareProcess(shared *process, index int) bool {
	first, node := &c.Nodes[shared.nodes[0]], &c.Nodes[index]
	return len(shared.nodes) < c.options.NodesPerProcess && !c.state.Nodes[index].IsRelay &&
		first.Site == node.Site && first.Class == node.Class
}

// IsLocal reports whether the node runs on this machine.
func (c *Cluster) IsLocal(index int) bool { return c.Nodes[index].Machine == c.options.Machines.Index }

// Executable returns the path of the binary that the nodes run.
func (c *Cluster) Executable() string { return c.options.Executable }

// ProcessCount returns the number of node processes on this machine.
func (c *Cluster) ProcessCount() int { return len(c.processes) }

// Stop ends every local node, paused ones too. Application logs are complete when it returns.
func (c *Cluster) Stop() error {
	err := runInParallel(len(c.processes), len(c.processes), func(index int) error { return c.processes[index].stop() })
	closeFiles(c.portLocks)
	return err
}

// ListViolations describes each breach of promise P3 that the emulator saw on this machine.
func (c *Cluster) ListViolations() []string {
	return c.state.ListViolations(c.state.CreatedAt, func(index int) string { return c.Nodes[index].Name })
}

// ListCrashes describes each exit of a process that neither a fault nor Stop caused.
func (c *Cluster) ListCrashes() []string {
	var crashes []string
	for _, started := range c.processes {
		for _, exit := range started.listCrashes() {
			crashes = append(crashes, fmt.Sprintf("%s exited by itself: %s", c.Nodes[started.nodes[0]].Name, exit))
		}
	}
	return crashes
}

// runInParallel calls work with each index below count, on at most workerCount goroutines, and returns the first error.
func runInParallel(count, workerCount int, work func(index int) error) error {
	errs := make([]error, count)
	var group sync.WaitGroup
	for first := range min(count, workerCount) {
		group.Go(func() {
			for index := first; index < count; index += workerCount {
				errs[index] = work(index)
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}
