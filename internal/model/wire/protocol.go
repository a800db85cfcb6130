package wire

// ProtocolVersion identifies everything that relays and gateways exchange among themselves: their messages, the encodings
// of feeds and rosters, and the ledger's requests. It concerns neither a link with a leaf, nor the ledger's log and rules,
// which have their own version.
type ProtocolVersion uint32

const (
	// UnversionedProtocol stands for the releases whose handshake has no version.
	UnversionedProtocol ProtocolVersion = 0
	// RelayProtocol must be raised by a release that changes any of those, other than by an optional key.
	// Relays link only if their versions are equal.
	RelayProtocol ProtocolVersion = 1
)
