package link

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/parity"
)

// A closure is as slow as the last of its devices, and a retransmission takes longer than all the rest of it. So on a lossy link with a leaf,
// safety data is redundant. Airtime delays closures too, so only awaited data is. journal/decisions/closure-parity.md has the measurements.
const (
	// The link counts as lossy while it has lost one of its last lossMemory packets.
	lossMemory = 1000
	// maxRepeatedBacklog bounds the data that may wait behind a redundant packet, and the earlier data that it repeats.
	maxRepeatedBacklog = 2400
	// After a loss, up to maxTripledBytes are sent three times, which takes little airtime. A receipt is
	// rarely larger, but has no parity, and a lost one is slow to repair.
	maxTripledBytes, maxTripledReceiptBytes = 300, 600
)

// redundancy is what follows the last new data of the Safety lane.
type redundancy struct {
	// copyCount is how many more times that data is sent whole.
	copyCount int
	// If rowCount is not 0, the data is sent as the shards of group, and then the last rowCount of rows.
	group    parity.Group
	rowCount int
	rows     []byte
	// The stream from singleStart to singleEnd came from SendQuietly, and was sent once.
	singleStart, singleEnd uint64
}

// takeSafetyData returns the next data of the Safety lane, of at most limit bytes, and queues its redundancy.
func (s *sender) takeSafetyData(limit int) []byte {
	messages, r := &s.lanes[Safety].messages, &s.redundancy
	isNew, offset := messages.ResendBytes() == 0, messages.GetNextOffset()
	if r.rowCount > 0 && r.group.Contains(offset) {
		limit = min(limit, r.group.GetShardBytes())
	}
	data := messages.Take(limit)
	if isNew {
		s.planRedundancy(offset, data)
		if r.rowCount > 0 {
			shardBytes := r.group.GetShardBytes()
			messages.Resend(offset+uint64(shardBytes), len(data)-shardBytes)
			return data[:shardBytes]
		}
	}
	if r.copyCount > 0 {
		messages.Resend(offset, len(data))
		if r.copyCount--; r.copyCount == 0 {
			s.repeatSingleData()
		}
	}
	return data
}

func (s *sender) planRedundancy(offset uint64, data []byte) {
	r := &s.redundancy
	r.copyCount, r.rowCount = 0, 0
	switch {
	case !s.needsRedundancy():
	case !s.lanes[Safety].hasWakingData:
		if r.singleEnd != offset {
			r.singleStart = offset
		}
		r.singleEnd = offset + uint64(len(data))
	case s.flight.lastLostNumber > 0 && (len(data) <= maxTripledBytes || !s.isToLeaf && len(data) <= maxTripledReceiptBytes):
		r.copyCount = 2
	case len(data) > maxTripledBytes && len(data) <= parity.MaxGroupBytes && s.isToLeaf && s.connection.Capabilities().HasParity:
		r.group, r.rowCount, r.rows = parity.Group{Offset: offset, Length: len(data)}, parity.RowCount, r.rows[:0]
		for index := range parity.RowCount {
			r.rows = parity.AppendRow(r.rows, data, index)
		}
	default:
		r.copyCount = 1
	}
}

func (s *sender) needsRedundancy() bool {
	if !s.connection.hasLeaf() || s.lanes[Safety].messages.UnsentBytes() > maxRepeatedBacklog || s.flight.getNextNumber()-s.flight.lastLostNumber >= lossMemory {
		return false
	}
	hasStarvedPatch := s.isPatchStarved && (s.lanes[Bulk].hasData() || s.lanes[Promoted].hasData())
	return s.connection.isFromLeaf() || !s.hasSafetyBacklog() && !s.isPromotedRateLimited() && !hasStarvedPatch
}

// repeatSingleData sends the unacknowledged data from SendQuietly again, because the awaited data behind it would wait for its repair.
func (s *sender) repeatSingleData() {
	r := &s.redundancy
	length := min(r.singleEnd-r.singleStart, maxRepeatedBacklog)
	s.lanes[Safety].messages.Resend(r.singleEnd-length, int(length))
	r.singleStart = r.singleEnd
}

// hasSafetyBacklog reports whether redundancy would take the place of waiting safety data, as after a failover or on a slow link.
func (s *sender) hasSafetyBacklog() bool {
	lane := &s.lanes[Safety]
	return lane.wasBlocked && 3*int64(lane.messages.BufferedBytes()) > min(s.allowance.GetLimit(credit.Urgent), scaleRate(s.allowance.Grant.BytesPerSecond, s.rtt.ProbeTimeout()))
}

// isPromotedRateLimited reports whether redundancy would noticeably delay a transfer that closures wait for.
func (s *sender) isPromotedRateLimited() bool {
	return s.lanes[Promoted].hasData() && s.allowance.Grant.BytesPerSecond < minBulkBytesPerSecond/2
}

func (s *sender) isParityDue() bool {
	return s.redundancy.rowCount > 0 && s.lanes[Safety].messages.ResendBytes() == 0
}

// sendParity sends the next row. A row that has to wait for credit would come too late, and is dropped.
func (l *Link) sendParity(now monotonic.Time) {
	r := &l.redundancy
	index, rowBytes := parity.RowCount-r.rowCount, r.group.GetShardBytes()
	packet := l.startPacket(now, l.getMaxSize())
	packet.buffer = append(frame.AppendParityHeader(packet.buffer, uint8(index), r.group.Offset, r.group.Length), r.rows[index*rowBytes:][:rowBytes]...)
	if size := packet.getSize(); size <= l.getMaxSize() && l.admitData(now, Safety, size, size) >= size {
		packet.class, packet.kinds = Safety, packet.kinds|frame.Parity
		l.finishPacket(now, &packet, l.path)
		l.chargeBulkLimits(now, &packet.sentPacket)
	}
	if r.rowCount--; r.rowCount == 0 {
		l.repeatSingleData()
	}
}

// restoreSafetyData passes a PARITY frame, or the data of the Safety stream, to the decoder, and delivers the group that this completes.
func (l *Link) restoreSafetyData(now monotonic.Time, packet *frame.Packet) (err error) {
	if !l.isFromLeaf() || !l.Capabilities().HasParity {
		if packet.Kinds.Has(frame.Parity) {
			return fmt.Errorf("parity at offset %d on a link that has not negotiated it", packet.Offset)
		}
		return nil
	}
	if l.decoder == nil {
		l.decoder = &parity.Decoder{}
	}
	var restored []byte
	offset, isRedundant := packet.Offset, false
	if packet.Kinds.Has(frame.Parity) {
		restored, isRedundant, err = l.decoder.AddRow(parity.Group{Offset: offset, Length: packet.GroupLength}, int(packet.RowIndex), packet.Data)
	} else {
		offset, restored = l.decoder.AddData(offset, packet.Data)
	}
	if isRedundant {
		l.endpoint.counters.DuplicateStreamBytes += uint64(len(packet.Data))
	}
	if restored != nil {
		_, err = l.receiveStreamData(now, Safety, offset, restored)
	}
	return err
}
