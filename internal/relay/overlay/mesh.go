package overlay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// gatewayMesh is the topology of a gateway. The gateways of a site are fully
// connected. Each takes its own site's feed from that ledger's leader. For every
// other site, one gateway, the WAN subscriber, subscribes at the leader and pushes to the
// rest, so a payload enters the site once. WAN subscribers follow from rendezvous
// hashing over the gateways that are alive, without any agreement: while two
// gateways disagree, the only cost is a duplicate or a delay that digests repair.
type gatewayMesh struct {
	overlay   *Overlay
	startedAt monotonic.Time
	gateways  []wire.RelayAddress
	dialSet   dial.Set
	// rankings caches the order of gateways for each origin site.
	rankings  map[string][]wire.RelayAddress
	lagTimers map[string]*monotonic.HoldTimer
	// isLagging ends when a gateway has been fresh for health.ReturnHold: a throttled one is fresh as soon as it has lost its feeds.
	isLagging map[string]bool
	monitors  map[monitorKey]*uplink.Monitor
}

// monitorKey is a neighbor that is polled about the ledger of site.
type monitorKey struct {
	link *link.Link
	site string
}

func newGatewayMesh(now monotonic.Time, overlay *Overlay) *gatewayMesh {
	return &gatewayMesh{overlay: overlay, startedAt: now, monitors: map[monitorKey]*uplink.Monitor{}}
}

func (m *gatewayMesh) handleRosterChange(now monotonic.Time) {
	config := m.overlay.config
	m.gateways, m.rankings = nil, map[string][]wire.RelayAddress{}
	previousTimers, wasLagging := m.lagTimers, m.isLagging
	m.lagTimers, m.isLagging = map[string]*monotonic.HoldTimer{}, map[string]bool{}
	var names []string
	for _, member := range config.Directory.Get(config.Self.Site).Members {
		if member.Role == identity.Gateway && !member.Removed {
			m.gateways = append(m.gateways, wire.RelayAddress{Name: member.Name, Weight: member.BytesPerSecond})
			m.lagTimers[member.Name] = cmp.Or(previousTimers[member.Name], &monotonic.HoldTimer{})
			m.isLagging[member.Name] = wasLagging[member.Name]
			names = append(names, member.Name)
		}
	}
	config.Pool.Update(now, &m.dialSet, config.Directory.ListGateways(names))
}

func (m *gatewayMesh) chooseUpstream(now monotonic.Time, key wire.FeedKey, detour *link.Link) Upstream {
	upstream := m.chooseGateway(now, key)
	// A gateway on a detour is stale, so the current gateways take over its WAN subscriptions.
	if detour != nil && upstream.Term == 0 && key.Site == m.overlay.config.Self.Site {
		return Upstream{Link: detour}
	}
	return upstream
}

func (m *gatewayMesh) getRoute(now monotonic.Time) (parent *link.Link, ownQuality wire.RouteQuality) {
	switch config := m.overlay.config; {
	case config.Leaders.FindLeader(now, config.Self.Site) != Upstream{}:
		return nil, wire.RouteToLeader
	case slices.ContainsFunc(m.overlay.links, func(peer *link.Link) bool { return peer.Peer().Role == identity.Gateway && peer.IsResponsive() }):
		return nil, wire.RouteToGateways
	}
	return nil, wire.RouteNone
}

// chooseGateway returns the WAN subscriber of a feed, or the leader if that is this gateway or the feed has none.
func (m *gatewayMesh) chooseGateway(now monotonic.Time, key wire.FeedKey) Upstream {
	config := m.overlay.config
	if key.Site != config.Self.Site || key.Origin == key.Site {
		return config.Leaders.FindLeader(now, key.Origin)
	}
	if m.rankings[key.Origin] == nil {
		m.rankings[key.Origin] = uplink.Rank(key.Origin, m.gateways)
	}
	for _, subscriber := range m.rankings[key.Origin] {
		// An upstream always ranks before this gateway, so that differing views of who lags form no cycle.
		if subscriber.Name == config.Self.Name {
			break
		}
		if m.isLagging[subscriber.Name] {
			continue
		}
		usable := config.Pool.FindUsable(subscriber.Name)
		// A gateway that has just restarted grants only a small part of its buffer.
		if usable != nil && usable.CreatedAt().Sub(m.startedAt) > meshStartUp && now.Sub(usable.CreatedAt()) < credit.ReclaimDelay {
			continue
		}
		if usable != nil || now.Sub(m.startedAt) < meshStartUp {
			return Upstream{Link: usable}
		}
	}
	return config.Leaders.FindLeader(now, key.Origin)
}

func (m *gatewayMesh) handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) (currentAt monotonic.Time) {
	monitor := m.monitors[monitorKey{from, status.Site}]
	if monitor == nil {
		return 0
	}
	monitor.HandleStatus(now, status.Status)
	return monitor.PeerCurrentAt()
}

func (m *gatewayMesh) handleLinkChange() {
	maps.DeleteFunc(m.monitors, func(key monitorKey, _ *uplink.Monitor) bool { return !slices.Contains(m.overlay.links, key.link) })
}

func (m *gatewayMesh) advanceSelection(monotonic.Time) monotonic.Time { return monotonic.Never }

func (m *gatewayMesh) pollGateways(now monotonic.Time, sites []string, ownAge time.Duration) {
	config := m.overlay.config
	for _, site := range sites {
		m.pollNeighbor(now, monitorKey{config.Leaders.FindLeader(now, site).Link, site}, pollInterval)
	}
	// A fleet of one site has no WAN subscribers.
	if len(config.Directory.Sites()) > 1 {
		m.updateLaggingGateways(now, ownAge)
	}
}

func (m *gatewayMesh) pollLeader(now monotonic.Time, site string) {
	leader := m.overlay.config.Leaders.FindLeader(now, site).Link
	if monitor := m.monitors[monitorKey{leader, site}]; monitor != nil {
		leader.Send(link.Control, wire.FeedPoll{Site: site, Token: monitor.StartPoll(now), IsUrgent: true}.Append(nil))
	}
}

// updateLaggingGateways polls the other gateways of the site, and marks those that must not be WAN subscribers.
func (m *gatewayMesh) updateLaggingGateways(now monotonic.Time, ownAge time.Duration) {
	config := m.overlay.config
	isFresh := make([]bool, len(m.gateways))
	hasFresh := false
	for i, gateway := range m.gateways {
		if gateway.Name == config.Self.Name {
			isFresh[i] = ownAge < maxOwnAge
		} else if monitor := m.pollNeighbor(now, monitorKey{config.Pool.Find(gateway.Name), config.Self.Site}, meshPollInterval); monitor != nil {
			isFresh[i] = monitor.IsFresh(now) && (!isCongested(config.Pool.Find(gateway.Name)) || config.Pool.LocalLag().IsLagging(now))
		}
		hasFresh = hasFresh || isFresh[i]
	}
	for i, gateway := range m.gateways {
		wasLagging, hold := m.isLagging[gateway.Name], lagHold
		if wasLagging && hasFresh {
			hold = health.ReturnHold
		}
		if timer := m.lagTimers[gateway.Name]; timer.Update(now, wasLagging != (hasFresh && !isFresh[i]), hold) {
			m.isLagging[gateway.Name], *timer = !wasLagging, monotonic.HoldTimer{}
			m.overlay.generation++
		}
	}
}

// isCongested reports a standing queue, or a long one that is empty at times.
func isCongested(neighbor *link.Link) bool {
	return neighbor.QueueingDelay() > health.SuspicionDelay || neighbor.RTT()-neighbor.BaseRTT() > health.SwitchMargin
}

// pollNeighbor sends a poll if one is due, and returns the monitor, or nil if there is no link.
func (m *gatewayMesh) pollNeighbor(now monotonic.Time, key monitorKey, interval time.Duration) *uplink.Monitor {
	monitor := m.monitors[key]
	if monitor == nil {
		if !slices.Contains(m.overlay.links, key.link) {
			return nil
		}
		monitor = &uplink.Monitor{}
		m.monitors[key] = monitor
	}
	if now >= monitor.GetNextPollTime(interval) {
		sendPoll(key.link, key.site, monitor.StartPoll(now))
	}
	return monitor
}
