package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// reportSaturation informs the leader of this gateway's site while the gateway cannot deliver what is accepted.
func (r *Router) reportSaturation(now monotonic.Time) {
	if r.config.Self.Role != identity.Gateway || r.config.Pool.GetSaturationTime(now) < minSaturationTime {
		return
	}
	site := r.config.Self.Site
	switch leader := r.FindLeader(now, site); {
	case leader.Replica != nil:
		leader.Replica.ObserveSaturation(now, r.config.Self.Name)
	case leader.Link != nil:
		r.sendEnvelope(leader.Link, link.Control, wire.TypeRaft, wire.Envelope{Site: site, Body: codec.AppendUint([]byte{saturationMessage}, uint64(0))})
	}
}
