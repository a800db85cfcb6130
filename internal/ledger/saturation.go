package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// ObserveSaturation records that gateway, which is of this site, lacks the CPU time for the messages that were accepted already.
func (r *Replica) ObserveSaturation(now monotonic.Time, gateway string) {
	if r.leadership != nil {
		r.leadership.admission.ObserveSaturation(now, gateway, gateway == r.config.Self)
	}
}

// MustDelayStaging reports whether request is a publish whose large payload has no room yet. Once staged, it cannot wait.
func (r *Replica) MustDelayStaging(now monotonic.Time, request *protocol.Request) bool {
	return r.leadership != nil && r.leadership.admission.MustDelayStaging(now, request)
}

func (r *Replica) getPresence(now monotonic.Time, index memberset.Index) (protocol.Connection, string) {
	return r.getConnection(now, index), r.presence.getMember(index).relay
}
