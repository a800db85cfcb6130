package link

// DropReason says why a received datagram was discarded.
type DropReason uint8

// The reasons.
const (
	// DropMalformed is a datagram with an unknown type or an impossible length.
	DropMalformed DropReason = iota
	// DropUnknownConnection is a datagram for a connection ID that is not in use.
	DropUnknownConnection
	// DropUnauthenticated is a datagram that failed decryption.
	DropUnauthenticated
	// DropReplayed is a packet that was already received or is older than the replay window.
	DropReplayed
	// DropRejected is a handshake with an invalid or unauthorized certificate.
	DropRejected
	// DropOverloaded is a handshake beyond the rate limit or the credit budget.
	DropOverloaded
	// DropUnroutable is a tunnelled datagram that could not be forwarded.
	DropUnroutable
	DropReasonCount
)

func (r DropReason) String() string {
	return [...]string{"malformed", "unknown_connection", "unauthenticated", "replayed", "rejected", "overloaded", "unroutable"}[r]
}

// Counters are totals since the Endpoint was created.
type Counters struct {
	SentDatagrams, SentBytes uint64
	ReceivedBytes            uint64
	// LostPackets counts sent packets that were declared lost.
	LostPackets uint64
	// ProbeTimeouts counts expiries of the probe timer.
	ProbeTimeouts uint64
	// DuplicateStreamBytes counts stream bytes, of classes other than Control, that were received again.
	DuplicateStreamBytes uint64
	// OpenedLinks and ClosedLinks count calls of HandleUp and HandleDown.
	OpenedLinks, ClosedLinks uint64
	// ForwardedDatagrams counts datagrams that this node forwarded for a tunnel between two others.
	ForwardedDatagrams uint64
	// Drops counts discarded datagrams, indexed by DropReason.
	Drops [DropReasonCount]uint64
}
