package router

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Leader is the way to the leader of a ledger. At most one of Replica and Link
// is set, and neither while no leader is reachable.
type Leader struct {
	// Replica is set if this node is the leader.
	Replica *ledger.Replica
	Link    *link.Link
	Term    uint64
}

// route follows the leader of one site. It links to all voters until one says
// that it leads, and then to that one only, unless its link is slow.
type route struct {
	site    string
	leader  Leader
	dialSet dial.Set
	usedAt  monotonic.Time
	// searchEndsAt is when the route drops its links to the other voters, or 0.
	searchEndsAt monotonic.Time
	// calls has the unanswered calls by their first attempt ID.
	calls map[uint64]*call
	// streamCount counts the calls that are streams.
	streamCount int
	probe       probe
	// needsDispatch is set when a call was turned away or the leader changed.
	needsDispatch bool
}

// Generation increases whenever the result of FindLeader changes for a site.
func (r *Router) Generation() uint64 { return r.generation }

// FindLeader returns the way to the leader of site, and keeps looking for it if there is none.
func (r *Router) FindLeader(now monotonic.Time, site string) Leader {
	return r.getRoute(now, site).leader
}

func (r *Router) getRoute(now monotonic.Time, site string) *route {
	found := r.routes[site]
	if found == nil {
		found = &route{site: site, calls: map[uint64]*call{}}
		r.routes[site] = found
		r.routeList = append(r.routeList, found)
		r.updateRoute(now, found)
	}
	found.usedAt = now
	return found
}

func (r *Router) updateRoutes(now monotonic.Time) {
	r.needsRoutes = false
	for _, existing := range r.routeList {
		r.updateRoute(now, existing)
	}
}

func (r *Router) updateRoute(now monotonic.Time, siteRoute *route) {
	leader := Leader{Link: r.parent}
	if r.config.Self.Role == identity.Gateway {
		leader = r.chooseLeader(siteRoute.site)
		var names []string
		if leader.Link != nil && siteRoute.searchEndsAt == 0 {
			names = []string{leader.Link.Peer().Name}
		} else if site := r.config.Directory.Get(siteRoute.site); site != nil && leader.Replica == nil {
			names = site.ListVoterNames(r.config.Directory.Rosters())
		}
		r.config.Pool.Update(now, &siteRoute.dialSet, r.config.Directory.ListGateways(names))
	}
	if leader != siteRoute.leader {
		siteRoute.leader = leader
		r.generation++
		r.dispatchCalls(now, siteRoute)
	}
}

// chooseLeader returns the reachable node that claims the highest term.
func (r *Router) chooseLeader(site string) Leader {
	var leader Leader
	if hosted := r.findHosted(site); hosted != nil && hosted.announced.IsLeader {
		leader = Leader{Replica: hosted.replica, Term: hosted.announced.Term}
	}
	for _, neighbor := range r.peers {
		if term := neighbor.terms[site]; term > leader.Term && neighbor.link.IsResponsive() {
			leader = Leader{Link: neighbor.link, Term: term}
		}
	}
	return leader
}

func (r *Router) dispatchCalls(now monotonic.Time, siteRoute *route) {
	siteRoute.needsDispatch = false
	for _, id := range slices.Sorted(maps.Keys(siteRoute.calls)) {
		if waiting := siteRoute.calls[id]; waiting != nil && waiting.leader != siteRoute.leader && siteRoute.leader != (Leader{}) {
			r.dispatchCall(now, waiting, siteRoute.leader)
		}
	}
}

func (r *Router) tickRoutes(now monotonic.Time) {
	for _, existing := range r.routeList {
		r.updateSearch(now, existing)
		if existing.needsDispatch {
			r.dispatchCalls(now, existing)
		}
		if r.tickProbe(now, existing) {
			r.interruptStreams(existing)
		}
	}
	r.routeList = slices.DeleteFunc(r.routeList, func(existing *route) bool {
		if len(existing.calls) > 0 || now.Sub(existing.usedAt) < routeIdleTimeout {
			return false
		}
		r.config.Pool.Update(now, &existing.dialSet, nil)
		delete(r.routes, existing.site)
		return true
	})
}

func (r *Router) updateSearch(now monotonic.Time, siteRoute *route) {
	wasSearching := siteRoute.searchEndsAt != 0
	if leader := siteRoute.leader.Link; leader != nil && getQueueingDelay(leader) > health.SwitchMargin {
		siteRoute.searchEndsAt = now.Add(searchHold)
	} else if now >= siteRoute.searchEndsAt {
		siteRoute.searchEndsAt = 0
	}
	r.needsRoutes = r.needsRoutes || wasSearching != (siteRoute.searchEndsAt != 0)
}

func (r *Router) interruptStreams(silent *route) {
	for _, id := range slices.Sorted(maps.Keys(silent.calls)) {
		if stream := silent.calls[id]; stream != nil && stream.isStream() {
			r.finishCall(stream)
			stream.abort()
			rejectRequest(stream.respond, protocol.Unavailable, "", r.config.Self.Name+" cannot reach a leader of the ledger of site "+silent.site)
		}
	}
}

// ListVoterLinks returns the usable links to the voters of site.
func (r *Router) ListVoterLinks(site string) []*link.Link {
	var links []*link.Link
	if known := r.config.Directory.Get(site); known != nil {
		for _, name := range known.ListVoterNames(r.config.Directory.Rosters()) {
			if voter := r.config.Pool.FindUsable(name); voter != nil {
				links = append(links, voter)
			}
		}
	}
	return links
}
