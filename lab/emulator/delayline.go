package emulator

import (
	"container/heap"
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// maxHeldBytes bounds a delay line, which drops what it cannot hold.
	maxHeldBytes = 128 << 20
	// maxFreeCount bounds the buffers that a delay line keeps for reuse.
	maxFreeCount = 4096
)

// heldDatagram is a copy of a datagram that waits for Transit.At.
type heldDatagram struct {
	Transit
	address netip.AddrPort
	data    []byte
	// isExact exempts the datagram from the tick. Between relays, a tick would be several times the link's latency.
	isExact bool
	// isQuiet is Datagram.IsQuiet.
	isQuiet bool
	// dueAt is the earliest getWakeTime of the train, rounded up to a tick unless isExact.
	dueAt     monotonic.Time
	heapIndex int
	// isBuffered is true if the datagram counts toward the receiver's buffer in this machine's Monitor.
	isBuffered bool
	// next links a train: datagrams to one leaf that cross the real socket together, when the first of them is due.
	next *heldDatagram
}

// getWakeTime returns when a process has to handle the datagram. A quiet one
// wakes nobody when it arrives, so it can wait for the rest of its burst.
func (h *heldDatagram) getWakeTime() monotonic.Time {
	if h.isQuiet && h.Stage == StageDelivery {
		return h.At.Add(maxQuietDelay)
	}
	return h.At
}

// delayLine orders datagrams by Transit.At and recycles their buffers.
type delayLine struct {
	waiting   datagramHeap
	free      []*heldDatagram
	heldBytes int
}

// copyDatagram returns a copy that the caller passes to push or recycle, or nil if the line is full.
func (l *delayLine) copyDatagram(original heldDatagram) *heldDatagram {
	if l.heldBytes+len(original.data) > maxHeldBytes {
		return nil
	}
	l.heldBytes += len(original.data)
	var held *heldDatagram
	if last := len(l.free) - 1; last >= 0 {
		held, l.free = l.free[last], l.free[:last]
	} else {
		held = new(heldDatagram)
	}
	original.data = append(held.data[:0], original.data...)
	*held = original
	return held
}

func (l *delayLine) push(held *heldDatagram) {
	held.dueAt = held.getWakeTime()
	if !held.isExact {
		held.dueAt = roundUpToTick(held.dueAt)
	}
	heap.Push(&l.waiting, held)
}

// decreaseDueTime makes a waiting datagram due at an earlier time.
func (l *delayLine) decreaseDueTime(held *heldDatagram, at monotonic.Time) {
	held.dueAt = roundUpToTick(at)
	heap.Fix(&l.waiting, held.heapIndex)
}

func roundUpToTick(at monotonic.Time) monotonic.Time {
	const tick = monotonic.Time(tickDuration)
	return (at + tick - 1) / tick * tick
}

// popDue returns the next datagram that is due at now, or nil.
func (l *delayLine) popDue(now monotonic.Time) *heldDatagram {
	if len(l.waiting) == 0 || l.waiting[0].dueAt > now {
		return nil
	}
	return heap.Pop(&l.waiting).(*heldDatagram)
}

func (l *delayLine) recycleDatagram(held *heldDatagram) {
	l.heldBytes -= int(held.Size)
	if len(l.free) < maxFreeCount {
		l.free = append(l.free, held)
	}
}

// getDeadline returns when the first datagram is due.
func (l *delayLine) getDeadline() monotonic.Time {
	if len(l.waiting) == 0 {
		return monotonic.Never
	}
	return l.waiting[0].dueAt
}

// datagramHeap implements heap.Interface.
type datagramHeap []*heldDatagram

func (h datagramHeap) Len() int { return len(h) }
func (h datagramHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || h[i].dueAt == h[j].dueAt && h[i].At < h[j].At
}

func (h datagramHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *datagramHeap) Push(element any) {
	element.(*heldDatagram).heapIndex = len(*h)
	*h = append(*h, element.(*heldDatagram))
}

func (h *datagramHeap) Pop() any {
	last := len(*h) - 1
	held := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return held
}
