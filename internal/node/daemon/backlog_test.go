package daemon

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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
	batch[3].Address, batch[5].Data = queuedRelayAddress, []byte{handshake.TypeRequest}
	return batch, nil
}

func TestDiscardKeepsRelaysAndHandshakes(t *testing.T) {
	for batchCount, expectedCount := range map[int]int{3: 3, 2 * maxDiscardBatchCount: maxDiscardBatchCount} {
		transport := &queuedTransport{batchCount: batchCount}
		first, _ := transport.Receive(time.Time{})
		kept, err := discardBacklog(transport, first, map[netip.AddrPort]bool{queuedRelayAddress: true})
		if err != nil || len(kept) != 2*expectedCount {
			t.Fatalf("kept %d datagrams of %d batches with error %v, expected %d", len(kept), batchCount, err, 2*expectedCount)
		}
		for index := range expectedCount {
			packet, request := kept[2*index], kept[2*index+1]
			if packet.Address != queuedRelayAddress || packet.Data[1] != byte(batchCount-1-index) || request.Data[0] != handshake.TypeRequest {
				t.Fatalf("batch %d left %v and %v, expected the relay's packet and the handshake", index, packet, request)
			}
		}
	}
}
