package emulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// After a read of minDrainLength datagrams the socket may have further quiet ones, which would not end the next wait.
const minDrainLength = 64

type inboundState struct {
	line delayLine
	// quiet holds the quiet datagrams that came before their time. They never end a leaf's wait.
	quiet  []*heldDatagram
	random *rand.Rand
	// ready is the result of Receive, and lent holds the buffers that it refers to.
	ready []datagram.Datagram
	lent  []*heldDatagram
	// bufferedBytes counts the bytes that were read from the socket and that the Monitor still counts.
	bufferedBytes int64
	// consumedBytes counts those of them that the Monitor is about to be told of.
	consumedBytes int64
	nextReportAt  monotonic.Time
	// lastBatchLength is that of the last read of the socket.
	lastBatchLength int
	// downlinkEnteredAt is the latest time at which a datagram has entered the downlink of a leaf.
	downlinkEnteredAt monotonic.Time
}

// Receive returns the datagrams whose delivery time has come. While it waits,
// it also sends the datagrams that the node holds for others.
func (t *Transport) Receive(deadline time.Time) ([]datagram.Datagram, error) {
	in, monitor := &t.inbound, &t.state.Nodes[t.index].Monitor
	for _, held := range in.lent {
		in.line.recycleDatagram(held)
	}
	in.ready, in.lent = in.ready[:0], in.lent[:0]
	returnAt := convertDeadline(deadline)
	for {
		enqueuedBytes := monitor.GetEnqueuedBytes()
		wakeAt := t.beginSleep(min(returnAt, in.line.getDeadline()))
		if quietAt := t.findOverdueQuietArrival(wakeAt); quietAt < wakeAt {
			wakeAt = t.beginSleep(quietAt)
		}
		if in.lastBatchLength >= minDrainLength {
			wakeAt = t.beginSleep(ReadClock())
		}
		batch, err := t.inner.Receive(restoreDeadline(wakeAt))
		if err != nil {
			return nil, err
		}
		in.lastBatchLength = len(batch)
		t.waitWhilePaused()
		t.endSleep()
		if len(batch) == 0 {
			// The socket was empty, so the kernel dropped whatever was enqueued and not read.
			monitor.ConsumeUpTo(enqueuedBytes - in.bufferedBytes)
		}
		now := ReadClock()
		t.collectReady(now, batch)
		if now >= in.nextReportAt {
			in.nextReportAt = now - now%monotonic.Time(ReportInterval) + monotonic.Time(ReportInterval)
			t.onReport(now)
		}
		if t.isWoken.Swap(false) || len(in.ready) > 0 || now >= returnAt {
			return in.ready, nil
		}
		t.status.EmulatorWakeups.Add(1)
	}
}

// findOverdueQuietArrival returns when a relay wakes for a quiet datagram that cannot wait until wakeAt, or Never.
func (t *Transport) findOverdueQuietArrival(wakeAt monotonic.Time) monotonic.Time {
	arrivalAt := monotonic.Never
	for _, held := range t.inbound.quiet {
		if held.At.Add(datagram.MaxRelayReadDelay) < wakeAt && t.state.Nodes[t.index].IsRelay {
			arrivalAt = min(arrivalAt, roundUpToTick(held.At))
		}
	}
	return arrivalAt
}

// Sleep returns early if the node holds a datagram for another node that is due before deadline.
func (t *Transport) Sleep(deadline time.Time) {
	t.inner.Sleep(restoreDeadline(t.beginSleep(convertDeadline(deadline))))
	t.waitWhilePaused()
	t.endSleep()
}

// beginSleep returns the earlier of deadline and the time of the next outbound datagram.
func (t *Transport) beginSleep(deadline monotonic.Time) monotonic.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.outbound.isBackgroundRunning {
		deadline = min(deadline, t.outbound.line.getDeadline())
	}
	t.outbound.sleepsUntil = deadline
	return deadline
}

// endSleep sends what became due during the sleep.
func (t *Transport) endSleep() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outbound.sleepsUntil = 0
	if len(t.outbound.line.waiting) > 0 && !t.outbound.isBackgroundRunning {
		t.sendDue(ReadClock())
	}
}

// collectReady admits batch, and moves each datagram that is due to inbound.ready.
func (t *Transport) collectReady(now monotonic.Time, batch []datagram.Datagram) {
	in := &t.inbound
	in.quiet = slices.DeleteFunc(in.quiet, func(held *heldDatagram) bool {
		if held.At <= now {
			t.lendDatagram(held)
		}
		return held.At <= now
	})
	for _, received := range batch {
		t.admitDatagram(now, received)
	}
	for held := in.line.popDue(now); held != nil; held = in.line.popDue(now) {
		if held.Stage != StageDelivery {
			t.runReceiverStages(now, held)
			continue
		}
		t.lendDatagram(held)
	}
	if in.consumedBytes > 0 {
		t.state.Nodes[t.index].Monitor.Consume(in.consumedBytes)
		t.offers.addRelease(now, in.consumedBytes)
		in.bufferedBytes, in.consumedBytes = in.bufferedBytes-in.consumedBytes, 0
	}
	t.chargeTime(now)
}

// lendDatagram adds held to the result of Receive.
func (t *Transport) lendDatagram(held *heldDatagram) {
	t.countConsumedBytes(held)
	t.inbound.ready = append(t.inbound.ready, datagram.Datagram{Address: held.address, Data: held.data})
	t.inbound.lent = append(t.inbound.lent, held)
}

// admitDatagram takes over a datagram at its handoff stage.
func (t *Transport) admitDatagram(now monotonic.Time, received datagram.Datagram) {
	in, self := &t.inbound, &t.state.Nodes[t.index]
	from, isKnown := t.state.FindNode(received.Address)
	if !isKnown {
		in.ready = append(in.ready, received)
		return
	}
	original := heldDatagram{address: received.Address, data: received.Data, isQuiet: received.IsQuiet, isExact: t.state.Nodes[from].IsRelay && self.IsRelay}
	original.Transit = Transit{From: from, To: t.index, Stage: t.findHandoff(from, t.index)}
	if !t.cutTrailer(now, &original) {
		return
	}
	original.isBuffered = IsBuffered(&self.Profile, original.data)
	t.offers.addOffer(&original.Transit, original.isBuffered)
	if original.isBuffered {
		in.bufferedBytes += int64(original.Size)
		if t.isRemote(from) {
			self.Monitor.Enqueue(original.Size)
			t.checkBuffer(now, from, t.index)
		}
	}
	if original.Stage == StageDelivery && original.At <= now {
		in.ready = append(in.ready, datagram.Datagram{Address: received.Address, Data: original.data})
	} else if held := in.line.copyDatagram(original); held != nil {
		t.runReceiverStages(now, held)
		return
	}
	t.countConsumedBytes(&original)
}

// runReceiverStages runs the receiver's stages as far as now allows.
func (t *Transport) runReceiverStages(now monotonic.Time, held *heldDatagram) {
	switch {
	case !t.advanceInbound(now, &held.Transit):
		t.countConsumedBytes(held)
		t.inbound.line.recycleDatagram(held)
	case held.isQuiet && held.Stage == StageDelivery && held.At <= now:
		t.lendDatagram(held)
	case held.isQuiet && held.Stage == StageDelivery:
		t.inbound.quiet = append(t.inbound.quiet, held)
	default:
		t.inbound.line.push(held)
	}
}

// advanceInbound returns false if the datagram is dropped.
func (t *Transport) advanceInbound(now monotonic.Time, transit *Transit) bool {
	previousStage := transit.Stage
	if !t.state.Advance(now, transit, stageDownlink, t.inbound.random) {
		return false
	}
	if previousStage <= stageIngress && transit.Stage > stageIngress {
		t.countWANUsage(transit, kindIngressUsage)
	}
	if !t.state.Nodes[t.index].IsRelay {
		// A leaf reads a paced burst of quiet datagrams at once. They did not wait for each other in its downlink.
		now = min(now, max(transit.At, t.inbound.downlinkEnteredAt))
		t.inbound.downlinkEnteredAt = now
	}
	return t.state.Advance(now, transit, StageDelivery, t.inbound.random)
}

func (t *Transport) countConsumedBytes(held *heldDatagram) {
	if held.isBuffered {
		t.inbound.consumedBytes += int64(held.Size)
	}
}
