// Package credit keeps the traffic toward a node within its advertised buffer
// and rate, summed over all links. The receiver divides a Budget into one Grant
// per link, and each sender obeys its grant through an Allowance.
package credit

import "cmp"

const (
	// MinWindow is the smallest window of a grant.
	MinWindow = 512
	// MinFlightLimit is the smallest flight limit of a grant that has one.
	MinFlightLimit = 8 << 10
	// MinBufferBytes is the smallest buffer that a Budget can divide.
	MinBufferBytes = 16 << 10
)

// Grant is one link's share of a receiver's buffer and rate. Both count whole
// IP packets, headers included.
type Grant struct {
	// Generation increases with each change, so that reordered grants are harmless.
	Generation uint64
	// Window bounds the bytes that are sent and neither acknowledged nor proven lost, apart from GetReorderAllowance.
	Window int64
	// BytesPerSecond is the refill rate of the sender's token bucket.
	BytesPerSecond int64
	// FlightLimit, unless it is 0, bounds the bytes that are neither acknowledged nor overtaken after a packet with data is sent.
	FlightLimit int64
}

// getFlightBytes returns the bound on the bytes that are neither acknowledged nor overtaken.
func (g Grant) getFlightBytes() int64 { return cmp.Or(g.FlightLimit, g.Window) }

// Burst returns the usual capacity of the sender's token bucket. It is at most half
// of Window, so a batch that a paused sender emits late, followed by a full
// bucket, still fits the window.
func (g Grant) Burst() int64 { return max(min(g.Window/2, 4096), g.Window/4) }

// LongBurst returns the largest capacity that a sender to a leaf may use. While the leaf's rate moves to another
// link, this burst, the whole window and the other link's burst together still fit the leaf's buffer.
func (g Grant) LongBurst() int64 { return max(g.Burst(), g.Window*3/8) }
