package router

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// minSaturationTime exceeds the time in which a gateway with spare CPU time sends a burst to all its devices.
const minSaturationTime = 100 * time.Millisecond

// minSafetySaturationTime is longer, because its report can refuse safety publishes.
const minSafetySaturationTime = 300 * time.Millisecond

// safetySaturationID is the ID of a saturationMessage about safety data. A leader that does not know it takes it for any saturation.
const safetySaturationID = 1

// reportSaturation makes the leader of this gateway's site suspend its admission while the gateway cannot deliver what is accepted.
func (r *Router) reportSaturation(now monotonic.Time) {
	var reportID uint64
	if r.config.Pool.GetSafetySaturationTime() >= minSafetySaturationTime {
		reportID = safetySaturationID
	}
	if r.config.Self.Role != identity.Gateway || reportID == 0 && r.config.Pool.GetSaturationTime(now) < minSaturationTime {
		return
	}
	site := r.config.Self.Site
	switch leader := r.FindLeader(now, site); {
	case leader.Replica != nil:
		observeSaturation(now, leader.Replica, reportID)
	case leader.Link != nil:
		r.sendEnvelope(leader.Link, link.Control, wire.TypeRaft, wire.Envelope{Site: site, Body: codec.AppendUint([]byte{saturationMessage}, reportID)})
	}
}

func observeSaturation(now monotonic.Time, replica *ledger.Replica, reportID uint64) {
	replica.ObserveSaturation(now)
	if reportID == safetySaturationID {
		replica.ObserveSafetySaturation(now)
	}
}
