package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The receipt of a safety message does not wait for ordinary receipts, so the ledger can show it as delivered
// while an earlier message is pending. The device has resolved that one already (P1), and its refusal follows.
func TestRefusalFollowsTheSafetyReceiptThatOvertookIt(t *testing.T) {
	t.Parallel()
	// Its round trip is shorter than the time for which the leader batches ordinary receipts.
	const robotClass = "{formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 1ms, fsync: 1ms}"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 6}"}, robotClass: robotClass})
	robots := f.listNodes("s00-robot")
	var expectedLog []string
	overtakenCount := 0
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 2 * time.Millisecond {
		catalog := f.publishMessage(protocol.Publish{Priority: message.Normal, MinFormat: 2})
		f.Run(offset)
		closure := f.publishMessage(protocol.Publish{Priority: message.Safety})
		f.waitUntilDelivered(settleTimeout, closure, robot1)
		if f.getPeer(catalog, robot1).State == protocol.PeerPending {
			overtakenCount++
		}
		f.waitUntil(isolationLimit, "no target of the catalog is pending", func() bool { return f.getStatus(catalog).Required.Pending == 0 })
		for _, robot := range robots {
			f.requirePeerState(catalog, robot, protocol.PeerRefused, protocol.ReasonVersion)
		}
		expectedLog = append(expectedLog, formatGap(catalog.Serial.Sequence, catalog.Serial.Sequence, inbox.GapVersion), closure.String())
		f.Run(time.Second)
	}
	f.requireLog(expectedLog, robots...)
	t.Logf("%d refusals were overtaken", overtakenCount)
}
