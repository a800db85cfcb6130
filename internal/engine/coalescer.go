package engine

import (
	"time"

	"github.com/kernwick/kernwick/internal/monotonic"
)

const (
	// burstDatagramBytes is the size from which a datagram is likely to be part of a burst.
	burstDatagramBytes = 900
	// burstReadDelay lets the next datagrams of a burst share one wake-up. It is the most that it adds to a closure.
	burstReadDelay = 4 * time.Millisecond
	// syncReadDelay bounds the wait for a sync, and is below the link's delay for acknowledgements.
	syncReadDelay = 15 * time.Millisecond
)

// readCoalescer decides when a leaf reads its socket next. A wake-up costs a
// device far more than the datagram that causes it (journal/wake-ups.md).
type readCoalescer struct {
	hasDatagram, hasBurstDatagram bool
}

func (c *readCoalescer) noteDatagram(size int) {
	c.hasDatagram, c.hasBurstDatagram = true, c.hasBurstDatagram || size >= burstDatagramBytes
}

// chooseReadTime is called once after each batch of events. While a sync is running,
// nothing that arrives could be confirmed before it ends, so reading can wait for that.
func (c *readCoalescer) chooseReadTime(now monotonic.Time, isWaitingForSync bool) monotonic.Time {
	received := *c
	*c = readCoalescer{}
	switch {
	case received.hasDatagram && isWaitingForSync:
		return now.Add(syncReadDelay)
	case received.hasBurstDatagram:
		return now.Add(burstReadDelay)
	}
	return 0
}
