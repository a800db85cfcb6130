// Package datagram defines the unit that the protocol core exchanges with a network.
package datagram

import (
	"net/netip"
	"time"
)

// MaxLifetime is the longest time that the network may hold a datagram before
// it delivers or drops it. The buffer limit (promise P3) assumes it.
const MaxLifetime = time.Second

// MaxRelayReadDelay is how long a relay may leave a quiet datagram in its socket, if it is going to wake by then anyway.
const MaxRelayReadDelay = 4 * time.Millisecond

// Datagram is one UDP payload.
type Datagram struct {
	// Address is the source of a received datagram and the destination of a sent one.
	Address netip.AddrPort
	Data    []byte
	// IsQuiet means that the receiver need not wake for the datagram. Toward a leaf, the rest of its burst follows.
	IsQuiet bool
	// IsUrgent asks the network to forward a sent datagram before the others.
	IsUrgent bool
	// IsFromDialer lets the route select the source address of a sent datagram. Others have the address that the peer sent to.
	IsFromDialer bool
}
