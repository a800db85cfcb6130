package gossip

import (
	"maps"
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
	// meshStartUp is how long a new gateway assumes that the others are alive.
	meshStartUp = time.Second
	// borderPollInterval is the period at which a gateway polls those of its site that do not lead the ledger.
	borderPollInterval = 2 * pollInterval
	// lagHold is how long a gateway must be stale, while another is fresh, to lose its WAN feeds.
	lagHold = 400 * time.Millisecond
	// maxOwnAge is the age beyond which this gateway counts itself as stale.
	maxOwnAge = 750 * time.Millisecond
)

// gatewayMesh is the topology of a gateway. The gateways of a site are fully
// connected. Each takes its own site's feed from that ledger's leader. For every
// other site, one gateway (the border) subscribes over the WAN and pushes to the
// rest, so a payload enters the site once. Borders follow from rendezvous
// hashing over the gateways that are alive, without any agreement: while two
// gateways disagree, the only cost is a duplicate or a delay that digests repair.
type gatewayMesh struct {
	gossip    *Gossip
	startedAt monotonic.Time
	gateways  []wire.RelayAddress
	dialSet   dial.Set
	// rankings caches the order of gateways for each origin site.
	rankings  map[string][]wire.RelayAddress
	lagTimers map[string]*monotonic.HoldTimer
	isLagging map[string]bool
	monitors  map[monitorKey]*uplink.Monitor
}

// monitorKey is a neighbor that is polled about the ledger of site.
type monitorKey struct {
	link *link.Link
	site string
}

func newGatewayMesh(now monotonic.Time, gossip *Gossip) *gatewayMesh {
	return &gatewayMesh{gossip: gossip, startedAt: now, monitors: map[monitorKey]*uplink.Monitor{}}
}

func (m *gatewayMesh) handleRosterChange(now monotonic.Time) {
	config := m.gossip.config
	m.gateways, m.rankings = nil, map[string][]wire.RelayAddress{}
	m.lagTimers, m.isLagging = map[string]*monotonic.HoldTimer{}, map[string]bool{}
	var names []string
	for _, member := range config.Directory.Get(config.Self.Site).Members {
		if member.Role == identity.Gateway && !member.Removed {
			m.gateways = append(m.gateways, wire.RelayAddress{Name: member.Name, Weight: member.BytesPerSecond})
			m.lagTimers[member.Name] = &monotonic.HoldTimer{}
			names = append(names, member.Name)
		}
	}
	config.Pool.Update(now, &m.dialSet, config.Directory.ListGateways(names))
}

func (m *gatewayMesh) chooseUpstream(now monotonic.Time, key wire.FeedKey) router.Leader {
	config := m.gossip.config
	if key.Site != config.Self.Site || key.Origin == key.Site {
		return config.Router.FindLeader(now, key.Origin)
	}
	if m.rankings[key.Origin] == nil {
		m.rankings[key.Origin] = uplink.Rank(key.Origin, m.gateways)
	}
	for _, border := range m.rankings[key.Origin] {
		if m.isLagging[border.Name] {
			continue
		}
		if border.Name == config.Self.Name {
			break
		}
		if usable := config.Pool.FindUsable(border.Name); usable != nil || now.Sub(m.startedAt) < meshStartUp {
			return router.Leader{Link: usable}
		}
	}
	return config.Router.FindLeader(now, key.Origin)
}

func (m *gatewayMesh) handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) {
	monitor, served := m.monitors[monitorKey{from, status.Site}], m.gossip.findView(status.Site)
	if monitor != nil && served != nil {
		monitor.HandleStatus(now, status.Status)
		served.reportedAt = max(served.reportedAt, monitor.PeerCurrentAt())
	}
}

func (m *gatewayMesh) handleLinkChange() {
	maps.DeleteFunc(m.monitors, func(key monitorKey, _ *uplink.Monitor) bool { return m.gossip.byLink[key.link] == nil })
}

func (m *gatewayMesh) advanceSelection(monotonic.Time) monotonic.Time { return monotonic.Never }

func (m *gatewayMesh) runPeriodicWork(now monotonic.Time) {
	config := m.gossip.config
	for _, served := range m.gossip.views {
		m.pollNeighbor(now, monitorKey{config.Router.FindLeader(now, served.site).Link, served.site}, pollInterval)
	}
	// A fleet of one site has no borders.
	if len(config.Directory.Sites()) > 1 {
		m.updateLaggingGateways(now)
	}
}

// updateLaggingGateways polls the other gateways of the site, and marks those that must not be borders.
func (m *gatewayMesh) updateLaggingGateways(now monotonic.Time) {
	config := m.gossip.config
	isFresh := make([]bool, len(m.gateways))
	hasFresh := false
	for i, gateway := range m.gateways {
		if gateway.Name == config.Self.Name {
			isFresh[i] = m.gossip.computeRelayAge(now, m.gossip.views[0].currentAt) < maxOwnAge
		} else if monitor := m.pollNeighbor(now, monitorKey{config.Pool.Find(gateway.Name), config.Self.Site}, borderPollInterval); monitor != nil {
			isFresh[i] = monitor.IsFresh(now)
		}
		hasFresh = hasFresh || isFresh[i]
	}
	for i, gateway := range m.gateways {
		isLagging := m.lagTimers[gateway.Name].Update(now, hasFresh && !isFresh[i], lagHold)
		if isLagging != m.isLagging[gateway.Name] {
			m.isLagging[gateway.Name], m.gossip.needsUpstreams = isLagging, true
		}
	}
}

// pollNeighbor sends a pollNeighbor if one is due, and returns the monitor, or nil if there is no link.
func (m *gatewayMesh) pollNeighbor(now monotonic.Time, key monitorKey, interval time.Duration) *uplink.Monitor {
	if m.gossip.byLink[key.link] == nil {
		return nil
	}
	monitor := m.monitors[key]
	if monitor == nil {
		monitor = &uplink.Monitor{}
		m.monitors[key] = monitor
	}
	if now >= monitor.GetNextPollTime(interval) {
		key.link.Send(link.Control, wire.FeedPoll{Site: key.site, Token: monitor.StartPoll(now)}.Append(nil))
	}
	return monitor
}
