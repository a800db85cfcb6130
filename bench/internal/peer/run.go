// Package peer measures one run of a workload on a broker: it starts the broker and
// the devices, emulates the links, publishes, and collects the receipts.
package peer

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/link"
	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// maxBacklogDrain bounds the wait for broadcasts after the last publish. A broker that needs longer is saturated.
	maxBacklogDrain = 5 * time.Second
	// usageReadTime is reserved before time zero for reading the CPU time of every process.
	usageReadTime = 50 * time.Millisecond
	// maxLogTailBytes is how much of the processes' output an error quotes.
	maxLogTailBytes = 2 << 10
)

var priorities = []message.Priority{message.Safety, message.Normal, message.Bulk}

// System is a broker and the way that the publisher uses it.
type System struct {
	Broker broker.Kind
	// BatchSize is the number of broadcasts in one broker message, at least 1.
	BatchSize int
}

// Options describe one run.
type Options struct {
	Workload        *workload.Workload
	System          System
	NodesPerProcess int
	// Directory is empty, and receives the files of the broker and the devices.
	Directory        string
	BrokerExecutable string
	// DeviceCommand starts a process that calls device.Serve.
	DeviceCommand []string
}

type run struct {
	Options
	tuning  settings
	plan    *scenario.Plan
	streams []*stream
	tracker *tracker
	// startedAt is time zero of the plan. It is nil until the first publish.
	startedAt atomic.Pointer[time.Time]
	// stop ends the run, and so its processes and tasks. The first cause is the run's error.
	stop context.CancelCauseFunc
	// tasks are the senders and the faults.
	tasks sync.WaitGroup

	network                          link.Network
	processes                        processGroup
	brokerAddresses                  []netip.AddrPort
	brokerProcesses, deviceProcesses []*os.Process
	// processIndexes maps a node's index to an index into deviceProcesses.
	processIndexes map[int]int
}

// OpenNetwork returns the kind of network that w needs.
func OpenNetwork(w *workload.Workload) (link.Network, error) {
	if w.IsLossy() {
		return link.OpenPacketNetwork(w.Scenario)
	}
	return link.NewProxyNetwork(w.Scenario), nil
}

// Measure performs one run. No process or network outlives it.
func Measure(ctx context.Context, options Options) (_ result.Measurement, err error) {
	spec := options.Workload.Scenario
	r := &run{Options: options, tuning: options.System.chooseSettings(options.Workload), plan: spec.BuildPlan(), processIndexes: map[int]int{}}
	r.streams, err = planStreams(spec, r.plan, r.tuning)
	if err != nil {
		return result.Measurement{}, err
	}
	log, err := os.Create(filepath.Join(options.Directory, "processes.log"))
	if err != nil {
		return result.Measurement{}, err
	}
	defer log.Close()
	r.network, err = OpenNetwork(options.Workload)
	if err != nil {
		return result.Measurement{}, err
	}
	defer func() { err = errors.Join(err, r.network.Close()) }()
	ctx, r.stop = context.WithCancelCause(ctx)
	r.tracker, r.processes = newTracker(r.streams, spec.Nodes), processGroup{network: r.network, log: log, handleExit: r.stop}
	measurement, err := r.startAndMeasure(ctx)
	r.stop(err)
	r.tasks.Wait()
	r.processes.waiters.Wait()
	if err != nil {
		output, _ := os.ReadFile(log.Name()) // It only adds detail to the error.
		return result.Measurement{}, fmt.Errorf("%w\n%s", context.Cause(ctx), output[max(0, len(output)-maxLogTailBytes):])
	}
	return measurement, nil
}

// sender publishes the messages of one priority.
type sender struct {
	publisher broker.Publisher
	schedule  []publication
}

func (r *run) startAndMeasure(ctx context.Context) (result.Measurement, error) {
	driver, err := broker.FindDriver(r.System.Broker)
	if err != nil {
		return result.Measurement{}, err
	}
	if err := r.startBrokers(ctx, driver); err != nil {
		return result.Measurement{}, err
	}
	var senders []sender
	for _, priority := range priorities {
		publisher, err := r.connectPublisher(ctx, driver, priority)
		if err != nil {
			return result.Measurement{}, fmt.Errorf("connect the publisher of priority %v: %w", priority, err)
		}
		defer publisher.Close()
		senders = append(senders, sender{publisher, schedulePublications(r.streams, priority, r.tuning)})
	}
	if err := r.startDevices(ctx); err != nil {
		return result.Measurement{}, err
	}
	restorePriority := raisePriorities(r.brokerProcesses)
	defer restorePriority()
	return r.measureLoad(ctx, senders)
}

func (r *run) handleReceipts(data []byte) {
	receipts, err := device.DecodeReceipts(data)
	if startedAt := r.startedAt.Load(); startedAt != nil {
		for _, receipt := range receipts {
			err = errors.Join(err, r.tracker.recordReceipt(time.Since(*startedAt), receipt))
		}
	}
	if err != nil {
		r.stop(err)
	}
}

// startTask ends the run if task fails.
func (r *run) startTask(task func() error) {
	r.tasks.Go(func() {
		if err := task(); err != nil {
			r.stop(err)
		}
	})
}

// measureLoad counts CPU time from time zero of the plan to the end of the drain, as the lab does.
func (r *run) measureLoad(ctx context.Context, senders []sender) (result.Measurement, error) {
	startedAt := time.Now().Add(r.tuning.warmup + usageReadTime)
	r.startedAt.Store(&startedAt)
	for _, s := range senders {
		r.startTask(func() error { return s.publishSchedule(ctx, startedAt) })
	}
	injector := faultInjector{setFaults: r.setNodeFaults, active: map[int][]*scenario.Fault{}}
	for index := range r.plan.Faults {
		r.startTask(func() error { return injector.injectFault(ctx, &r.plan.Faults[index], startedAt) })
	}
	if err := sleepUntil(ctx, startedAt.Add(-usageReadTime)); err != nil {
		return result.Measurement{}, err
	}
	before, beforeErr := r.readUsage()
	select {
	case <-r.tracker.completed:
	case <-time.After(time.Until(startedAt.Add(r.computeDeadline()))):
	case <-ctx.Done():
	}
	end := time.Since(startedAt)
	after, afterErr := r.readUsage()
	lag, linkErr := r.network.MeasureLag()
	measurement := result.ExtractLatencies(r.tracker.buildReport(r.Workload.Scenario, r.plan, injector.listRecords(), end), r.Workload)
	measurement.ProcessCount, measurement.LinkLag = len(r.brokerProcesses)+len(r.deviceProcesses), report.ToMilliseconds(lag)
	measurement.BrokerCPUSeconds = (after.broker - before.broker).Seconds()
	measurement.CPUSeconds = measurement.BrokerCPUSeconds + (after.devices - before.devices).Seconds()
	measurement.HarnessCPUSeconds = (after.harness - before.harness).Seconds()
	measurement.MachineCPUSeconds = after.machine.ComputeBusyTime(before.machine).Seconds() - measurement.HarnessCPUSeconds
	return measurement, errors.Join(context.Cause(ctx), beforeErr, afterErr, linkErr)
}

// computeDeadline returns the end of the drain. Patches and faults get all of the scenario's, because they outlast the publish phase.
func (r *run) computeDeadline() time.Duration {
	spec := r.Workload.Scenario
	if r.Workload.IsThroughputTest() {
		return spec.Duration + min(spec.Drain, maxBacklogDrain)
	}
	return spec.Duration + spec.Drain
}

// publishSchedule is open-loop: a late publication does not move the later ones.
func (s sender) publishSchedule(ctx context.Context, startedAt time.Time) error {
	for _, next := range s.schedule {
		if err := sleepUntil(ctx, startedAt.Add(next.at)); err != nil {
			return err
		}
		if err := s.publisher.Publish(next.topic, next.payload); err != nil {
			return fmt.Errorf("publish to %s at %v: %w", next.topic, next.at, err)
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// usage is CPU time so far. The harness is this process: the publisher and the links.
type usage struct {
	broker, devices, harness time.Duration
	machine                  procfs.CPUTimes
}

func (r *run) readUsage() (usage, error) {
	var current usage
	var errs [3]error
	current.broker, errs[0] = sumProcessCPU(r.brokerProcesses)
	current.devices, errs[1] = sumProcessCPU(r.deviceProcesses)
	current.harness, errs[2] = procfs.ReadProcessCPU(os.Getpid())
	current.machine = procfs.ReadCPUTimes()
	return current, errors.Join(errs[:]...)
}
