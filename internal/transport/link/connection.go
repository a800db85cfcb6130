package link

import (
	"cmp"
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

const (
	// The IP and UDP headers, which grants count.
	ipv4HeaderBytes = 28
	ipv6HeaderBytes = 48
)

type linkState uint8

const (
	// stateHalfOpen is the responder's state until the first packet arrives.
	stateHalfOpen linkState = iota
	stateEstablished
	// stateClosed lasts until the peer's credit is released.
	stateClosed
	stateDiscarded
)

// connection is what all parts of a link know: its two ends, its state and its path.
type connection struct {
	self            *identity.Certificate
	ownCapabilities *identity.Capabilities
	remote          *handshake.Peer
	state           linkState
	path            path
}

// Peer returns the peer's verified certificate.
func (c *connection) Peer() *identity.Certificate { return &c.remote.Certificate }

// Capabilities returns what the peer advertised.
func (c *connection) Capabilities() *identity.Capabilities { return &c.remote.Capabilities }

// Format returns the highest wire format of both nodes.
func (c *connection) Format() message.Format {
	return min(c.remote.Capabilities.MaxFormat, c.ownCapabilities.MaxFormat)
}

// Address returns the peer's UDP address. It may be zero for a tunnel.
func (c *connection) Address() netip.AddrPort { return c.path.address }

// OwnName returns the name of this end.
func (c *connection) OwnName() string { return c.self.Name }

// JoinsLocalGateways reports whether both ends are gateways of one site.
func (c *connection) JoinsLocalGateways() bool {
	return c.joinsGateways() && c.Peer().Site == c.self.Site
}

func (c *connection) hasLeaf() bool { return min(c.self.Role, c.Peer().Role) == identity.Leaf }

func (c *connection) isFromLeaf() bool { return c.self.Role == identity.Leaf }

func (c *connection) joinsGateways() bool {
	return min(c.self.Role, c.Peer().Role) == identity.Gateway
}

func (c *connection) negotiateDatagramBytes() int {
	size := int(cmp.Or(min(c.ownCapabilities.DatagramBytes, c.Capabilities().DatagramBytes), recovery.V1DatagramBytes))
	if c.Format() == message.FormatV1 {
		size = min(size, recovery.V1DatagramBytes)
	}
	return max(size, recovery.MinDatagramBytes)
}

// getCost returns the credit that a datagram of size bytes takes.
func (c *connection) getCost(size int) int64 {
	if c.path.address.Addr().Unmap().Is4() {
		return int64(size) + ipv4HeaderBytes
	}
	return int64(size) + ipv6HeaderBytes
}
