// Package peer measures one run of a workload on a broker: it starts the broker and
// the devices, emulates the links, publishes, and collects the receipts.
package peer

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// maxBacklogDrain bounds the wait for broadcasts after the last publish. A broker that needs longer is saturated.
	maxBacklogDrain = 5 * time.Second
	// maxLogTailBytes is how much of the processes' output an error quotes.
	maxLogTailBytes = 2 << 10
)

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
	streams []*stream
	tracker *tracker
	// startedAt is time zero of the plan. It is nil until the first publish.
	startedAt atomic.Pointer[time.Time]
	// stop ends the run, and so its processes. The first cause is the run's error.
	stop context.CancelCauseFunc

	processes     processGroup
	brokerAddress string
	brokerPID     int
	devicePIDs    []int
	proxies       map[*scenario.Class]*link.Proxy
}

// Measure performs one run. No process outlives it.
func Measure(ctx context.Context, options Options) (result.Measurement, error) {
	streams, err := planStreams(options.Workload, options.System)
	if err != nil {
		return result.Measurement{}, err
	}
	log, err := os.Create(filepath.Join(options.Directory, "processes.log"))
	if err != nil {
		return result.Measurement{}, err
	}
	defer log.Close()
	ctx, stop := context.WithCancelCause(ctx)
	r := &run{Options: options, streams: streams, tracker: newTracker(), stop: stop, processes: processGroup{log: log, handleExit: stop}}
	for _, s := range streams {
		r.tracker.addStream(s.scheduledTimes, options.Workload.CountTargets(s.traffic), len(options.Workload.Scenario.Nodes))
	}
	measurement, err := r.startAndMeasure(ctx)
	stop(err)
	r.processes.waiters.Wait()
	for _, proxy := range r.proxies {
		_ = proxy.Close() // The run is over.
	}
	if err != nil {
		output, _ := os.ReadFile(log.Name()) // It only adds detail to the error.
		return result.Measurement{}, fmt.Errorf("%w\n%s", context.Cause(ctx), output[max(0, len(output)-maxLogTailBytes):])
	}
	return measurement, nil
}

func (r *run) startAndMeasure(ctx context.Context) (result.Measurement, error) {
	driver, err := broker.FindDriver(r.System.Broker)
	if err != nil {
		return result.Measurement{}, err
	}
	if err := r.startBroker(ctx, driver); err != nil {
		return result.Measurement{}, err
	}
	var topics []string
	for _, s := range r.streams {
		topics = append(topics, s.Topic())
	}
	publisher, err := driver.ConnectPublisher(ctx, r.brokerAddress, topics, r.handleReceipt)
	if err != nil {
		return result.Measurement{}, fmt.Errorf("connect the publisher: %w", err)
	}
	defer publisher.Close()
	if err := r.startProxies(); err != nil {
		return result.Measurement{}, err
	}
	if err := r.startDevices(ctx); err != nil {
		return result.Measurement{}, err
	}
	restorePriority := raisePriorities(r.brokerPID)
	defer restorePriority()
	return r.measureLoad(ctx, publisher)
}

func (r *run) handleReceipt(data []byte) {
	receipt, err := device.DecodeReceipt(data)
	if startedAt := r.startedAt.Load(); err == nil && startedAt != nil {
		err = r.tracker.recordReceipt(time.Since(*startedAt), receipt)
	}
	if err != nil {
		r.stop(err)
	}
}

// measureLoad counts CPU time from the first publish to the end of the drain, as the lab does.
func (r *run) measureLoad(ctx context.Context, publisher broker.Publisher) (result.Measurement, error) {
	before, beforeErr := r.readUsage()
	startedAt := time.Now()
	r.startedAt.Store(&startedAt)
	var senders sync.WaitGroup
	for _, s := range r.streams {
		senders.Go(func() {
			if err := publishStream(ctx, publisher, s, startedAt); err != nil {
				r.stop(err)
			}
		})
	}
	senders.Wait()
	select {
	case <-r.tracker.completed:
	case <-time.After(time.Until(startedAt.Add(r.computeDeadline()))):
	case <-ctx.Done():
	}
	measurement := r.tracker.buildMeasurement()
	after, afterErr := r.readUsage()
	measurement.ProcessCount = 1 + len(r.devicePIDs)
	measurement.BrokerCPUSeconds = (after.broker - before.broker).Seconds()
	measurement.CPUSeconds = measurement.BrokerCPUSeconds + (after.devices - before.devices).Seconds()
	measurement.HarnessCPUSeconds = (after.harness - before.harness).Seconds()
	measurement.MachineCPUSeconds = after.machine.ComputeBusyTime(before.machine).Seconds() - measurement.HarnessCPUSeconds
	return measurement, errors.Join(context.Cause(ctx), beforeErr, afterErr)
}

// computeDeadline returns the end of the drain. Patches get all of the scenario's, because their pacing outlasts the publish phase.
func (r *run) computeDeadline() time.Duration {
	spec := r.Workload.Scenario
	if r.Workload.Patches != nil {
		return spec.Duration + spec.Drain
	}
	return spec.Duration + min(spec.Drain, maxBacklogDrain)
}

// publishStream is open-loop: a late publication does not move the later ones.
func publishStream(ctx context.Context, publisher broker.Publisher, s *stream, startedAt time.Time) error {
	for _, next := range s.publications {
		if err := sleepUntil(ctx, startedAt.Add(next.at)); err != nil {
			return err
		}
		if err := publisher.Publish(s.Topic(), next.payload); err != nil {
			return fmt.Errorf("publish %s at %v: %w", s.traffic.Name, next.at, err)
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
	current.broker, errs[0] = sumProcessCPU(r.brokerPID)
	current.devices, errs[1] = sumProcessCPU(r.devicePIDs...)
	current.harness, errs[2] = sumProcessCPU(os.Getpid())
	current.machine = procfs.ReadCPUTimes()
	return current, errors.Join(errs[:]...)
}
