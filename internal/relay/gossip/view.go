package gossip

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
)

const (
	// A new view reports itself current only after minWarmUp, and once it has the feed of every
	// site. It counts the remaining sites as unreachable when no feed has made progress for loadTimeout.
	minWarmUp   = time.Second
	loadTimeout = 5 * time.Second
	// viewIdleTimeout is how long the view of another site outlives its last device.
	viewIdleTimeout = 10 * time.Second
)

// view is everything that this relay holds for the devices of one site.
type view struct {
	gossip *Gossip
	site   string
	server *relay.Server
	starts startReporter
	// replicas has the feed from each origin site, and replicaList the same in order of creation.
	replicas    map[string]*replica
	replicaList []*replica

	createdAt, releasedAt monotonic.Time
	userCount             int
	isWarm                bool
	// progressAt is when a feed that was not yet loaded last grew.
	progressAt monotonic.Time
	// reportedAt is when the site's own ledger had committed nothing that the neighbors have not sent.
	// currentAt is the last such time whose records this relay has.
	reportedAt, currentAt monotonic.Time
}

// AcquireServer returns the server for the devices of site, which is kept until ReleaseServer.
func (g *Gossip) AcquireServer(now monotonic.Time, site string) *relay.Server {
	acquired := g.findView(site)
	if acquired == nil {
		acquired = &view{gossip: g, site: site, replicas: map[string]*replica{}, createdAt: now}
		// A gateway prefetches every payload, so that it can take over devices and
		// serve them without the WAN. Other relays pull large ones on demand.
		maxPrefetchBytes := uint32(ledger.MaxInlinePayload)
		if g.config.Self.Role == identity.Gateway && site == g.config.Self.Site {
			maxPrefetchBytes = message.MaxPayloadSize
		}
		acquired.server = relay.NewServer(relay.Config{
			Site: site, Payloads: g.config.Payloads, Upstream: acquired, MaxPrefetchBytes: maxPrefetchBytes,
		})
		g.views = append(g.views, acquired)
		g.needsUpstreams = true
	}
	acquired.userCount++
	return acquired.server
}

// ReleaseServer undoes one AcquireServer.
func (g *Gossip) ReleaseServer(now monotonic.Time, site string) {
	released := g.findView(site)
	released.userCount--
	released.releasedAt = now
}

func (g *Gossip) closeIdleViews(now monotonic.Time) {
	var idle []*view
	g.views = slices.DeleteFunc(g.views, func(served *view) bool {
		isIdle := served.userCount == 0 && now.Sub(served.releasedAt) > viewIdleTimeout
		if isIdle {
			idle = append(idle, served)
		}
		return isIdle
	})
	for _, closed := range idle {
		closed.starts.cancelReport()
		for _, dropped := range closed.replicaList {
			g.setUpstream(now, dropped, router.Leader{})
			closed.server.Unload(now, dropped.key.Origin)
			g.wakeSubscribers(dropped.key)
		}
	}
}

func (g *Gossip) findView(site string) *view {
	for _, served := range g.views {
		if served.site == site {
			return served
		}
	}
	return nil
}

func (g *Gossip) findReplica(key wire.FeedKey) *replica {
	if served := g.findView(key.Site); served != nil {
		return served.replicas[key.Origin]
	}
	return nil
}

// updateUpstreams gives each view a replica of every site's feed, and each replica its best upstream.
func (g *Gossip) updateUpstreams(now monotonic.Time) {
	g.needsUpstreams, g.routerGeneration = false, g.config.Router.Generation()
	for _, served := range g.views {
		for _, origin := range g.config.Directory.Sites() {
			existing := served.replicas[origin]
			if existing == nil {
				existing = newReplica(served, origin)
				served.replicas[origin] = existing
				served.replicaList = append(served.replicaList, existing)
				g.copyFromLedger(now, existing.key)
			}
			g.setUpstream(now, existing, g.topology.chooseUpstream(now, existing.key))
		}
	}
}

func (g *Gossip) updateCurrentAt(now monotonic.Time, served *view) {
	if replica := g.config.Router.FindReplica(served.site); replica != nil && replica.IsLeader() {
		served.reportedAt = max(served.reportedAt, replica.CurrentAt())
	}
	if own := served.replicas[served.site]; own == nil || !own.isComplete() {
		return
	}
	if served.reportedAt > served.currentAt {
		served.currentAt = served.reportedAt
		g.confirmPolls(served)
	}
	if !served.isWarm && served.currentAt != 0 && now.Sub(served.createdAt) >= minWarmUp {
		lacksFeed := slices.ContainsFunc(served.replicaList, func(other *replica) bool { return !other.isComplete() })
		served.isWarm = !lacksFeed || now.Sub(served.progressAt) >= loadTimeout
	}
	if served.isWarm {
		served.server.SetCurrentAt(served.currentAt)
	}
}

// GetRelayAge returns the age that this relay reports to the devices of site.
func (g *Gossip) GetRelayAge(now monotonic.Time, site string) time.Duration {
	if served := g.findView(site); served != nil {
		return g.computeRelayAge(now, served.server.CurrentAt())
	}
	return wire.UnknownAge
}

// computeRelayAge reports a relay that cannot store payloads as stale, so that its devices and subscribers move away.
func (g *Gossip) computeRelayAge(now, currentAt monotonic.Time) time.Duration {
	if !g.config.Payloads.Store().CanWrite(0) {
		return wire.UnknownAge
	}
	return wire.ComputeAge(now, currentAt)
}
