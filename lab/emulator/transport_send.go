package emulator

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

type outboundState struct {
	line   delayLine
	random *rand.Rand
	// trains has the train in line that the next datagram to each leaf may join.
	trains map[uint32]train
	// inline is sent by the node's own goroutines.
	inline outboundBatch
	// backgroundSignal is nil unless there is a background sender goroutine. isBackgroundRunning means that it serves line.
	backgroundSignal    chan struct{}
	isBackgroundRunning bool
	// sleepsUntil is the deadline of the blocked Receive, or 0 if none is blocked.
	sleepsUntil monotonic.Time
}

// train is a list of held datagrams to one leaf. Only first is in the delay line.
type train struct{ first, last *heldDatagram }

// outboundBatch is the datagrams of one send on the real socket.
type outboundBatch struct {
	// due holds the datagrams that have reached their handoff, and batch what the socket sends.
	due   []*heldDatagram
	batch []datagram.Datagram
}

// Send offers the datagrams to the network.
func (t *Transport) Send(datagrams []datagram.Datagram) {
	if len(datagrams) == 0 {
		return
	}
	t.waitWhilePaused()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := ReadClock()
	for _, offered := range datagrams {
		if to, isKnown := t.state.FindNode(offered.Address); isKnown {
			t.offerDatagram(now, to, offered)
		} else {
			t.outbound.inline.batch = append(t.outbound.inline.batch, offered)
		}
	}
	t.sendDue(now)
	switch out := &t.outbound; {
	case out.isBackgroundRunning:
	case out.backgroundSignal != nil && len(out.line.waiting) >= minBackgroundTrainCount && !t.isClosed && runtime.GOMAXPROCS(0) > 1:
		out.isBackgroundRunning = true
		out.backgroundSignal <- struct{}{}
	case out.line.getDeadline() < out.sleepsUntil:
		out.sleepsUntil = 0
		t.inner.Wake()
	}
}

// offerDatagram shows the datagram to the receiver's monitor, before anything can delay or drop it.
func (t *Transport) offerDatagram(now monotonic.Time, to uint32, offered datagram.Datagram) {
	receiver, size := &t.state.Nodes[to], uint32(len(offered.Data))
	monitor := &receiver.Monitor
	monitor.RateBreaches.Record(now, t.index, monitor.ChargeRate(now, size, &receiver.Profile))
	isBuffered := !t.isRemote(to) && IsBuffered(&receiver.Profile, offered.Data)
	if isBuffered {
		monitor.AddInFlight(now, size)
		t.checkBuffer(now, t.index, to)
	}
	transit, survives := t.state.Launch(now, t.index, to, size, t.outbound.random)
	original := heldDatagram{Transit: transit, address: offered.Address, data: offered.Data, isBuffered: isBuffered, isQuiet: offered.IsQuiet}
	if survives {
		if held := t.outbound.line.copyDatagram(original); held != nil {
			t.runSenderStages(now, held, &t.outbound.inline)
			return
		}
	}
	t.removeInFlight(&original)
	if transit.Stage >= stageIngress {
		original.At = now // Launch has also run this machine's replicas of the receiver's queues.
		t.queueDropNotice(&original, kindLost, &t.outbound.inline)
	} else {
		t.queueDropNotice(&original, kindDropped, &t.outbound.inline)
	}
}

// runSenderStages runs the sender's stages as far as now allows.
func (t *Transport) runSenderStages(now monotonic.Time, held *heldDatagram, next *outboundBatch) {
	handoff := t.findHandoff(held.From, held.To)
	isInTrain := held.Stage == StageDelivery
	switch {
	case now.Sub(held.OfferedAt) > datagram.MaxLifetime || !t.state.Advance(now, &held.Transit, handoff, t.outbound.random):
		t.removeInFlight(held)
		t.queueDropNotice(held, kindDropped, next)
		t.outbound.line.recycleDatagram(held)
	case held.Stage < handoff:
		t.outbound.line.push(held)
	case !isInTrain && held.Stage == StageDelivery && held.At > now:
		t.extendTrain(held)
	default:
		next.due = append(next.due, held)
	}
}

// extendTrain adds held to the train of its leaf.
func (t *Transport) extendTrain(held *heldDatagram) {
	out := &t.outbound
	switch open := out.trains[held.To]; {
	case open.first == nil:
		out.line.push(held)
		out.trains[held.To] = train{held, held}
	case held.getWakeTime() < open.first.dueAt-monotonic.Time(tickDuration):
		out.line.decreaseDueTime(open.first, held.getWakeTime())
		fallthrough
	default:
		open.last.next = held
		out.trains[held.To] = train{open.first, held}
	}
}

func (t *Transport) removeInFlight(held *heldDatagram) {
	if held.isBuffered {
		t.state.Nodes[held.To].Monitor.RemoveInFlight(held.OfferedAt, held.Size)
	}
}

// sendDue sends every datagram that has reached its handoff and is not left to the
// background sender. The caller holds t.mutex, and has just read now.
func (t *Transport) sendDue(now monotonic.Time) {
	next := &t.outbound.inline
	if !t.outbound.isBackgroundRunning {
		t.collectDue(now, next)
	}
	t.prepareBatch(now, next)
	t.sendBatch(next)
	t.recycleBatch(next)
}

func (t *Transport) collectDue(now monotonic.Time, next *outboundBatch) {
	line := &t.outbound.line
	for held := line.popDue(now); held != nil; held = line.popDue(now) {
		if held.Stage == StageDelivery {
			delete(t.outbound.trains, held.To)
		}
		for held != nil {
			follower := held.next
			held.next = nil
			t.runSenderStages(now, held, next)
			held = follower
		}
	}
}

func (t *Transport) prepareBatch(now monotonic.Time, next *outboundBatch) {
	// The socket can segment consecutive datagrams to one address from a single write.
	slices.SortStableFunc(next.due, func(a, b *heldDatagram) int { return cmp.Compare(a.To, b.To) })
	for _, held := range next.due {
		t.removeInFlight(held)
		if held.isBuffered {
			t.state.Nodes[held.To].Monitor.Enqueue(held.Size)
		}
		t.countWANUsage(&held.Transit, kindEgressUsage)
		t.appendTrailer(now, held)
		next.batch = append(next.batch, datagram.Datagram{Address: held.address, Data: held.data, IsQuiet: held.isQuiet || t.canArriveQuietly(held)})
	}
	t.chargeTime(now)
}

func (t *Transport) sendBatch(next *outboundBatch) {
	if len(next.batch) > 0 && !t.status.IsKillRequested.Load() {
		t.inner.Send(next.batch)
	}
}

func (t *Transport) recycleBatch(sent *outboundBatch) {
	for _, held := range sent.due {
		t.outbound.line.recycleDatagram(held)
	}
	sent.due, sent.batch = sent.due[:0], sent.batch[:0]
}
