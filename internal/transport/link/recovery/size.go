package recovery

import "github.com/kernwick/kernwick/internal/base/monotonic"

const (
	// V1DatagramBytes is the largest datagram of format v1.
	V1DatagramBytes = 1200
	// MinDatagramBytes is the UDP payload of the 576-byte packet that every IPv4 host accepts.
	MinDatagramBytes = 548

	// blackHoleRoundCount is the number of consecutive round trips in which only
	// small packets arrive before the size is reduced. At 5% random loss this
	// happens once in 3 million packets.
	blackHoleRoundCount = 5
	// sizeTolerance makes datagrams that differ only in their frame headers count as equally large.
	sizeTolerance = 16
)

// DatagramSize finds a size that passes a path which silently drops large datagrams.
type DatagramSize struct {
	negotiated, current int
	// lossRoundCount counts rounds with a loss since a datagram of at least smallestLost bytes arrived.
	lossRoundCount, smallestLost int
	// roundStartedAt separates rounds: packets that were sent before it were lost together with a counted one.
	roundStartedAt monotonic.Time
	retryAt        monotonic.Time
}

// NewDatagramSize starts at the negotiated size.
func NewDatagramSize(negotiated int) DatagramSize {
	return DatagramSize{negotiated: negotiated, current: negotiated}
}

// Current returns the largest datagram to send.
func (s *DatagramSize) Current() int { return s.current }

// HandleAcked notes that a datagram of size bytes arrived.
func (s *DatagramSize) HandleAcked(now monotonic.Time, size int) {
	if size+sizeTolerance >= s.smallestLost && size > s.getFallback() {
		s.lossRoundCount = 0
	}
	if s.current < s.negotiated && now >= s.retryAt {
		s.current, s.lossRoundCount = s.negotiated, 0
	}
}

// HandleLost notes that a datagram was lost while a later one arrived. It reports whether the size was reduced.
func (s *DatagramSize) HandleLost(now, sentAt monotonic.Time, size int) bool {
	if size <= s.getFallback() || size > s.current || sentAt < s.roundStartedAt {
		return false
	}
	if s.lossRoundCount == 0 || size < s.smallestLost {
		s.smallestLost = size
	}
	s.roundStartedAt = now
	s.lossRoundCount++
	if s.lossRoundCount < blackHoleRoundCount {
		return false
	}
	s.current, s.lossRoundCount, s.retryAt = s.getFallback(), 0, now.Add(sizeRetryInterval)
	return true
}

func (s *DatagramSize) getFallback() int {
	if s.current > V1DatagramBytes {
		return V1DatagramBytes
	}
	return MinDatagramBytes
}
