package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// An outage of the path, however short, loses every packet in flight, and each keeps its credit for a packet lifetime.
// A sender that had filled its window would stall for that long. journal/decisions/outages.md has the measurements.
const (
	// outageRunLength is the number of consecutive lost packets that counts as an outage. At 5% random loss, one packet in 160,000 starts such a run.
	outageRunLength = 4
	// After an outage, the flight limit grows by one byte for each outageRecoveryDivisor acknowledged bytes.
	outageRecoveryDivisor = 8
	// maxFlightExcessBytes is the largest datagram that may pass the flight limit. Only jumbo frames are cut to it.
	maxFlightExcessBytes = 1472
)

func (f *flight) recordLoss(number uint32) {
	if number != f.lastLostNumber+1 {
		f.lossRunLength = 0
	}
	f.lastLostNumber = number
	f.lossRunLength++
	if f.lossRunLength >= outageRunLength {
		f.hadOutage, f.bytesSinceOutage = true, 0
	} else {
		f.lossScore.addPackets(1, 0)
	}
}

// recordPacketOrder tells the budget that the packet with number has opened a gap of count packets, or is part of an earlier one.
func (l *Link) recordPacketOrder(now monotonic.Time, number uint32, count int) {
	if count > 0 {
		l.endpoint.budget.RecordGap(now, l.account, number-uint32(count), number, l.getCost(l.negotiateDatagramBytes()))
	} else if !l.received.IsNewest(number) {
		l.endpoint.budget.RecordLatePacket(l.account, number, l.getCost(l.negotiateDatagramBytes()))
	}
	if count >= outageRunLength {
		l.endpoint.budget.RecordOutage(now, l.account)
	}
}

// getFlightLimit returns the bytes in flight from which data of tier waits. It leaves credit for the time after an outage.
// Only a leaf, which has no more to grant, may lose all of it: to urgent data, or if its rate needs that and it has had no recent outage.
func (s *sender) getFlightLimit(tier credit.Tier) int64 {
	grant := s.allowance.Grant
	usableBytes := grant.Window + s.getReorderAllowance() - s.flight.overtaken.bytes
	limit := min(usableBytes, s.allowance.GetFlightLimit(tier)-s.connection.getCost(maxFlightExcessBytes))
	if !s.connection.hasLeaf() {
		limit = usableBytes*3/4 + s.connection.getCost(maxFlightExcessBytes)
	}
	if tier != credit.Ordinary {
		return limit
	}
	if !s.connection.hasLeaf() {
		limit = usableBytes * 5 / 8
	}
	limit = min(limit, max(usableBytes/2, scaleRate(grant.BytesPerSecond, s.rtt.Smoothed()+s.rtt.ReorderWindow())))
	if s.flight.hadOutage {
		return min(limit, usableBytes/3+s.flight.bytesSinceOutage/outageRecoveryDivisor)
	}
	return limit
}
