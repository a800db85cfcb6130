package handshake

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Between two nodes that are not leaves, the request and an accepting reply end with the relay protocol version. Each side
// checks it, because a release without versions ignores the field and accepts. A leaf neither sends nor receives it.
// Its request may end with a set of extensions instead. Only then does the reply end with the common ones.

// extensionStallReports is the bit of identity.Capabilities.HasStallReports.
const extensionStallReports = 1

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
	payload := l.appendHello(nil, id)
	if l.isLeaf() && l.Capabilities.HasStallReports {
		return codec.AppendUint(l.Capabilities.AppendOptionalFields(payload), extensionStallReports)
	}
	if l.isLeaf() {
		return l.Capabilities.AppendMachineID(l.Capabilities.AppendSoftwareVersion(payload))
	}
	return codec.AppendUint(l.Capabilities.AppendOptionalFields(payload), l.Protocol)
}

// readProtocol reads the optional last field of a payload.
func (l *Local) readProtocol(peer *Peer, reader *codec.Reader) {
	if l.isRelayLink(peer) && reader.Len() > 0 {
		peer.protocol = wire.ProtocolVersion(reader.Uint32())
	} else if reader.Len() > 0 {
		peer.Capabilities.HasStallReports = reader.Uint()&extensionStallReports != 0 && l.Capabilities.HasStallReports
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
