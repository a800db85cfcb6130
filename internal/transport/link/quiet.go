package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// maxUnacknowledgedBurstBytes is the largest burst that may fill more than half of a window before the leaf wakes.
const maxUnacknowledgedBurstBytes = 16 << 10

// markQuietDatagrams lets a leaf sleep until the last datagram of a burst of Normal data. sent is the
// result of one turn of that lane. If the last datagram is lost, the probe wakes the leaf.
func (l *Link) markQuietDatagrams(now monotonic.Time, sent []datagram.Datagram) {
	if len(sent) == 0 || l.Peer().Role != identity.Leaf {
		return
	}
	for index := range sent {
		sent[index].IsQuiet = true
	}
	sent[len(sent)-1].IsQuiet = l.isBurstContinued(now)
}

// isBurstContinued reports whether more Normal data follows within pacingBurst, without an acknowledgement.
func (l *Link) isBurstContinued(now monotonic.Time) bool {
	if l.state != stateEstablished || l.resumeAt > now.Add(pacingBurst) || l.needsAckWithinBurst() {
		return false
	}
	lane := &l.lanes[Normal]
	if lane.isAwake && lane.getQueuedBytes() == 0 {
		l.produceData(now, Normal) // Only the handler knows whether it has more.
	}
	return lane.getQueuedBytes() > 0
}

// needsAckWithinBurst keeps a long transfer from stopping at the end of each window.
// It allows for one packet of another lane in front of the next Normal one.
func (l *Link) needsAckWithinBurst() bool {
	outstandingBytes, packetBytes := l.getOutstandingBytes(), l.getCost(l.getMaxSize())
	return outstandingBytes > max(l.allowance.Grant.Window/2, maxUnacknowledgedBurstBytes) ||
		l.flight.bytes+packetBytes >= l.getFlightLimit(credit.Ordinary) ||
		outstandingBytes+l.getOvertakenCharge()+2*packetBytes > l.allowance.GetLimit(credit.Ordinary)
}

// markQuietControlDatagrams lets a busy relay read a leaf's receipts for normal messages when it next wakes.
func (l *Link) markQuietControlDatagrams(sent []datagram.Datagram) {
	for index := range sent {
		sent[index].IsQuiet = sent[index].IsQuiet || l.isFromLeaf()
	}
}
