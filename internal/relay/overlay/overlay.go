// Package overlay chooses the neighbors of a relay and the upstream of each feed, and polls
// them to learn how current the relay is. The upstreams form a tree, which gossip repairs.
package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Upstream pushes the records of a feed and receives its receipts. The zero value means that there is none.
type Upstream struct {
	// IsLocal means that this node leads the feed's ledger. Link is then nil.
	IsLocal bool
	Link    *link.Link
	// Term is 0 unless the upstream leads the feed's ledger.
	Term uint64
}

// Leaders is the part of a node that finds the leaders of ledgers.
type Leaders interface {
	// RecordConfirmation receives a time at which, according to a detour, the leader of site had a quorum.
	RecordConfirmation(site string, confirmedAt monotonic.Time)
	// FindLeader returns a gateway's path to the leader of site.
	FindLeader(now monotonic.Time, site string) Upstream
	// Generation increases whenever a result of FindLeader changes.
	Generation() uint64
	// SetParent sets the link through which a relay that is not a gateway calls its ledger.
	SetParent(parent *link.Link)
}

// Config holds the dependencies of an Overlay.
type Config struct {
	Self      *identity.Certificate
	Pool      *dial.Pool
	Directory *directory.Directory
	Leaders   Leaders
	Random    *rand.Rand
	// Fallbacks has the gateways of other sites to which a relay falls back, until a gateway of its site sends a newer list.
	Fallbacks []wire.RelayAddress
}

// topology is the tree without its repairs. It differs between a gateway and another relay.
type topology interface {
	// chooseUpstream returns the upstream of a feed. detour may be nil.
	chooseUpstream(now monotonic.Time, key wire.FeedKey, detour *link.Link) Upstream
	// getRoute returns the arguments of gossip.Routes.Update.
	getRoute(now monotonic.Time) (parent *link.Link, ownQuality wire.RouteQuality)
	handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) (currentAt monotonic.Time)
	handleLinkChange()
	handleRosterChange(now monotonic.Time)
	advanceSelection(now monotonic.Time) (deadline monotonic.Time)
	pollGateways(now monotonic.Time, sites []string, ownAge time.Duration)
	pollLeader(now monotonic.Time, site string)
}

// Overlay is one relay's position among the others.
type Overlay struct {
	config   Config
	topology topology
	repair   *treeRepair
	links    []*link.Link
	// generation counts the events that can change an upstream, other than a change of a leader.
	generation                            uint64
	directoryGeneration, repairGeneration uint64

	receivedFallbacks wire.RelayList
}

// New returns the overlay of a relay that has no neighbors yet.
func New(now monotonic.Time, config Config) *Overlay {
	overlay := &Overlay{config: config}
	overlay.repair = newTreeRepair(now, &overlay.config)
	if config.Self.Role == identity.Gateway {
		overlay.topology = newGatewayMesh(now, overlay)
	} else {
		overlay.topology = newRelayTree(overlay)
	}
	return overlay
}

// Generation increases whenever a result of ChooseUpstream may have changed.
func (o *Overlay) Generation() uint64 { return o.generation + o.config.Leaders.Generation() }

// ChooseUpstream returns the upstream of a feed.
func (o *Overlay) ChooseUpstream(now monotonic.Time, key wire.FeedKey) Upstream {
	return o.topology.chooseUpstream(now, key, o.repair.detour)
}

// HandleUp adds a link to another relay.
func (o *Overlay) HandleUp(peer *link.Link) {
	o.links = append(o.links, peer)
	o.repair.routes.AddNeighbor(peer)
	o.sendFallbacks(peer)
	o.HandleLinkChange()
}

// HandleDown removes a link to another relay.
func (o *Overlay) HandleDown(peer *link.Link) {
	o.links = slices.DeleteFunc(o.links, func(other *link.Link) bool { return other == peer })
	o.repair.routes.RemoveNeighbor(peer)
	o.HandleLinkChange()
}

// HandleLinkChange reacts to a link that stopped or resumed answering.
func (o *Overlay) HandleLinkChange() {
	o.generation++
	o.topology.handleLinkChange()
}

// HandleMessage processes a Route or a RelayList of another relay, and rejects any other message.
func (o *Overlay) HandleMessage(now monotonic.Time, from *link.Link, data []byte) error {
	switch messageType := wire.GetType(data); {
	case messageType == wire.TypeRoute && from.Peer().Site == o.config.Self.Site:
		return wire.Handle(data, wire.ReadRoute, func(route wire.Route) error {
			o.repair.routes.HandleRoute(from, route)
			o.generation++
			return nil
		})
	case messageType == wire.TypeRelayList:
		return wire.Handle(data, wire.ReadRelayList, func(list wire.RelayList) error {
			o.handleFallbacks(now, from, list)
			return nil
		})
	}
	return wire.RejectType(data)
}

// HandleStatus processes the answer to a poll. It returns a time at which the
// ledger of status.Site had committed nothing that the neighbors have not sent, or 0.
func (o *Overlay) HandleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) (currentAt monotonic.Time) {
	currentAt = o.topology.handleStatus(now, from, status)
	if status.Site != o.config.Self.Site {
		return currentAt
	}
	currentAt = max(currentAt, o.repair.handleStatus(now, from, status.Status))
	// A gateway calls the leader only directly. On a detour it stays stale, so that devices move to one that can register them.
	if o.config.Self.Role == identity.Gateway && o.repair.detour != nil {
		o.config.Leaders.RecordConfirmation(status.Site, currentAt)
		return 0
	}
	return currentAt
}

// Advance follows changes of the roster, the links and the routes. It returns the next deadline.
func (o *Overlay) Advance(now monotonic.Time) monotonic.Time {
	if o.directoryGeneration != o.config.Directory.Generation() {
		o.directoryGeneration = o.config.Directory.Generation()
		o.generation++
		o.topology.handleRosterChange(now)
		o.repair.handleRosterChange()
		for _, peer := range o.links {
			o.sendFallbacks(peer)
		}
	}
	deadline := o.topology.advanceSelection(now)
	if o.repairGeneration != o.Generation() {
		o.updateRoute(now)
	}
	return min(deadline, o.repair.pollDetour(now))
}

// Tick does the periodic work. sites has those whose devices the relay serves, and ownAge is its age in its own.
func (o *Overlay) Tick(now monotonic.Time, sites []string, ownAge time.Duration) {
	o.topology.pollGateways(now, sites, ownAge)
	o.repair.replaceStaleDetour(now)
	o.updateRoute(now)
}

// PollLeader asks the leader of site for a confirmation at once.
func (o *Overlay) PollLeader(now monotonic.Time, site string) { o.topology.pollLeader(now, site) }

func (o *Overlay) updateRoute(now monotonic.Time) {
	previous := o.repair.detour
	parent, ownQuality := o.topology.getRoute(now)
	o.repair.updateRoute(now, parent, ownQuality)
	if o.repair.detour != previous {
		o.generation++
	}
	o.repairGeneration = o.Generation()
}

func sendPoll(to *link.Link, site string, token uint64) {
	to.SendQuietly(link.Control, wire.FeedPoll{Site: site, Token: token}.Append(nil))
}
