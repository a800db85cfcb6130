package wire

// ProtocolVersion identifies everything that relays and gateways exchange among themselves: their messages, the encodings
// of feeds and rosters, and the ledger's requests, log entries and rules. It does not concern a link with a leaf.
type ProtocolVersion uint32

const (
	// UnversionedProtocol stands for the releases whose handshake has no version.
	UnversionedProtocol ProtocolVersion = 0
	// RelayProtocol must be raised by a release that changes any of those. Relays link only if their versions are equal.
	RelayProtocol ProtocolVersion = 1
)
