package engine

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/transport/link"
)

// ListRelayAddresses returns the addresses of the connected relays, whose datagrams an overloaded node must keep.
func (e *Engine) ListRelayAddresses() map[netip.AddrPort]bool { return e.endpoint.ListRelayAddresses() }

// SetLeafQuota is link.Endpoint.SetLeafQuota. A driver whose computation takes time calls it after each read of its socket.
func (e *Engine) SetLeafQuota(quota link.LeafQuota) { e.endpoint.SetLeafQuota(quota) }
