package daemon

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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

// IsKeptFromBacklog selects the datagrams of relays, on which the ledger depends, and the handshakes, which have their own limit.
// Leaves send their data again.
func IsKeptFromBacklog(received datagram.Datagram, isRelay map[netip.AddrPort]bool) bool {
	return isRelay[received.Address] || link.IsHandshake(received.Data)
}

// discardBacklog empties the socket. Of batch and the rest, it returns the datagrams that IsKeptFromBacklog selects.
func discardBacklog(transport Transport, batch []datagram.Datagram, isRelay map[netip.AddrPort]bool) (kept []datagram.Datagram, err error) {
	for batchCount := 1; ; batchCount++ {
		for _, received := range batch {
			if IsKeptFromBacklog(received, isRelay) {
				received.Data = bytes.Clone(received.Data)
				kept = append(kept, received)
			}
		}
		if len(batch) < drainThreshold || batchCount == maxDiscardBatchCount {
			return kept, nil
		}
		batch, err = transport.Receive(pastDeadline)
		if err != nil {
			return nil, err
		}
	}
}

// receiveDatagrams is Transport.Receive, except that it discards a standing queue.
func (d *Daemon) receiveDatagrams(deadline time.Time, backlog *BacklogTimer) ([]datagram.Datagram, error) {
	batch, err := d.transport.Receive(deadline)
	if err != nil || !backlog.RecordBatch(readClock, len(batch)) {
		return batch, err
	}
	if backlog.warningTimer.IsDue(readClock(), backlogWarningInterval) {
		d.logger.Warn("datagrams arrive faster than this node handles them; dropping those of devices")
	}
	d.mutex.Lock()
	isRelay := d.engine.ListRelayAddresses()
	d.mutex.Unlock()
	return discardBacklog(d.transport, batch, isRelay)
}
