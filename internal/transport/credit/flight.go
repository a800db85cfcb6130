package credit

import "time"

// Most of a busy window on a lossy link holds lost packets, whose credit a failed sender cannot use again: that takes an
// acknowledgement under the large grant. A flight limit bounds the rest. At a revocation the leaf can then count what
// the network may hold, and give the remainder to the successor at once. See journal/decisions/flight-limit.md.
const (
	// The limit carries the granted rate for flightRoundTripThirds thirds of a round trip, which includes the wait for an acknowledgement.
	flightRoundTripThirds = 4
	// flightSignalBytes covers the packets without data, which the limit does not bound.
	flightSignalBytes = 2 * MinWindow
	// flightReserveBytes is the part of the limit that ordinary data leaves to urgent data and to a last datagram.
	flightReserveBytes = urgentReserveBytes + 1500
	// A sender may use a flight limit for as long as its rate needs to fill it flightLeaseFactor times, which is at least four round trips.
	flightLeaseFactor = 3
)

// flightState is an account's part of the flight limit.
type flightState struct {
	isSupported bool
	// roundTrip is the smoothed round-trip time at the last packet.
	roundTrip time.Duration
	// heldBytes is the largest flight limit since the last confirmed grant. A grant without one counts with its window.
	heldBytes int64
	// heldLease is the longest Grant.GetFullWindowLease of a large window since then.
	heldLease time.Duration
	// reorderedBytes is the stream data that waits behind holes in this node's memory.
	reorderedBytes int64
}

// GetFullWindowLease returns FullWindowLease, or less for a grant with a flight limit.
func (g Grant) GetFullWindowLease() time.Duration {
	if g.FlightLimit == 0 {
		return FullWindowLease
	}
	return time.Duration(min(flightLeaseFactor*g.FlightLimit*1000/g.BytesPerSecond, FullWindowLease.Milliseconds())) * time.Millisecond
}

// holdFlight accounts for the current grant of account. If isConfirmed, the sender obeys no earlier one.
func (b *Budget) holdFlight(account *Account, isConfirmed bool) {
	flight := &account.flight
	if isConfirmed {
		flight.heldBytes, flight.heldLease = 0, 0
	}
	flight.heldBytes = max(flight.heldBytes, account.grant.getFlightBytes())
	if account.grant.Window > b.renewalWindow {
		flight.heldLease = max(flight.heldLease, account.grant.GetFullWindowLease())
	}
}

// EnableFlightLimit records that the sender of account obeys Grant.FlightLimit. A relay ignores it.
func (b *Budget) EnableFlightLimit(account *Account) {
	account.flight.isSupported = b.renewalWindow > 0
}

// SetReorderedBytes records the stream data of account that waits behind holes.
func (b *Budget) SetReorderedBytes(account *Account, byteCount int64) {
	account.flight.reorderedBytes = byteCount
}

// chooseFlightLimit returns the FlightLimit for a grant of window and rate. It keeps the present one while that is close to the target.
func (b *Budget) chooseFlightLimit(account *Account, window, rate int64) int64 {
	if !account.flight.isSupported || window <= b.getSteadyWindow() {
		return 0
	}
	target := max(rate*int64(account.flight.roundTrip/time.Microsecond)*flightRoundTripThirds/3/1e6+flightReserveBytes, b.getSteadyWindow())
	if current := account.grant.getFlightBytes(); current < window && target <= current+current/8 && target >= current-current/4 {
		return current
	}
	if target > window-window/8 {
		return 0
	}
	return target
}

// recordRoundTrip makes the next Advance adjust a flight limit that no longer fits rtt.
func (b *Budget) recordRoundTrip(account *Account, rtt time.Duration) {
	account.flight.roundTrip = rtt
	if grant := account.grant; grant.FlightLimit != 0 && grant.FlightLimit != b.chooseFlightLimit(account, grant.Window, grant.BytesPerSecond) {
		b.isDirty = true
	}
}

// releaseUnusableWindow is called when the large window of account is revoked, before its reorder allowance shrinks. The sender's
// packets beyond the highest that has arrived fit the flight limit, and the earlier ones are in the account's gaps.
func (b *Budget) releaseUnusableWindow(account *Account) {
	usableBytes := account.flight.heldBytes + flightSignalBytes + account.flight.reorderedBytes
	if freedBytes := account.heldWindow - usableBytes; account.flight.isSupported && freedBytes > 0 {
		account.reorderAllowance.bytes += freedBytes
		b.reorderAllowances.bytes += freedBytes
		b.reduceHeldShares(account, Grant{Window: usableBytes, BytesPerSecond: account.heldRate})
	}
}
