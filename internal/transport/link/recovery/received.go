package recovery

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// maxReceivedRangeCount bounds the replay window.
const maxReceivedRangeCount = 128

type receivedRange struct {
	frame.Range
	// firstReport is the number of our first packet that reports the whole range.
	firstReport uint32
}

// Received records packet numbers, both to reject replays and to acknowledge them.
type Received struct {
	// ranges ascend and do not touch.
	ranges []receivedRange
	// floor is the lowest number that is still accepted.
	floor     uint32
	largestAt monotonic.Time
	// lastChange is the highest firstReport.
	lastChange uint32
}

// IsEmpty reports whether no packet was added.
func (r *Received) IsEmpty() bool { return len(r.ranges) == 0 }

// IsNewest reports whether number is the largest added.
func (r *Received) IsNewest(number uint32) bool { return r.ranges[len(r.ranges)-1].Last == number }

// CountSkipped returns how many numbers lie between the largest added and number.
func (r *Received) CountSkipped(number uint32) int {
	if r.IsEmpty() {
		return int(number)
	}
	return max(int(number)-int(r.ranges[len(r.ranges)-1].Last)-1, 0)
}

// Add records number and reports whether it is new. nextOwnNumber is the number of the next packet that we send.
func (r *Received) Add(now monotonic.Time, number, nextOwnNumber uint32) bool {
	start := len(r.ranges)
	for start > 0 && r.ranges[start-1].First > number {
		start--
	}
	if number < r.floor || start > 0 && r.ranges[start-1].Last >= number {
		return false
	}
	end := start
	merged := receivedRange{Range: frame.Range{First: number, Last: number}, firstReport: nextOwnNumber}
	if end == len(r.ranges) {
		r.largestAt = now
	} else if r.ranges[end].First == number+1 {
		merged.Last = r.ranges[end].Last
		end++
	}
	if start > 0 && r.ranges[start-1].Last+1 == number {
		start--
		merged.First = r.ranges[start].First
	}
	r.ranges = append(slices.Delete(r.ranges, start, end), merged) // Less machine code than slices.Replace or slices.Insert.
	copy(r.ranges[start+1:], r.ranges[start:])
	r.ranges[start], r.lastChange = merged, nextOwnNumber
	if len(r.ranges) > maxReceivedRangeCount {
		r.floor = r.ranges[0].Last + 1
		r.ranges = slices.Delete(r.ranges, 0, 1)
	}
	return true
}

// BuildAck fills ack with the newest range and, up to rangeLimit in total, the
// ranges that the peer may not know. The peer has acknowledged our packet
// ownAckedEnd-1, and so has seen its report. BuildAck returns false if the peer knows everything.
func (r *Received) BuildAck(now monotonic.Time, ack *frame.Acknowledgement, ownAckedEnd uint32, rangeLimit int) bool {
	if r.IsEmpty() || r.lastChange < ownAckedEnd {
		return false
	}
	ack.Delay, ack.Ranges = now.Sub(r.largestAt), ack.Ranges[:0]
	for index := len(r.ranges) - 1; index >= 0 && len(ack.Ranges) < rangeLimit; index-- {
		if len(ack.Ranges) == 0 || r.ranges[index].firstReport >= ownAckedEnd {
			ack.Ranges = append(ack.Ranges, r.ranges[index].Range)
		}
	}
	return true
}
