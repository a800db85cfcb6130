package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// maxShortBurstBytes is the largest burst that may fill more than half of a window before the leaf wakes.
const maxShortBurstBytes = 16 << 10

// markQuietDatagrams lets a leaf sleep until the last datagram of a burst of Normal data. datagrams is the
// result of one turn of that lane. If the last datagram is lost, the probe wakes the leaf.
func (l *Link) markQuietDatagrams(now monotonic.Time, datagrams []datagram.Datagram) {
	if len(datagrams) == 0 || l.Peer().Role != identity.Leaf {
		return
	}
	for index := range datagrams {
		datagrams[index].IsQuiet = true
		l.burstBytes = min(l.burstBytes+len(datagrams[index].Data), maxShortBurstBytes)
	}
	isContinued := l.prepareNormalData(now)
	if !isContinued {
		l.burstBytes = 0
	}
	datagrams[len(datagrams)-1].IsQuiet = isContinued && l.resumeAt <= now.Add(pacingBurst) && !l.needsAckWithinBurst(now)
}

// prepareNormalData reports whether more Normal data waits. Only the handler knows that of an empty lane.
func (l *Link) prepareNormalData(now monotonic.Time) bool {
	lane := &l.lanes[Normal]
	if l.state == stateEstablished && lane.isAwake && lane.getQueuedBytes() == 0 {
		l.produceData(now, Normal)
	}
	return l.state == stateEstablished && lane.getQueuedBytes() > 0
}

// needsAckWithinBurst keeps a long transfer from stopping at the end of each window.
// It allows for one packet of another lane in front of the next Normal one.
func (a *admission) needsAckWithinBurst(now monotonic.Time) bool {
	outstandingBytes, packetBytes := a.sender.getOutstandingBytes(), a.connection.getCost(a.sender.getMaxSize())
	return a.sender.burstBytes >= maxShortBurstBytes && outstandingBytes > a.sender.allowance.Grant.Window/2 ||
		a.sender.flight.bytes+packetBytes >= a.sender.getFlightLimit(credit.Ordinary) ||
		outstandingBytes+a.sender.getOvertakenCharge()+a.getReservedBytes(now, Normal)+2*packetBytes > a.sender.allowance.GetLimit(credit.Ordinary)
}

// markQuietControlDatagrams lets a busy relay read a leaf's receipts for normal messages when it next wakes.
func (s *sender) markQuietControlDatagrams(datagrams []datagram.Datagram) {
	for index := range datagrams {
		datagrams[index].IsQuiet = datagrams[index].IsQuiet || s.connection.isFromLeaf()
	}
}
