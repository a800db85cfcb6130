package api

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// checkOwnMember compares, after a start, the gateway with what its site records about it.
func (s *server) checkOwnMember(node *config.Node) {
	site, index := roster.FindSite(s.site, s.gateway.GetRosters()), node.Credentials.Certificate.Index
	if site == nil || site.GetMember(index) == nil {
		return
	}
	if address := site.GetMember(index).Address; !coversAddress(node.Listen, address) {
		s.logger.Warn("listen differs from the address that other nodes dial; unless NAT forwards that address, restore listen or replace the gateway",
			"listen", node.Listen, "address", address)
	}
}

func coversAddress(listen, address netip.AddrPort) bool {
	return listen == address || listen.Addr().IsUnspecified() && listen.Port() == address.Port()
}
