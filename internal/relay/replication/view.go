package replication

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/overlay"
)

// siteView is everything that this relay holds for the devices of one site.
type siteView struct {
	Registrar
	replicator *Replicator
	site       string
	server     *relay.Server
	// replicas has the feed from each origin site, and replicaList the same in order of creation.
	replicas    map[string]*feedReplica
	replicaList []*feedReplica

	createdAt, releasedAt monotonic.Time
	userCount             int
	isWarm                bool
	// progressAt is when a feed that was not yet loaded last grew.
	progressAt monotonic.Time
	// reportedAt is when the site's own ledger had committed nothing that the neighbors have not sent.
	// currentAt is the last such time whose records this relay has.
	reportedAt, currentAt monotonic.Time
	// unfencedReportedAt and unfencedCurrentAt are those two for a neighbor without identity.Capabilities.FencesRefusals.
	// They stay before each closure's payload that a robot with a lease has not confirmed.
	unfencedReportedAt, unfencedCurrentAt monotonic.Time
	// comparedRoster is the roster at the last compareFeedRosters.
	comparedRoster *roster.Roster
	// queuedRoster names the members in the receipt queues of the replicas.
	queuedRoster *roster.Roster
}

// acceptsMachine leaves a member that the roster lacks to the ledger, which refuses its registration.
func (v *siteView) acceptsMachine(index memberset.Index, machineID uint64) bool {
	member := v.replicator.config.Directory.Get(v.site).GetMember(index)
	return member == nil || member.AcceptsMachine(machineID)
}

func (v *siteView) declaresZoneState(index memberset.Index) bool {
	site := v.replicator.config.Directory.Get(v.site)
	member := site.GetMember(index)
	return member != nil && site.Settings.Classes[member.Class].ZoneState
}

// AcquireServer returns the server for the devices of site, which is kept until ReleaseServer.
func (r *Replicator) AcquireServer(now monotonic.Time, site string) *relay.Server {
	view := r.findView(site)
	if view == nil {
		view = &siteView{Registrar: r.config.Ledgers.OpenRegistrar(site), replicator: r, site: site, replicas: map[string]*feedReplica{}, createdAt: now}
		// A gateway prefetches every payload, so that it can take over devices and
		// serve them without the WAN. Other relays pull large ones on demand.
		maxPrefetchBytes := r.config.MaxPushedPayloadBytes
		if r.config.Self.Role == identity.Gateway && site == r.config.Self.Site {
			maxPrefetchBytes = message.MaxPayloadSize
		}
		var getRoster func() *roster.Roster
		if site == r.config.Self.Site {
			getRoster = func() *roster.Roster { return r.config.Directory.Get(site) }
		}
		view.server = relay.NewServer(relay.Config{
			Site: site, Payloads: r.config.Payloads, Upstream: view, MaxPrefetchBytes: maxPrefetchBytes, StoresSummaries: true,
			ReportPositions: r.config.Ledgers.OpenPositionReporter(site), ReportResults: r.config.Ledgers.ReportResults,
			IsDuplicate: func(member memberset.Index) bool { return r.config.Directory.Get(site).Duplicates.Contains(member) },
			GetRoster:   getRoster, GetFingerprint: view.getFingerprint, AcceptsMachine: view.acceptsMachine, DeclaresZoneState: view.declaresZoneState,
		})
		for _, summary := range r.listSummaryCopies(site) {
			view.server.AdoptSummary(now, summary)
		}
		r.views = append(r.views, view)
		r.needsUpstreams = true
	}
	view.userCount++
	return view.server
}

// ReleaseServer undoes one AcquireServer.
func (r *Replicator) ReleaseServer(now monotonic.Time, site string) {
	view := r.findView(site)
	view.userCount--
	view.releasedAt = now
}

func (r *Replicator) closeIdleViews(now monotonic.Time) {
	var idle []*siteView
	r.views = slices.DeleteFunc(r.views, func(view *siteView) bool {
		isIdle := view.userCount == 0 && now.Sub(view.releasedAt) > viewIdleTimeout
		if isIdle {
			idle = append(idle, view)
		}
		return isIdle
	})
	for _, view := range idle {
		view.Close()
		for _, replica := range view.replicaList {
			r.setUpstream(now, replica, overlay.Upstream{})
			r.config.Pages.unloadFeed(now, replica)
			r.wakeSubscribers(replica.key)
		}
	}
}

func (r *Replicator) findView(site string) *siteView {
	for _, view := range r.views {
		if view.site == site {
			return view
		}
	}
	return nil
}

func (r *Replicator) findReplica(key wire.FeedKey) *feedReplica {
	if view := r.findView(key.Site); view != nil {
		return view.replicas[key.Origin]
	}
	return nil
}

// updateUpstreams gives each view a replica of every site's feed, and each replica its best upstream.
func (r *Replicator) updateUpstreams(now monotonic.Time) {
	r.needsUpstreams, r.overlayGeneration = false, r.config.Overlay.Generation()
	for _, view := range r.views {
		for _, origin := range r.config.Directory.Sites() {
			replica := view.replicas[origin]
			if replica == nil {
				replica = newReplica(view, origin)
				view.replicas[origin] = replica
				view.replicaList = append(view.replicaList, replica)
				r.copyFromLedger(now, replica.key)
			}
			r.setUpstream(now, replica, r.config.Overlay.ChooseUpstream(now, replica.key))
		}
	}
}

// updateRemoteView holds the view of another site while a relay of that site has subscriptions here.
func (r *Replicator) updateRemoteView(now monotonic.Time, remoteRelay *peer) {
	certificate := remoteRelay.link.Peer()
	needsView := certificate.Role == identity.Relay && certificate.Site != r.config.Self.Site && len(remoteRelay.subscriptions) > 0
	if needsView && !remoteRelay.holdsView {
		r.AcquireServer(now, certificate.Site)
	} else if !needsView && remoteRelay.holdsView {
		r.ReleaseServer(now, certificate.Site)
	}
	remoteRelay.holdsView = needsView
}
