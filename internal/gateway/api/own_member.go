package api

import (
	"context"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/buildinfo"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

const upgradePollInterval = time.Second

// checkOwnMember compares, after a start, the gateway with what its site records about it.
func (s *server) checkOwnMember(ctx context.Context, node *config.Node) {
	site, index := roster.FindSite(s.site, s.gateway.GetRosters()), node.Credentials.Certificate.Index
	if site == nil || site.GetMember(index) == nil {
		return
	}
	if address := site.GetMember(index).Address; !coversAddress(node.Listen, address) {
		s.logger.Warn("listen differs from the address that other nodes dial; unless NAT forwards that address, restore listen or replace the gateway",
			"listen", node.Listen, "address", address)
	}
	// A leader of the first release drops the software version from a registration.
	for isRecorded := !site.Settings.IsZero(); !isRecorded; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(upgradePollInterval):
			isRecorded = s.recordSoftwareVersion(index)
		}
	}
}

func coversAddress(listen, address netip.AddrPort) bool {
	return listen == address || listen.Addr().IsUnspecified() && listen.Port() == address.Port()
}

func (s *server) recordSoftwareVersion(index memberset.Index) (isRecorded bool) {
	if roster.FindSite(s.site, s.gateway.GetRosters()).Settings.IsZero() || !s.gateway.GetHealth().Ready {
		return false
	}
	response, _ := s.queryOwnLedger(&ledger.Request{Operation: &ledger.MembersQuery{Indexes: memberset.Of(index)}})
	if response.Members == nil || len(response.Members.Members) == 0 {
		return false
	}
	operation := &ledger.SetSoftwareVersion{Member: index, Incarnation: response.Members.Members[0].Incarnation, Version: buildinfo.GetVersion()}
	response, err := s.queryOwnLedger(&ledger.Request{Operation: operation})
	return err == nil && response.Err == nil
}
