package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// treeFanout sets the depth of the push tree: the relay of rank r prefers a parent of rank below r/treeFanout.
const treeFanout = 4

// relayTree is the topology of a relay that is not a gateway. It takes all feeds
// from one parent, chosen as a device chooses its primary. Gateways rank first
// and other relays by index. A parent always ranks lower, so there is no cycle.
type relayTree struct {
	overlay  *Overlay
	selector *uplink.Selector
}

func newRelayTree(overlay *Overlay) *relayTree {
	config := overlay.config
	return &relayTree{overlay: overlay, selector: uplink.NewSelector(uplink.Config{
		Name:                config.Self.Name,
		Pool:                config.Pool,
		PollInterval:        pollInterval,
		SendPoll:            func(parent *link.Link, token uint64) { sendPoll(parent, config.Self.Site, token) },
		HandlePrimaryChange: func(_ monotonic.Time, _, _ *link.Link) { overlay.generation++ },
	})}
}

func (t *relayTree) handleRosterChange(monotonic.Time) {
	self := t.overlay.config.Self
	var gateways, earlierRelays []wire.RelayAddress
	for index, member := range t.overlay.config.Directory.Get(self.Site).Members {
		if member.Role == identity.Leaf || member.Removed || index == int(self.Index) {
			continue
		}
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
	t.selector.SetRelays(append(parents, t.overlay.config.Fallbacks...))
}

func (t *relayTree) chooseUpstream(_ monotonic.Time, _ wire.FeedKey, detour *link.Link) Upstream {
	return Upstream{Link: cmp.Or(detour, t.selector.Primary())}
}

func (t *relayTree) getRoute(monotonic.Time) (parent *link.Link, ownQuality wire.RouteQuality) {
	return t.selector.Primary(), wire.RouteNone
}

func (t *relayTree) handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) (currentAt monotonic.Time) {
	if status.Site != t.overlay.config.Self.Site {
		return 0
	}
	t.selector.HandleStatus(now, from, status.Status)
	return t.selector.CurrentAt()
}

func (t *relayTree) handleLinkChange() { t.selector.HandleLinkChange() }

func (t *relayTree) advanceSelection(now monotonic.Time) monotonic.Time {
	return t.selector.Advance(now)
}

// pollLeader does nothing, because only a gateway has a link to the leader.
func (t *relayTree) pollLeader(monotonic.Time, string) {}

// pollGateways does nothing, because the selector polls the parents.
func (t *relayTree) pollGateways(monotonic.Time, []string, time.Duration) {}
