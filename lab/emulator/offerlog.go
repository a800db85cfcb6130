package emulator

import (
	"container/heap"
	"sync"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// offerLog checks promise P3 for one receiver whose senders are on several machines, and so share no Monitor.
//
// The receiver learns of an offer when it reads the datagram or its drop notice, late and out of order. The log
// holds the events for datagram.MaxLifetime and replays them in the order of their times, which gives the
// result of a shared Monitor. The methods of a nil log do nothing.
type offerLog struct {
	node *NodeState

	mutex  sync.Mutex
	offers offerHeap
	// releases is ordered by time.
	releases         []offerEvent
	replayedUntil    monotonic.Time
	outstandingBytes int64
	rate             Monitor
}

type offerEvent struct {
	at           monotonic.Time
	sender, size uint32
	isBuffered   bool
}

// addOffer records an offer. If isBuffered, its bytes are outstanding until addRelease.
func (l *offerLog) addOffer(transit *Transit, isBuffered bool) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.offers = append(l.offers, offerEvent{transit.OfferedAt, transit.From, transit.Size, isBuffered})
	heap.Fix(&l.offers, len(l.offers)-1) // Unlike heap.Push, it allocates nothing.
	l.replayUntil(transit.OfferedAt.Add(-datagram.MaxLifetime))
}

// addRelease records that byteCount outstanding bytes were handed to the node or dropped.
func (l *offerLog) addRelease(now monotonic.Time, byteCount int64) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releases = append(l.releases, offerEvent{at: now, size: uint32(byteCount)})
}

// replayAll checks the remaining events.
func (l *offerLog) replayAll() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replayUntil(monotonic.Never)
}

func (l *offerLog) replayUntil(end monotonic.Time) {
	monitor := &l.node.Monitor
	for len(l.offers) > 0 && l.offers[0].at <= end {
		offer := l.offers[0]
		heap.Pop(&l.offers)
		// An offer that was read after later ones were replayed would look like part of a burst.
		if offer.at >= l.replayedUntil {
			l.replayedUntil = offer.at
			monitor.RateBreaches.Record(offer.at, offer.sender, l.rate.ChargeRate(offer.at, offer.size, &l.node.Profile))
		}
		for ; len(l.releases) > 0 && l.releases[0].at <= l.replayedUntil; l.releases = l.releases[1:] {
			l.outstandingBytes -= int64(l.releases[0].size)
		}
		if offer.isBuffered {
			l.outstandingBytes += int64(offer.size)
			monitor.BufferBreaches.Record(offer.at, offer.sender, l.outstandingBytes-int64(l.node.BufferBytes))
		}
	}
}

// offerHeap implements heap.Interface.
type offerHeap []offerEvent

func (h offerHeap) Len() int           { return len(h) }
func (h offerHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h offerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *offerHeap) Push(element any)  { *h = append(*h, element.(offerEvent)) }

// Pop returns nil, because returning the element would allocate.
func (h *offerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
