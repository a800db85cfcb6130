package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// The packets in flight are lost, and the normal data leaves no packet to the bulk class.
func TestPromotedChunksOvertakeNormalDataEvenAfterALoss(t *testing.T) {
	const chunkBytes = 16 << 10
	n := newNetwork(t, 1)
	gateway := n.addNode("a-gateway", gatewayProfile)
	robot := attachLeaf(n, "a-leaf", robotProfile, gateway)
	n.runFor(credit.ReclaimDelay + time.Second)
	sender := gateway.findLink(robot)
	n.isDropped = func(from, _ *node, _ []byte) bool { return from == gateway }
	sender.SendChunk(Bulk, 1, 0, testPayload[:chunkBytes])
	gateway.receiveAndFlush()
	n.runFor(time.Millisecond)
	n.isDropped = nil
	if queuedBytes := sender.lanes[Bulk].chunkBytes; queuedBytes == 0 || queuedBytes == chunkBytes {
		t.Fatalf("%d of %d bytes are queued, expected some in flight", queuedBytes, chunkBytes)
	}
	for range 100 {
		sender.Send(Normal, testPayload[:chunkBytes])
	}
	sender.PromoteChunks()
	gateway.receiveAndFlush()
	n.waitUntil(500*time.Millisecond, "all chunks", func() bool { return robot.distinctChunkBytes == chunkBytes })
}
