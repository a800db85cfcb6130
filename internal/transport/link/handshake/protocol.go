package handshake

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Between two nodes that are not leaves, the request and an accepting reply end with the relay protocol version. Each side
// checks it, because a release without versions ignores the field and accepts. FencesRefusals follows if it is true.
// A leaf neither sends nor receives those. Its request may end with a set of extensions instead. Only then does the reply end with the common ones.

// listExtensions returns the flags of c by bit. docs/reference/link-protocol.md has the same table.
func listExtensions(c *identity.Capabilities) []*bool {
	return []*bool{
		0: &c.HasStallReports,
		1: &c.HasStateDeltas,
		2: &c.HasFlightLimits,
		3: &c.HasOfferBatches,
		4: &c.HasPayloadDeltas,
		5: &c.HasResults,
		6: &c.HasParity,
		7: &c.HasPositions,
		8: &c.HasRenewals,
		9: &c.HasStatusLimit,
	}
}

func encodeExtensions(capabilities *identity.Capabilities) (extensions uint64) {
	for bit, isSet := range listExtensions(capabilities) {
		if *isSet {
			extensions |= 1 << bit
		}
	}
	return extensions
}

// ProtocolError means that a relay or gateway with a valid certificate has another relay protocol version.
type ProtocolError struct {
	Peer, Site              string
	PeerVersion, OwnVersion wire.ProtocolVersion
}

func (e *ProtocolError) Error() string {
	return fmt.Sprintf("%s has relay protocol version %d, and this node has %d; run the same release on every relay and gateway",
		e.Peer, e.PeerVersion, e.OwnVersion)
}

// formatReason returns the text of the rejection, which the peer logs. It fits maxReasonBytes.
func (e *ProtocolError) formatReason() string {
	return fmt.Sprintf("relay protocol version %d differs from its version %d; run the same release on every relay and gateway",
		e.PeerVersion, e.OwnVersion)
}

func (l *Local) isLeaf() bool { return l.Credentials.Certificate.Role == identity.Leaf }

func (l *Local) isRelayLink(peer *Peer) bool {
	return !l.isLeaf() && peer.Certificate.Role != identity.Leaf
}

func (l *Local) buildRequestPayload(id ConnectionID) []byte {
	payload := l.encodeHello(&l.Credentials.Certificate, id)
	if extensions := encodeExtensions(l.Capabilities); l.isLeaf() && extensions != 0 {
		return codec.AppendUint(l.Capabilities.AppendOptionalFields(payload), extensions)
	}
	if l.isLeaf() {
		return l.Capabilities.AppendMachineID(l.Capabilities.AppendSoftwareVersion(payload))
	}
	return l.appendProtocol(l.Capabilities.AppendOptionalFields(payload))
}

// appendProtocol appends the last fields of a payload between two relays.
func (l *Local) appendProtocol(payload []byte) []byte {
	if payload = codec.AppendUint(payload, l.Protocol); l.Capabilities.FencesRefusals {
		return codec.AppendBool(payload, true)
	}
	return payload
}

// readProtocol reads the optional last fields of a payload.
func (l *Local) readProtocol(peer *Peer, reader *codec.Reader) {
	if l.isRelayLink(peer) && reader.Len() > 0 {
		peer.protocol = wire.ProtocolVersion(reader.Uint32())
		peer.Capabilities.FencesRefusals = reader.Len() > 0 && reader.Bool()
	} else if reader.Len() > 0 {
		common := reader.Uint() & encodeExtensions(l.Capabilities)
		for bit, isSet := range listExtensions(&peer.Capabilities) {
			*isSet = common&(1<<bit) != 0
		}
	}
}

func (l *Local) checkProtocol(peer *Peer) error {
	if !l.isRelayLink(peer) || peer.protocol == l.Protocol {
		return nil
	}
	return &ProtocolError{Peer: peer.Certificate.Name, Site: peer.Certificate.Site, PeerVersion: peer.protocol, OwnVersion: l.Protocol}
}

// CheckProtocol returns a ProtocolError if the initiator is a relay or gateway with another version.
func (r *Request) CheckProtocol() error { return r.local.checkProtocol(&r.Peer) }
