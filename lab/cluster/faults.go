package cluster

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ControlSignal tells a shared process that Status.IsKillRequested changed for one of its nodes.
const ControlSignal = syscall.SIGUSR1

// nodeControl holds the faults of one local node.
type nodeControl struct {
	process *process

	// mutex serializes the faults and the disk operations of the node.
	mutex sync.Mutex
	// faults may hold one fault several times, if its repetitions overlap.
	faults []*scenario.Fault
	// powerLossCount varies what successive power losses tear.
	powerLossCount uint64
}

func (n *nodeControl) isKilled() bool {
	return slices.ContainsFunc(n.faults, func(fault *scenario.Fault) bool { return fault.Action.KillsNode() })
}

func (n *nodeControl) isPaused() bool {
	return slices.ContainsFunc(n.faults, func(fault *scenario.Fault) bool { return fault.Action == scenario.ActionPause })
}

// Apply starts fault on the given nodes, or for partition_site on their sites. It skips
// the nodes of other machines. Faults may overlap. A pause returns once the process has stopped, and an action
// that kills once the node is dead and its disk is altered. move and remove are API requests, and errors here.
func (c *Cluster) Apply(fault *scenario.Fault, nodes []int) error {
	return c.changeFault(fault, nodes, 1, func(index int, control *nodeControl) error {
		control.faults = append(control.faults, fault)
		if err := c.reconcileNode(index, control); err != nil {
			return err
		}
		return c.alterDisk(index, control, fault.Action)
	})
}

// Undo reverses one Apply with the same arguments. It restarts a killed node, and does not wait until that is ready.
func (c *Cluster) Undo(fault *scenario.Fault, nodes []int) error {
	return c.changeFault(fault, nodes, -1, func(index int, control *nodeControl) error {
		position := slices.Index(control.faults, fault)
		if position < 0 {
			return fmt.Errorf("no %s fault is active", fault.Action)
		}
		control.faults = slices.Delete(control.faults, position, position+1)
		return c.reconcileNode(index, control)
	})
}

func (c *Cluster) changeFault(fault *scenario.Fault, nodes []int, countChange int, change func(int, *nodeControl) error) error {
	switch fault.Action {
	case scenario.ActionMove, scenario.ActionRemove, scenario.ActionPark, scenario.ActionLosePosition:
		return fmt.Errorf("action %s is an API request, not a fault of the cluster", fault.Action)
	case scenario.ActionPartitionSite:
		c.changePartitions(nodes, countChange)
		return nil
	}
	// The nodes of one fault fail at the same time.
	return runInParallel(len(nodes), len(nodes), func(position int) error {
		index := nodes[position]
		control := c.controls[index]
		if control == nil {
			return nil
		}
		control.mutex.Lock()
		defer control.mutex.Unlock()
		if err := change(index, control); err != nil {
			return fmt.Errorf("%s of %s: %w", fault.Action, c.Nodes[index].Name, err)
		}
		return nil
	})
}

func (c *Cluster) changePartitions(nodes []int, countChange int) {
	c.partitionMutex.Lock()
	defer c.partitionMutex.Unlock()
	for _, index := range nodes {
		site := c.spec.Nodes[index].SiteIndex
		c.partitionCounts[site] += countChange
		c.state.Sites[site].IsPartitioned.Store(c.partitionCounts[site] > 0)
	}
}

// reconcileNode makes the node's link, disk, clock and process agree with its active faults.
func (c *Cluster) reconcileNode(index int, control *nodeControl) error {
	c.state.Nodes[index].Faults.Set(control.faults)
	if control.process.isShared() {
		return reconcileSharedProcess(control, &c.state.Statuses[index])
	}
	if control.isKilled() {
		return control.process.kill()
	}
	// A crashed node stays down, so that the crash is not hidden.
	if len(control.process.listCrashes()) == 0 {
		if _, err := control.process.start(); err != nil {
			return err
		}
	}
	if control.isPaused() {
		return control.process.pause()
	}
	return control.process.sendSignal(syscall.SIGCONT)
}

// reconcileSharedProcess asks the process to pause, kill or restart one of its nodes.
func reconcileSharedProcess(control *nodeControl, status *emulator.Status) error {
	status.IsPauseRequested.Store(control.isPaused())
	isKilled := control.isKilled()
	if status.IsKillRequested.Swap(isKilled) == isKilled {
		return nil
	}
	if err := control.process.sendSignal(ControlSignal); err != nil {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); isKilled && status.PID.Load() != 0 && control.process.isRunning(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("the node is still running after %s", stopTimeout)
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}
