package gossip

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// treeFanout sets the depth of the push tree: the relay of rank r prefers a parent of rank below r/treeFanout.
	treeFanout = 4
	// randomNeighborCount is the number of relays that this one dials for digests. About as many dial it.
	randomNeighborCount = 3
	// neighborInterval is the period at which unreachable neighbors are replaced.
	neighborInterval = 3 * time.Second
)

// relayTree is the topology of a relay that is not a gateway. It takes all feeds
// from one parent, chosen as a device chooses its primary. Gateways rank first
// and other relays by index. A parent always ranks lower, so there is no cycle.
type relayTree struct {
	gossip   *Gossip
	selector *uplink.Selector
	// others has every other relay of the site, and neighbors the random ones that are dialed.
	others, neighbors []dial.Target
	dialSet           dial.Set
	neighborTimer     monotonic.PeriodicTimer
}

func newRelayTree(gossip *Gossip) *relayTree {
	config := gossip.config
	return &relayTree{gossip: gossip, selector: uplink.NewSelector(uplink.Config{
		Name:         config.Self.Name,
		Pool:         config.Pool,
		PollInterval: pollInterval,
		SendPoll: func(parent *link.Link, token uint64) {
			parent.Send(link.Control, wire.FeedPoll{Site: config.Self.Site, Token: token}.Append(nil))
		},
		HandlePrimaryChange: func(_ monotonic.Time, _, next *link.Link) {
			gossip.needsUpstreams = true
			config.Router.SetParent(next)
		},
	})}
}

func (t *relayTree) handleRosterChange(monotonic.Time) {
	self := t.gossip.config.Self
	var gateways, earlierRelays []wire.RelayAddress
	t.others = nil
	for index, member := range t.gossip.config.Directory.Get(self.Site).Members {
		if member.Role == identity.Leaf || member.Removed || index == int(self.Index) {
			continue
		}
		t.others = append(t.others, dial.Target{Name: member.Name, Address: member.Address})
		parent := wire.RelayAddress{Name: member.Name, Address: member.Address, Weight: member.BytesPerSecond}
		if member.Role == identity.Gateway {
			gateways = append(gateways, parent)
		} else if index < int(self.Index) {
			earlierRelays = append(earlierRelays, parent)
		}
	}
	parents := slices.Concat(gateways, earlierRelays)
	for rank := max(len(gateways), len(parents)/treeFanout); rank < len(parents); rank++ {
		parents[rank].Weight = 0
	}
	t.selector.SetRelays(append(parents, t.gossip.config.Fallbacks...))
}

func (t *relayTree) chooseUpstream(monotonic.Time, wire.FeedKey) router.Leader {
	return router.Leader{Link: t.selector.Primary()}
}

func (t *relayTree) handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) {
	if own := t.gossip.views[0]; status.Site == own.site {
		t.selector.HandleStatus(now, from, status.Status)
		own.reportedAt = t.selector.CurrentAt()
	}
}

func (t *relayTree) handleLinkChange() { t.selector.HandleLinkChange() }

func (t *relayTree) advanceSelection(now monotonic.Time) monotonic.Time {
	return t.selector.Advance(now)
}

func (t *relayTree) runPeriodicWork(now monotonic.Time) {
	if len(t.others) == 0 || !t.neighborTimer.IsDue(now, neighborInterval) {
		return
	}
	pool := t.gossip.config.Pool
	t.neighbors = slices.DeleteFunc(t.neighbors, func(neighbor dial.Target) bool { return pool.FindUsable(neighbor.Name) == nil })
	for range randomNeighborCount - len(t.neighbors) {
		if drawn := t.others[t.gossip.random.IntN(len(t.others))]; !slices.Contains(t.neighbors, drawn) {
			t.neighbors = append(t.neighbors, drawn)
		}
	}
	pool.Update(now, &t.dialSet, t.neighbors)
}
