package daemon

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/parallelism"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

const (
	// clockOrigin keeps readings positive after the core subtracts any age from them.
	clockOrigin = monotonic.Time(365 * 24 * time.Hour)

	// A batch of drainThreshold datagrams suggests that the socket has more. The receiver then reads
	// again before it advances the engine.
	drainThreshold = 16
	// MaxDrainCount bounds the datagrams between two advances of the engine.
	MaxDrainCount = 512

	// MaxDeferredCount bounds the events that share one Advance while goroutines contend for the lock.
	MaxDeferredCount = 16
)

var pastDeadline = time.Unix(1, 0)

// runReceiver feeds datagrams and timeouts to the engine until the node stops.
func (d *Daemon) runReceiver() {
	defer close(d.receiverDone)
	// The conversion is cached, because an unchanged deadline saves the transport a system call.
	deadline, convertedDeadline := pastDeadline, monotonic.Time(0)
	for drainedCount := 0; ; {
		datagrams, err := d.receive(deadline)
		if err != nil {
			d.logger.Error("the node stops, because its socket failed", "error", err)
			d.stop(err)
			return
		}
		drainedCount += len(datagrams)
		shouldDrain := len(datagrams) >= drainThreshold && drainedCount < MaxDrainCount
		next, readAt, clock, isRunning := d.runReceiverTurn(datagrams, drainedCount, shouldDrain)
		if !isRunning {
			return
		}
		if !shouldDrain {
			drainedCount = 0
		}
		if readAt != 0 {
			d.transport.Sleep(clock.convertDeadline(readAt))
			next = d.getReceiverDeadline()
		}
		if next != convertedDeadline || len(datagrams) == 0 {
			deadline, convertedDeadline = clock.convertDeadline(next), next
		}
	}
}

// runReceiverTurn returns the time of the next turn, which is 0 if shouldDrain. Unless
// readAt is 0, the receiver sleeps until then, and datagrams do not wake it.
func (d *Daemon) runReceiverTurn(datagrams []datagram.Datagram, drainedCount int, shouldDrain bool) (next, readAt monotonic.Time, clock clockReading, isRunning bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return 0, 0, clock, false
	}
	clock = takeClockReading()
	now := clock.now
	if drainedCount == 0 && now < d.receiverDeadline {
		return d.receiverDeadline, 0, clock, true // Another goroutine has advanced the engine, and changed the deadline.
	}
	for _, received := range datagrams {
		d.engine.HandleDatagram(now, received)
	}
	if len(datagrams) > 0 {
		now = clock.estimateNow()
	}
	if shouldDrain {
		d.receiverDeadline = 0
		return 0, 0, clock, true
	}
	d.engine.SetLeafQuota(ComputeLeafQuota(drainedCount))
	next, readAt = d.advanceEngine(now)
	if readAt != 0 {
		next = min(next, readAt)
		readAt = next
	}
	d.receiverDeadline = next
	return next, readAt, clock, true
}

func (d *Daemon) getReceiverDeadline() monotonic.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return 0
	}
	return d.receiverDeadline
}

// requestTurn makes the receiver read the socket and advance the engine. The caller holds the lock.
func (d *Daemon) requestTurn() {
	d.receiverDeadline = 0
	d.transport.Wake()
}

// RunEngineTurn is runTurn for other packages. handle must not block or retain the engine.
func (d *Daemon) RunEngineTurn(handle func(now monotonic.Time, core *engine.Engine)) error {
	return d.runTurn(func(now monotonic.Time) { handle(now, d.engine) })
}

// runTurn calls handle under the lock, then advances the engine. It returns an
// error, and does not call handle, if the node has stopped.
func (d *Daemon) runTurn(handle func(now monotonic.Time)) error {
	return d.runOptionalTurn(func(now monotonic.Time) bool {
		handle(now)
		return true
	})
}

// runOptionalTurn is runTurn for an event that may leave the engine's output and deadline unchanged.
func (d *Daemon) runOptionalTurn(handle func(now monotonic.Time) (needsAdvance bool)) error {
	d.contenderCount.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return d.err
	}
	clock := takeClockReading()
	if handle(clock.now) || d.deferredCount > 0 {
		d.finishTurn(clock)
	} else {
		d.contenderCount.Add(-1)
		d.notifyApplication(clock.now)
	}
	return nil
}

// finishTurn advances the engine, unless another goroutine is about to.
func (d *Daemon) finishTurn(clock clockReading) {
	d.deferredCount++
	if d.contenderCount.Add(-1) > 0 && d.deferredCount < MaxDeferredCount {
		return
	}
	now := clock.estimateNow()
	// If the receiver is draining, or is late as after a pause of the process, the socket may hold
	// the answers that timers are waiting for. The receiver reads them first and then advances.
	if now.Sub(d.receiverDeadline) > maxReceiverDelay {
		d.requestTurn()
		return
	}
	// On a leaf's single processor, waking the receiver is a goroutine switch, which costs far less
	// than the wake-up of the process at a deadline that no longer applies.
	deadline, _ := d.advanceEngine(now)
	if deadline < d.receiverDeadline || deadline > d.receiverDeadline && d.Certificate().Role == identity.Leaf {
		d.receiverDeadline = deadline
		d.transport.Wake()
	}
}

// advanceEngine sends the engine's datagrams, starts its jobs and returns its deadline and Output.ReadAt.
func (d *Daemon) advanceEngine(now monotonic.Time) (deadline, readAt monotonic.Time) {
	d.deferredCount = 0
	output := d.engine.Advance(now)
	d.exportRosters()
	d.recordLargeGrants(now)
	if len(output.Datagrams) > 0 {
		d.transport.Send(output.Datagrams)
	}
	for _, next := range output.Jobs {
		d.startJob(next)
	}
	d.startCertificateCheck(now)
	if d.saveRelayFiles != nil {
		d.saveRelayFiles(now)
	}
	d.notifyApplication(now)
	return max(min(output.Deadline, d.certificateCheckAt), now), output.ReadAt
}

func (d *Daemon) notifyApplication(now monotonic.Time) {
	d.zoneWatch.checkEngine(now, d.engine)
	if d.subscription != nil && d.subscription.isWaiting && d.engine.Inbox().HasEntries() {
		d.wakeSubscription()
	}
}

// startJob gives a job to an idle worker or to a new one. The core bounds the
// number of jobs in progress, and so the number of workers. Workers are kept
// because their stacks have grown to what a turn needs.
func (d *Daemon) startJob(next job.Job) {
	d.runningJobs.Add(1)
	select {
	case d.idleWorkers <- next:
	default:
		go func() {
			for isOpen := true; isOpen; next, isOpen = <-d.idleWorkers {
				d.runJob(next)
			}
		}()
	}
}

func (d *Daemon) runJob(next job.Job) {
	defer d.runningJobs.Done()
	if next.IsLong {
		releaseProcessors := parallelism.Reserve()
		defer releaseProcessors()
	}
	ensurePreemption()
	next.Run()
	if d.runTurn(next.Finish) != nil {
		// The node is closing. Its logs must still learn the result before they are closed.
		d.mutex.Lock()
		defer d.mutex.Unlock()
		next.Finish(readClock())
	}
}
