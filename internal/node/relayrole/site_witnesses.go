package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// siteWitnesses has the devices that have told this process of another site, and the relay itself if it has fallback gateways.
type siteWitnesses struct {
	members memberset.Set
	// reportAt is 0 for a new member, whose report should precede its receipts.
	reportAt    monotonic.Time
	isReporting bool
}

// checkFallback adds the member at index if the only known site has never had a member with the name fallback.
func (w *siteWitnesses) checkFallback(rosters []*roster.Roster, index memberset.Index, fallback string) {
	if fallback != "" && len(rosters) == 1 && !w.members.Contains(index) &&
		!slices.ContainsFunc(rosters[0].Members, func(member roster.Member) bool { return member.Name == fallback }) {
		w.members.Add(index)
		w.reportAt = 0
	}
}

// checkOwnFallbacks makes a relay that is no gateway a witness, since it keeps no roster of another site.
func (r *relayRole) checkOwnFallbacks(fallbacks []wire.RelayAddress) {
	if len(fallbacks) > 0 {
		r.devices.siteWitnesses.checkFallback(r.directory.Rosters(), r.devices.self.Index, fallbacks[0].Name)
	}
}

// reportSiteWitnesses does nothing once this relay knows another site itself. It needs no deadline, because the tick wakes the role.
func (r *relayRole) reportSiteWitnesses(now monotonic.Time) {
	witnesses := &r.devices.siteWitnesses
	if witnesses.isReporting || now < witnesses.reportAt || witnesses.members.IsEmpty() {
		return
	}
	if witnesses.reportAt = now.Add(siteWitnessInterval); len(r.directory.Rosters()) > 1 {
		return
	}
	witnesses.isReporting = true
	request := &protocol.Request{Operation: &protocol.ReportSiteWitnesses{Members: witnesses.members.Clone()}}
	r.router.Call(now, r.host.Config().Credentials.Certificate.Site, request, func(*protocol.Response) { witnesses.isReporting = false })
}
