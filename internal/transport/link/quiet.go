package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// maxShortBurstBytes is the largest burst that fills each window before the leaf wakes and acknowledges it.
// The rest of a longer one asks for acknowledgements early, which keeps the link busy and costs more wake-ups.
const maxShortBurstBytes = 48 << 10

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

// isShortBurst reports whether data of class belongs to the first maxShortBurstBytes of a burst to a leaf.
func (s *sender) isShortBurst(class Class) bool {
	return class == Normal && s.isToLeaf && s.burstBytes < maxShortBurstBytes
}

// needsAckWithinBurst keeps a long transfer from stopping at the end of each window.
func (a *admission) needsAckWithinBurst(now monotonic.Time) bool {
	return !a.sender.isShortBurst(Normal) && a.sender.getOutstandingBytes() > a.sender.allowance.Grant.Window/2 || a.isNormalWindowFull(now, 0)
}

// isNormalWindowFull reports whether Normal data may have to wait for an acknowledgement once addedBytes are sent.
// It allows for one packet of another lane in front of the next Normal one.
func (a *admission) isNormalWindowFull(now monotonic.Time, addedBytes int64) bool {
	s := a.sender
	packetBytes := a.connection.getCost(s.getMaxSize())
	return s.flight.bytes+addedBytes+packetBytes >= s.getFlightLimit(credit.Ordinary) ||
		s.getOutstandingBytes()+addedBytes+s.getOvertakenCharge()+a.getReservedBytes(now, Normal)+2*packetBytes > s.allowance.GetLimit(credit.Ordinary)
}

// markQuietControlDatagrams lets a busy relay read a leaf's receipts for normal messages when it next wakes.
func (s *sender) markQuietControlDatagrams(datagrams []datagram.Datagram) {
	for index := range datagrams {
		datagrams[index].IsQuiet = datagrams[index].IsQuiet || s.connection.isFromLeaf()
	}
}
