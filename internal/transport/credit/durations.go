package credit

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// For budget.go.
const (
	// rebalanceIntervalPerAccount limits the CPU share of rebalancing, which visits every account.
	rebalanceIntervalPerAccount = 10 * time.Microsecond
)

// For grant.go.
const (
	// Lease is how long a grant stays valid after the sender sent a packet that was acknowledged.
	Lease = 2 * time.Second
	// ReclaimDelay is the time after the last packet from a sender at which its
	// lease has lapsed and the network holds none of its packets.
	ReclaimDelay = Lease + datagram.MaxLifetime
	// FullWindowLease is the part of a lease in which a sender may fill a leaf's whole window with data.
	// Afterwards GetRenewalLimit applies, so a leaf that restarts can soon grant most of its buffer again.
	FullWindowLease = 400 * time.Millisecond
	// FullWindowReclaimDelay is the time after the last packet from a sender at which the network holds no more of its packets than that limit.
	FullWindowReclaimDelay = FullWindowLease + datagram.MaxLifetime
	// BlockedInterval is the least time between two reports of a sender that its grant is too small.
	BlockedInterval = 250 * time.Millisecond
)

// For relay.go.
const (
	// blockedPeriod is how much older than the latest report a sender's own may be for it to share the surplus.
	blockedPeriod = 4 * BlockedInterval
)

// For usage.go.
const (
	// minUsagePeriod covers the time that a sender on a short path needs to react to an acknowledgement.
	minUsagePeriod = 90 * time.Millisecond
	// busyHold is how long it stays busy after the last such period. A relay's sender is busy if it is blocked twice within it.
	busyHold = 2 * BlockedInterval
)
