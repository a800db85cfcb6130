package credit

import (
	"math"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Tier selects how much of a window a packet may fill. Each tier leaves a
// reserve for the tiers before it.
type Tier uint8

const (
	// Probe packets may fill the window, so that the loss of all others can be detected.
	Probe Tier = iota
	// Signal packets carry acknowledgements, grants and notes.
	Signal
	// Urgent packets carry control and safety data.
	Urgent
	// Ordinary packets carry all other data.
	Ordinary
)

// urgentReserveBytes is enough for two v1 datagrams: a safety message and its copy.
const urgentReserveBytes = 2500

// Allowance is the sender's view of a grant. The zero value allows nothing.
type Allowance struct {
	Grant Grant
	// Tokens is charged for every packet.
	Tokens Bucket
	// heldWindow is the largest window since the last confirmation, which the receiver still reserves.
	heldWindow int64
	// hasLongBurst selects the capacity of Tokens.
	hasLongBurst bool
}

// Update applies grant and reports whether it is newer than the current one.
func (a *Allowance) Update(now monotonic.Time, grant Grant) bool {
	switch {
	case grant.Generation <= a.Grant.Generation:
		return false
	case a.Grant.Generation == 0:
		a.Tokens = NewBucket(now, grant.BytesPerSecond, grant.Burst())
	default:
		a.Tokens.Resize(now, grant.BytesPerSecond, a.getBurst(grant))
	}
	a.Grant, a.heldWindow = grant, max(a.heldWindow, grant.Window)
	return true
}

// SetLongBurst selects Grant.LongBurst or Grant.Burst as the capacity of Tokens, and reports whether that is a change. It needs a grant.
func (a *Allowance) SetLongBurst(now monotonic.Time, isLong bool) (isChanged bool) {
	if isChanged = isLong != a.hasLongBurst; isChanged {
		a.hasLongBurst = isLong
		a.Tokens.Resize(now, a.Grant.BytesPerSecond, a.getBurst(a.Grant))
	}
	return isChanged
}

func (a *Allowance) getBurst(grant Grant) int64 {
	if a.hasLongBurst {
		return grant.LongBurst()
	}
	return grant.Burst()
}

// CanConfirm reports whether a sender with outstandingBytes already obeys the current grant.
func (a *Allowance) CanConfirm(outstandingBytes int64) bool {
	return a.heldWindow == a.Grant.Window || outstandingBytes <= a.GetLimit(Urgent)
}

// FitsFlightLimit reports whether a sender with flightBytes that are neither acknowledged nor overtaken obeys the current flight limit.
func (a *Allowance) FitsFlightLimit(flightBytes int64) bool {
	return a.Grant.FlightLimit == 0 || flightBytes <= a.Grant.FlightLimit
}

// GetFlightLimit returns the part of Grant.FlightLimit that data of tier may fill.
func (a *Allowance) GetFlightLimit(tier Tier) int64 {
	switch {
	case a.Grant.FlightLimit == 0:
		return math.MaxInt64
	case tier == Ordinary:
		return a.Grant.FlightLimit - urgentReserveBytes
	}
	return a.Grant.FlightLimit
}

// Confirm gives up the windows of earlier grants.
func (a *Allowance) Confirm() { a.heldWindow = a.Grant.Window }

// GetLimit returns the bound on outstanding bytes after a packet of tier is sent.
// Until a decrease is confirmed, probes and signals may use the earlier window:
// they are needed to resolve the packets that were sent under it.
func (a *Allowance) GetLimit(tier Tier) int64 {
	window := a.Grant.Window
	if tier <= Signal {
		window = a.heldWindow
	}
	limit := window
	if tier >= Signal {
		limit -= min(window/4, 640)
	}
	if tier >= Urgent {
		limit -= min(window/8, 256)
	}
	if tier >= Ordinary {
		limit -= max(min(window/8, urgentReserveBytes), window/32)
	}
	return limit
}

// GetTokenReserve returns the tokens that a packet of tier must leave in the bucket.
func (a *Allowance) GetTokenReserve(tier Tier) int64 {
	if tier < Ordinary {
		return 0
	}
	return min(a.Grant.Burst()/4, urgentReserveBytes)
}

// GetMaxPacketBytes returns the size of the largest packet that every tier can send on an idle link.
func (a *Allowance) GetMaxPacketBytes() int64 {
	return a.Grant.Burst() - a.GetTokenReserve(Ordinary)
}
