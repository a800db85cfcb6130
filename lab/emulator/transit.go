package emulator

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// HeaderBytes is the size of the IPv4 and UDP headers. They count toward the
// MTU. Rates and buffers count UDP payload bytes only.
const HeaderBytes = 28

// Stage is a position on the path between two nodes.
type Stage uint8

// The stages in path order. All but the last two are queues. The latencies of
// the path are added in one stage, after the queues, which changes no total.
const (
	stageUplink Stage = iota
	stageSenderRadio
	stageEgress
	stageIngress
	stageReceiverRadio
	stageDownlink
	stagePropagation
	// StageDelivery is the end of the path. Transit.At is then the delivery time.
	StageDelivery
)

// Transit is a datagram on its path.
type Transit struct {
	// From and To are node indexes.
	From, To uint32
	// Size is the length of the UDP payload.
	Size uint32
	// Stage is the next stage, which the datagram reaches at At.
	Stage     Stage
	At        monotonic.Time
	OfferedAt monotonic.Time
}

// Launch starts a datagram on its path. It returns false if the MTU or random
// loss drops it. A lost datagram still takes its share of each queue.
func (n *Network) Launch(now monotonic.Time, from, to, size uint32, random *rand.Rand) (Transit, bool) {
	transit := Transit{From: from, To: to, Size: size, At: now, OfferedAt: now}
	sender, receiver := &n.Nodes[from], &n.Nodes[to]
	if size+HeaderBytes > min(sender.MTU, receiver.MTU) {
		return transit, false
	}
	survival := (1 - sender.Loss) * (1 - receiver.Loss)
	if sender.Site != receiver.Site {
		survival *= 1 - n.WAN.Loss
	}
	if survival < 1 && random.Float64() >= survival {
		n.Advance(now, &transit, stagePropagation, random)
		return transit, false
	}
	return transit, true
}

// Advance moves transit toward limit, and returns false if the datagram is dropped.
// If transit.Stage is still below limit, call it again at transit.At.
func (n *Network) Advance(now monotonic.Time, transit *Transit, limit Stage, random *rand.Rand) bool {
	sender, receiver := &n.Nodes[transit.From], &n.Nodes[transit.To]
	if n.isCut(sender, receiver) {
		return false
	}
	latency := sender.Latency + receiver.Latency
	if sender.Site != receiver.Site {
		latency += n.WAN.Latency
	}
	exitDeadline := transit.OfferedAt.Add(datagram.MaxLifetime - latency - sender.Jitter - receiver.Jitter)
	for ; transit.Stage < limit; transit.Stage++ {
		if transit.Stage == stagePropagation {
			transit.At = transit.At.Add(latency + drawJitter(sender.Jitter, random) + drawJitter(receiver.Jitter, random))
			continue
		}
		next, bytesPerSecond := n.findQueue(transit.Stage, sender, receiver)
		if bytesPerSecond == 0 {
			continue
		}
		if transit.At > now.Add(lookahead) {
			break
		}
		if transit.Stage == stageDownlink {
			exitDeadline = min(exitDeadline, transit.At.Add(computeDuration(receiver.BufferBytes, bytesPerSecond)))
		}
		if !next.admitTransit(now, transit, computeDuration(uint64(transit.Size), bytesPerSecond), exitDeadline) {
			return false
		}
	}
	return true
}

func (n *Network) isCut(sender, receiver *NodeState) bool {
	return sender.Faults.IsIsolated.Load() || receiver.Faults.IsIsolated.Load() ||
		sender.IsGateway && receiver.Faults.IsCutFromGateways.Load() || receiver.IsGateway && sender.Faults.IsCutFromGateways.Load() ||
		sender.Site != receiver.Site && (n.Sites[sender.Site].IsPartitioned.Load() || n.Sites[receiver.Site].IsPartitioned.Load())
}

// findQueue returns the queue of stage and its rate, which is 0 if the path has no such queue.
func (n *Network) findQueue(stage Stage, sender, receiver *NodeState) (*queue, uint64) {
	origin, target := &n.Sites[sender.Site], &n.Sites[receiver.Site]
	switch {
	case stage == stageUplink:
		return &sender.uplink, sender.getLinkRate()
	case stage == stageSenderRadio && sender.IsOnRadio:
		return &origin.radio, origin.RadioBytesPerSecond
	case stage == stageEgress && origin != target:
		return &origin.egress, n.WAN.BytesPerSecond
	case stage == stageIngress && origin != target:
		return &target.ingress, n.WAN.BytesPerSecond
	case stage == stageReceiverRadio && receiver.IsOnRadio:
		return &target.radio, target.RadioBytesPerSecond
	case stage == stageDownlink:
		return &receiver.downlink, receiver.getLinkRate()
	}
	return nil, 0
}

func drawJitter(limit time.Duration, random *rand.Rand) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(random.Int64N(int64(limit)))
}

// queue is a FIFO with tail drop that serializes at a fixed rate.
type queue struct {
	busyUntil atomic.Int64
}

// admitTransit sets transit.At to the time at which the datagram leaves the queue, or
// returns false if that would be after exitDeadline. Capacity is taken from now
// on, also for a later arrival, so that no reservation leaves an idle gap. A
// caller that is late waits for the present backlog, but not for its own lateness.
func (q *queue) admitTransit(now monotonic.Time, transit *Transit, serialization time.Duration, exitDeadline monotonic.Time) bool {
	for {
		busyUntil := q.busyUntil.Load()
		start := max(monotonic.Time(busyUntil), now)
		exit := transit.At.Add(max(0, start.Sub(max(transit.At, now))) + serialization)
		if exit > exitDeadline {
			return false
		}
		if q.busyUntil.CompareAndSwap(busyUntil, int64(start.Add(serialization))) {
			transit.At = exit
			return true
		}
	}
}
