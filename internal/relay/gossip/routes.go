package gossip

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Routes is a path-vector protocol among the relays of one site. Each announces its route when that
// changes. A relay whose parent has a worse route than a neighbor takes a detour through that neighbor.
// No relay uses a route that contains itself, so a cycle lasts only while announcements are in flight.
type Routes[L Link] struct {
	self      *identity.Certificate
	random    *rand.Rand
	neighbors []*neighbor[L]
	// nextHop is the parent or the detour, or nil.
	nextHop     *neighbor[L]
	isOnDetour  bool
	quality     wire.RouteQuality
	detourTimer monotonic.HoldTimer
}

type neighbor[L Link] struct {
	link  L
	route wire.Route
	// isAnnounced is false while route is empty or comes from AssumeRoute.
	isAnnounced bool
	// isSubscriber means that the neighbor is in this site, and gets routes. sentRoute is the last one, or nil.
	isSubscriber bool
	sentRoute    *wire.Route
}

// NewRoutes returns the routes of a relay without neighbors.
func NewRoutes[L Link](self *identity.Certificate, random *rand.Rand) *Routes[L] {
	return &Routes[L]{self: self, random: random}
}

// AddNeighbor adds a link. Update announces routes to a relay of the same site.
func (r *Routes[L]) AddNeighbor(peer L) {
	r.neighbors = append(r.neighbors, &neighbor[L]{link: peer, isSubscriber: peer.Peer().Site == r.self.Site})
}

// RemoveNeighbor undoes AddNeighbor.
func (r *Routes[L]) RemoveNeighbor(peer L) {
	r.neighbors = slices.DeleteFunc(r.neighbors, func(other *neighbor[L]) bool { return other.link == peer })
	if r.nextHop != nil && r.nextHop.link == peer {
		r.nextHop = nil
	}
}

// HandleRoute records the announcement of a neighbor in the same site.
func (r *Routes[L]) HandleRoute(from L, route wire.Route) {
	sender := r.findNeighbor(from)
	sender.route, sender.isAnnounced = route, true
}

// AssumeRoute sets the quality of a parent that has announced none, as a gateway of another site never does.
func (r *Routes[L]) AssumeRoute(peer L, quality wire.RouteQuality) {
	if parent := r.findNeighbor(peer); !parent.isAnnounced {
		parent.route.Quality = quality
	}
}

// Quality returns the quality of this relay's route at the last Update.
func (r *Routes[L]) Quality() wire.RouteQuality { return r.quality }

// Update chooses and announces the route, and returns the detour, if there is one.
// A gateway passes no parent and the quality of its own links. Another relay passes wire.RouteNone.
func (r *Routes[L]) Update(now monotonic.Time, parentLink L, ownQuality wire.RouteQuality) (detour L) {
	parent := r.findNeighbor(parentLink)
	// A gateway of another site shows its route only once it has had a subscriber.
	needsSubscription := !r.isOnDetour && parent != nil && parent.link.Peer().Site != r.self.Site
	if needsSubscription || r.getQuality(r.nextHop) <= max(ownQuality, r.getQuality(parent)) {
		r.nextHop = parent
	}
	r.quality = max(ownQuality, r.getQuality(r.nextHop))
	candidates := r.listCandidates(r.quality + 1)
	// Without a route the delay runs from its loss, so that it is not repeated at each hop of a detour.
	if r.detourTimer.Update(now, r.quality == wire.RouteNone || len(candidates) > 0, detourDelay) && len(candidates) > 0 {
		r.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		r.nextHop = slices.MaxFunc(candidates, r.compareRoutes)
		r.quality, r.detourTimer = r.getQuality(r.nextHop), monotonic.HoldTimer{}
	}
	r.announceRoute()
	r.isOnDetour = r.nextHop != parent
	if r.isOnDetour {
		detour = r.nextHop.link
	}
	return detour
}

// ReplaceDetour moves a detour that does not work to a random neighbor whose route has at least its quality.
func (r *Routes[L]) ReplaceDetour() {
	if candidates := r.listCandidates(r.quality); len(candidates) > 0 {
		r.nextHop = candidates[r.random.IntN(len(candidates))]
	}
}

func (r *Routes[L]) findNeighbor(peer L) *neighbor[L] {
	for _, other := range r.neighbors {
		if other.link == peer {
			return other
		}
	}
	return nil
}

// getQuality returns the quality that this relay would have through hop, which may be nil.
func (r *Routes[L]) getQuality(hop *neighbor[L]) wire.RouteQuality {
	switch {
	case hop == nil || !hop.link.IsResponsive() || slices.Contains(hop.route.Path, r.self.Index):
		return wire.RouteNone
	case r.self.Role == identity.Gateway:
		return min(hop.route.Quality, wire.RouteThroughGateway)
	}
	return hop.route.Quality
}

func (r *Routes[L]) listCandidates(minQuality wire.RouteQuality) (candidates []*neighbor[L]) {
	for _, other := range r.neighbors {
		if other != r.nextHop && other.isAnnounced && r.getQuality(other) >= minQuality {
			candidates = append(candidates, other)
		}
	}
	return candidates
}

// compareRoutes prefers the higher quality, then the shorter path.
func (r *Routes[L]) compareRoutes(a, b *neighbor[L]) int {
	return cmp.Or(cmp.Compare(r.getQuality(a), r.getQuality(b)), cmp.Compare(len(b.route.Path), len(a.route.Path)))
}

func (r *Routes[L]) announceRoute() {
	own := wire.Route{Quality: r.quality}
	if r.quality != wire.RouteNone {
		own.Path = []memberset.Index{r.self.Index}
		if r.nextHop != nil {
			own.Path = slices.Concat(r.nextHop.route.Path, own.Path)
		}
	}
	for _, subscriber := range r.neighbors {
		// If only the direction from the subscriber has failed, it would not notice until the link closes.
		if subscriber.link.IsResponsive() {
			subscriber.sendRoute(own)
		} else {
			subscriber.sendRoute(wire.Route{})
		}
	}
}

func (n *neighbor[L]) sendRoute(route wire.Route) {
	if n.isSubscriber && (n.sentRoute == nil || n.sentRoute.Quality != route.Quality || !slices.Equal(n.sentRoute.Path, route.Path)) {
		n.sentRoute = new(route)
		n.link.Send(link.Control, route.Append(nil))
	}
}
