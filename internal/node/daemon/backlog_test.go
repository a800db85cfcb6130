package daemon

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

func TestOnlyAStandingQueueIsOverdue(t *testing.T) {
	var backlog BacklogTimer
	now := monotonic.Time(time.Hour)
	for _, step := range []struct {
		name      string
		elapsed   time.Duration
		count     int
		isOverdue bool
	}{
		{"small batch", 0, 1, false},
		{"large batch after a pause", time.Minute, drainThreshold, false},
		{"short queue", maxBacklogDuration - 1, minBacklogCount, false},
		{"end of that queue", 1, drainThreshold - 1, false},
		{"next queue", 0, drainThreshold, false},
		{"short queue after a wait for the processor", maxBacklogDuration, drainThreshold, false},
		{"standing queue", 0, minBacklogCount, true},
		{"batch after the discard", 0, drainThreshold, false},
	} {
		now = now.Add(step.elapsed)
		if actual := backlog.RecordBatch(func() monotonic.Time { return now }, step.count); actual != step.isOverdue {
			t.Errorf("%s: isOverdue is %t, expected %t", step.name, actual, step.isOverdue)
		}
	}
}

var queuedRelayAddress = netip.MustParseAddrPort("192.0.2.1:7400")

// queuedTransport returns batchCount batches in one buffer. Each has a relay's packet, a handshake and packets of a leaf.
type queuedTransport struct {
	Transport
	batchCount int
	buffer     [2]byte
}

func (q *queuedTransport) Receive(time.Time) ([]datagram.Datagram, error) {
	if q.batchCount == 0 {
		return nil, nil
	}
	q.batchCount--
	q.buffer = [2]byte{handshake.TypePacket, byte(q.batchCount)}
	batch := slices.Repeat([]datagram.Datagram{{Address: netip.MustParseAddrPort("192.0.2.2:7400"), Data: q.buffer[:]}}, drainThreshold)
	batch[3].Address, batch[drainThreshold-1].Data = queuedRelayAddress, []byte{handshake.TypeRequest}
	return batch, nil
}

func TestDiscardKeepsRelaysAndTheNewestPacketOfEachLeaf(t *testing.T) {
	for batchCount, expectedCount := range map[int]int{3: 3, 2 * maxDiscardBatchCount: maxDiscardBatchCount} {
		transport, filter := &queuedTransport{batchCount: batchCount}, BacklogFilter{IsRelay: map[netip.AddrPort]bool{queuedRelayAddress: true}}
		first, _ := transport.Receive(time.Time{})
		if err := discardBacklog(transport, first, filter.AddDatagram); err != nil || len(filter.Kept) != 1+expectedCount {
			t.Fatalf("kept %d datagrams of %d batches with error %v, expected %d", len(filter.Kept), batchCount, err, 1+expectedCount)
		}
		if actual, expected := filter.Kept[0].Data, []byte{handshake.TypePacket, byte(batchCount - expectedCount)}; !slices.Equal(actual, expected) {
			t.Errorf("the leaf's datagram is %v, expected %v", actual, expected)
		}
		for index, packet := range filter.Kept[1:] {
			if packet.Address != queuedRelayAddress || packet.Data[1] != byte(batchCount-1-index) {
				t.Fatalf("batch %d left %v, expected the relay's packet", index, packet)
			}
		}
	}
}

func TestReceiverDiscardsItsQueueAfterAStallOfOneLease(t *testing.T) {
	for stallTime, expectedCount := range map[time.Duration]int{-time.Hour: drainThreshold, credit.Lease: 0} {
		transport := &queuedTransport{batchCount: 3}
		batch, err := (&Daemon{transport: transport}).receiveDatagrams(time.Time{}, &BacklogTimer{readAt: time.Since(runtimeOrigin) - stallTime})
		if err != nil || len(batch) != expectedCount || (transport.batchCount == 0) != (expectedCount == 0) {
			t.Errorf("a stall of %v left %d datagrams and %d batches with error %v, expected %d datagrams", stallTime, len(batch), transport.batchCount, err, expectedCount)
		}
	}
}
