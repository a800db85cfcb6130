package overlay

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/gossip"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// randomNeighborCount is the number of relays that a relay other than a gateway dials for gossip. About as many dial it.
	randomNeighborCount = 3
)

// treeRepair connects gossip to the links: it dials the random neighbors, and polls the detour as a parent.
type treeRepair struct {
	config    *Config
	startedAt monotonic.Time
	routes    *gossip.Routes[*link.Link]
	sampler   *gossip.Sampler
	dialSet   dial.Set
	// detour is nil while the tree works. nextHop is the detour, or else the parent.
	detour, nextHop         *link.Link
	monitor                 uplink.Monitor
	searchTimer, staleTimer monotonic.HoldTimer
}

func newTreeRepair(now monotonic.Time, config *Config) *treeRepair {
	neighborCount := randomNeighborCount
	if config.Self.Role == identity.Gateway {
		neighborCount = 0
	}
	return &treeRepair{
		config: config, startedAt: now, routes: gossip.NewRoutes[*link.Link](config.Self, config.Random),
		sampler: gossip.NewSampler(config.Random, neighborCount, func(name string) bool { return config.Pool.FindUsable(name) != nil }),
	}
}

func (r *treeRepair) handleRosterChange() {
	var relays []dial.Target
	for _, member := range r.config.Directory.Get(r.config.Self.Site).Members {
		if member.Role != identity.Leaf && !member.Removed && member.Name != r.config.Self.Name {
			relays = append(relays, dial.Target{Name: member.Name, Address: member.Address})
		}
	}
	r.sampler.SetRelays(relays)
}

func (r *treeRepair) updateRoute(now monotonic.Time, parent *link.Link, ownQuality wire.RouteQuality) {
	hadRoute := r.routes.Quality() != wire.RouteNone
	if detour := r.routes.Update(now, parent, ownQuality); detour != r.detour {
		r.detour, r.monitor, r.staleTimer = detour, uplink.Monitor{}, monotonic.HoldTimer{}
	}
	if nextHop := cmp.Or(r.detour, parent); nextHop != r.nextHop {
		r.nextHop = nextHop
		r.config.Leaders.SetParent(nextHop)
	}
	if hadRoute && r.routes.Quality() == wire.RouteNone {
		r.sampler.ResetBackoff()
	}
	r.dialNeighbors(now)
}

func (r *treeRepair) dialNeighbors(now monotonic.Time) {
	quality := r.routes.Quality()
	needsRoute := r.searchTimer.Update(now, quality < wire.RouteToLeader, electionTimeout) || quality == wire.RouteNone
	targets := r.sampler.ChooseNeighbors(now, needsRoute && now.Sub(r.startedAt) >= startUpTimeout)
	// The link to the next hop would close when the selector, or the neighbor that dialed it, drops it.
	if r.nextHop != nil && r.nextHop.Peer().Site == r.config.Self.Site {
		if member := r.config.Directory.Get(r.config.Self.Site).GetMember(r.nextHop.Peer().Index); member != nil {
			targets = append(slices.Clip(targets), dial.Target{Name: member.Name, Address: member.Address})
		}
	}
	r.config.Pool.Update(now, &r.dialSet, targets)
}

func (r *treeRepair) pollDetour(now monotonic.Time) (deadline monotonic.Time) {
	if r.detour == nil {
		return monotonic.Never
	}
	if now >= r.monitor.GetNextPollTime(pollInterval) {
		sendPoll(r.detour, r.config.Self.Site, r.monitor.StartPoll(now))
	}
	return r.monitor.GetNextPollTime(pollInterval)
}

// handleStatus returns when this relay was current according to the detour, or 0. A route never affects that time.
func (r *treeRepair) handleStatus(now monotonic.Time, from *link.Link, status wire.Status) (currentAt monotonic.Time) {
	switch {
	case status.RelayAge < electionTimeout:
		r.routes.AssumeRoute(from, wire.RouteToLeader)
	case from.Peer().Role == identity.Gateway:
		r.routes.AssumeRoute(from, wire.RouteToGateways)
	default:
		r.routes.AssumeRoute(from, wire.RouteNone)
	}
	if from != r.detour {
		return 0
	}
	r.monitor.HandleStatus(now, status)
	return r.monitor.PeerCurrentAt()
}

// replaceStaleDetour leaves a neighbor that has a route, but is throttled or cannot store payloads.
func (r *treeRepair) replaceStaleDetour(now monotonic.Time) {
	isStale := r.detour != nil && r.routes.Quality() == wire.RouteToLeader && !r.monitor.IsFresh(now)
	if r.staleTimer.Update(now, isStale, electionTimeout/2) {
		r.routes.ReplaceDetour()
	}
}
