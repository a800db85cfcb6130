package daemon

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// minBacklogCount datagrams must have been read in maxBacklogDuration. A receiver that has only waited for
	// the processor has a short queue, whose loss would cost more than its handling.
	minBacklogCount = 4 * MaxDrainCount
	// maxDiscardBatchCount bounds one call of discardBacklog, in case datagrams arrive faster than they can be read.
	maxDiscardBatchCount = 1024
)

// BacklogTimer detects a standing queue in the socket. See journal/decisions/receive-overload.md.
type BacklogTimer struct {
	// startedAt is the time of the first of consecutive large batches, or 0.
	startedAt monotonic.Time
	// datagramCount sums those batches.
	datagramCount int
	readAt        time.Duration
	warningTimer  monotonic.PeriodicTimer
}

// RecordBatch reports whether the socket has not been empty for maxBacklogDuration, and then restarts the timer.
func (b *BacklogTimer) RecordBatch(readTime func() monotonic.Time, datagramCount int) (isOverdue bool) {
	b.datagramCount += datagramCount
	switch {
	case datagramCount < drainThreshold:
		b.startedAt = 0
	case b.startedAt == 0:
		b.startedAt, b.datagramCount = readTime(), datagramCount
	case b.datagramCount >= minBacklogCount && readTime().Sub(b.startedAt) >= maxBacklogDuration:
		b.startedAt = 0
		return true
	}
	return false
}

// RecordRead reports whether the whole queue is obsolete, because the receiver has stalled since its last read.
// The leases of all links have then lapsed, and a reply to most handshake requests would be too late. now has any fixed origin.
func (b *BacklogTimer) RecordRead(now time.Duration, datagramCount int) (isObsolete bool) {
	isObsolete = datagramCount >= drainThreshold && b.readAt != 0 && now-b.readAt >= credit.Lease
	b.readAt = now
	return isObsolete
}

// BacklogFilter selects what remains of a standing queue: the datagrams of relays, on which the ledger depends, and the newest
// packet of each leaf, whose acknowledgement keeps its link. Leaves send their data and their handshake requests again.
type BacklogFilter struct {
	// IsRelay is the result of link.Endpoint.ListRelayAddresses.
	IsRelay map[netip.AddrPort]bool
	Kept    []datagram.Datagram
	// indexes has the index in Kept of each leaf's packet.
	indexes map[netip.AddrPort]int
}

// AddDatagram takes the next datagram of the queue, and does not retain its data.
func (f *BacklogFilter) AddDatagram(received datagram.Datagram) {
	if !f.IsRelay[received.Address] {
		if link.IsHandshake(received.Data) {
			return
		}
		if index, isKnown := f.indexes[received.Address]; isKnown {
			f.Kept[index].Data = append(f.Kept[index].Data[:0], received.Data...)
			return
		}
		if f.indexes == nil {
			f.indexes = map[netip.AddrPort]int{}
		}
		f.indexes[received.Address] = len(f.Kept)
	}
	received.Data = bytes.Clone(received.Data)
	f.Kept = append(f.Kept, received)
}

// discardBacklog empties the socket, and passes batch and the rest to handle.
func discardBacklog(transport Transport, batch []datagram.Datagram, handle func(datagram.Datagram)) (err error) {
	for batchCount := 1; err == nil; batchCount++ {
		for _, received := range batch {
			handle(received)
		}
		if len(batch) < drainThreshold || batchCount == maxDiscardBatchCount {
			return nil
		}
		batch, err = transport.Receive(pastDeadline)
	}
	return err
}

func (d *Daemon) enableBacklogDiscard() {
	var backlog BacklogTimer
	d.receive = func(deadline time.Time) ([]datagram.Datagram, error) { return d.receiveDatagrams(deadline, &backlog) }
}

// receiveDatagrams is Transport.Receive, except that it discards an obsolete queue, and most of a standing one.
func (d *Daemon) receiveDatagrams(deadline time.Time, backlog *BacklogTimer) ([]datagram.Datagram, error) {
	batch, err := d.transport.Receive(deadline)
	if err == nil && backlog.RecordRead(time.Since(runtimeOrigin), len(batch)) {
		return nil, discardBacklog(d.transport, batch, func(datagram.Datagram) {})
	}
	if err != nil || !backlog.RecordBatch(readClock, len(batch)) {
		return batch, err
	}
	if backlog.warningTimer.IsDue(readClock(), backlogWarningInterval) {
		d.logger.Warn("datagrams arrive faster than this node handles them; dropping those of devices")
	}
	d.mutex.Lock()
	filter := BacklogFilter{IsRelay: d.engine.ListRelayAddresses()}
	d.mutex.Unlock()
	err = discardBacklog(d.transport, batch, filter.AddDatagram)
	return filter.Kept, err
}
