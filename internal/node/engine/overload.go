package engine

import "net/netip"

// ListRelayAddresses returns the addresses of the connected relays, whose datagrams an overloaded node must keep.
func (e *Engine) ListRelayAddresses() map[netip.AddrPort]bool { return e.endpoint.ListRelayAddresses() }
