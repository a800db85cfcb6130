package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// faultInjector applies the plan's faults, which may overlap, and records when it did.
type faultInjector struct {
	// setFaults replaces the active faults of a node.
	setFaults func(nodeIndex int, active []*scenario.Fault) error

	mutex   sync.Mutex
	active  map[int][]*scenario.Fault
	records []checker.Fault
}

// injectFault returns when the fault has ended, or has started if it never ends.
func (f *faultInjector) injectFault(ctx context.Context, event *scenario.FaultEvent, startedAt time.Time) error {
	if err := sleepUntil(ctx, startedAt.Add(event.At)); err != nil {
		return err
	}
	index, err := f.startFault(event, startedAt)
	end, hasEnd := event.GetEnd()
	if err != nil || !hasEnd {
		return err
	}
	if err := sleepUntil(ctx, startedAt.Add(end)); err != nil {
		return err
	}
	return f.endFault(event, index, startedAt)
}

func (f *faultInjector) startFault(event *scenario.FaultEvent, startedAt time.Time) (recordIndex int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	interval := checker.Interval{Start: time.Since(startedAt), End: checker.Never}
	for _, node := range event.Nodes {
		f.active[node] = append(f.active[node], &event.Fault)
		err = errors.Join(err, f.setFaults(node, f.active[node]))
	}
	f.records = append(f.records, checker.Fault{
		Interval: interval, Action: event.Action, Nodes: event.Nodes, BytesPerSecond: event.BytesPerSecond,
		AppliedAt: time.Since(startedAt), UndoneAt: checker.Never,
	})
	return len(f.records) - 1, err
}

func (f *faultInjector) endFault(event *scenario.FaultEvent, recordIndex int, startedAt time.Time) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.records[recordIndex].UndoneAt = time.Since(startedAt)
	for _, node := range event.Nodes {
		f.active[node] = slices.DeleteFunc(f.active[node], func(fault *scenario.Fault) bool { return fault == &event.Fault })
		err = errors.Join(err, f.setFaults(node, f.active[node]))
	}
	f.records[recordIndex].End = time.Since(startedAt)
	return err
}

func (f *faultInjector) listRecords() []checker.Fault {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.records)
}

// setNodeFaults pauses with SIGSTOP, as the lab does. The kernel then still fills the node's socket buffers.
func (r *run) setNodeFaults(nodeIndex int, active []*scenario.Fault) error {
	r.network.SetFaults(nodeIndex, active)
	signal := syscall.SIGCONT
	if slices.ContainsFunc(active, func(fault *scenario.Fault) bool { return fault.Action.PausesNode() }) {
		signal = syscall.SIGSTOP
	}
	return r.deviceProcesses[r.processIndexes[nodeIndex]].Signal(signal)
}
