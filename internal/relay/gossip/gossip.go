// Package gossip replicates feeds among relays and carries merged receipts back.
//
// Each relay subscribes to each feed at one upstream neighbor, which pushes new
// records, so a payload crosses each link once. Relays also send digests of
// their watermarks to random neighbors, and pull from any neighbor that stays ahead.
package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// pollInterval is the period at which a relay asks its neighbors how current they are.
const pollInterval = 150 * time.Millisecond

// Config holds the dependencies of Gossip.
type Config struct {
	Self      *identity.Certificate
	Pool      *dial.Pool
	Directory *directory.Directory
	Router    *router.Router
	Payloads  *transfer.Payloads
	Random    *rand.ChaCha8
	// SummaryFiles stores the safety summaries of the relay's own site.
	SummaryFiles *directory.Files
	// Fallbacks has the gateways of other sites to which a relay falls back, until a gateway of its site sends a newer list.
	Fallbacks []wire.RelayAddress
	// MaxRemoteFeedBytes bounds the memory of the messages that other sites address to this one. It must not be 0.
	MaxRemoteFeedBytes uint64
}

// Gossip is one relay's part in dissemination.
type Gossip struct {
	config Config
	random *rand.Rand
	// views[0] is the relay's own site. A gateway has further views while it serves devices of other sites.
	views    []*view
	topology topology

	peers        []*peer
	byLink       map[*link.Link]*peer
	subscribers  map[wire.FeedKey][]*subscription
	witnessCalls map[wire.FeedKey]witnessCall

	// reporting has the replicas with receipts to forward.
	reporting []*replica

	needsUpstreams                        bool
	routerGeneration, directoryGeneration uint64
	replayTimer, reportTimer              monotonic.PeriodicTimer
	nextDigestAt                          monotonic.Time
	receiptFrameCount                     uint64
	scratch                               []byte
}

// peer is a link to another relay.
type peer struct {
	link          *link.Link
	uploads       *transfer.Uploads
	subscriptions map[wire.FeedKey]*subscription
	// sendable has the subscriptions that may have records to send.
	sendable queue.Queue[*subscription]
	// polls is by site. unansweredPolls are answered once sendable is empty, unless isLoading.
	polls           map[string]*sitePolls
	unansweredPolls []*sitePolls
	// holdsView marks a relay of another site for which this gateway replicates that site's feeds.
	holdsView bool
	// summarySites has the sites whose safety summaries the relay has asked for.
	summarySites map[string]bool
	// summaryWatermarks has the watermark of the last summary of each feed that was sent to the relay.
	summaryWatermarks map[wire.FeedKey]wire.Watermark
}

// mayReplicate reports whether the relay is permitted to hold the feeds for site.
func (p *peer) mayReplicate(site string) bool {
	return p.link.Peer().Role == identity.Gateway || p.link.Peer().Site == site
}

// New returns the gossip state of a relay that has no neighbors yet.
func New(now monotonic.Time, config Config) *Gossip {
	gossip := &Gossip{
		config: config, random: rand.New(config.Random), byLink: map[*link.Link]*peer{}, subscribers: map[wire.FeedKey][]*subscription{},
		witnessCalls: map[wire.FeedKey]witnessCall{},
	}
	if config.Self.Role == identity.Gateway {
		gossip.topology = newGatewayMesh(now, gossip)
	} else {
		gossip.topology = newRelayTree(gossip)
	}
	gossip.AcquireServer(now, config.Self.Site)
	return gossip
}

// ReceiptFrameCount returns the number of Facts messages received.
func (g *Gossip) ReceiptFrameCount() uint64 { return g.receiptFrameCount }

// HandleUp adds a link to another relay.
func (g *Gossip) HandleUp(added *link.Link) {
	g.byLink[added] = &peer{
		link: added, uploads: g.config.Payloads.NewUploads(added), subscriptions: map[wire.FeedKey]*subscription{}, summarySites: map[string]bool{},
		summaryWatermarks: map[wire.FeedKey]wire.Watermark{}, polls: map[string]*sitePolls{},
	}
	g.peers = append(g.peers, g.byLink[added])
	if site := g.config.Self.Site; added.Peer().Site == site {
		requestSummaries(added, site)
	}
	g.sendFallbacks(added)
	g.HandleResponsiveness()
}

// HandleDown removes a link to another relay.
func (g *Gossip) HandleDown(now monotonic.Time, closed *link.Link) {
	removed := g.byLink[closed]
	delete(g.byLink, closed)
	g.peers = slices.DeleteFunc(g.peers, func(other *peer) bool { return other == removed })
	removed.uploads.CancelAll()
	for key := range removed.subscriptions {
		g.removeSubscription(removed, key)
	}
	g.updateGuestView(now, removed)
	g.HandleResponsiveness()
}

// HandleResponsiveness reacts to a link that stopped or resumed answering.
func (g *Gossip) HandleResponsiveness() {
	g.needsUpstreams = true
	g.topology.handleLinkChange()
}

// HandleMessage processes a gossip message from another relay.
func (g *Gossip) HandleMessage(now monotonic.Time, from *link.Link, data []byte) error {
	sender := g.byLink[from]
	switch wire.GetType(data) {
	case wire.TypeRecords:
		return wire.Handle(data, wire.ReadRecords, func(records wire.Records) error { return g.handleRecords(now, from, &records) })
	case wire.TypeFacts:
		return wire.Handle(data, wire.ReadFacts, func(facts wire.Facts) error { return g.handleFacts(now, from, facts) })
	case wire.TypeFeedPoll:
		return wire.Handle(data, wire.ReadFeedPoll, func(poll wire.FeedPoll) error { return sender.handlePoll(now, poll) })
	case wire.TypeFeedStatus:
		return wire.Handle(data, wire.ReadFeedStatus, func(status wire.FeedStatus) error {
			g.topology.handleStatus(now, from, status)
			return nil
		})
	case wire.TypePull:
		return wire.Handle(data, wire.ReadPull, sender.uploads.HandlePull)
	case wire.TypeDigest:
		return wire.Handle(data, wire.ReadDigest, func(digest wire.Digest) error { return g.handleDigest(now, from, digest) })
	case wire.TypeSubscribe:
		return wire.Handle(data, wire.ReadSubscribe, func(request wire.Subscribe) error { return g.addSubscription(now, sender, request) })
	case wire.TypeUnsubscribe:
		return wire.Handle(data, wire.ReadFeedKey, func(key wire.FeedKey) error {
			g.removeSubscription(sender, key)
			g.updateGuestView(now, sender)
			return nil
		})
	case wire.TypeReset:
		return wire.Handle(data, wire.ReadReset, func(reset wire.Reset) error {
			if restarted := g.findReplica(reset.Key); restarted != nil {
				g.resetReplica(now, restarted, reset.Base, reset.Head)
			}
			return nil
		})
	case wire.TypeSafetySummary:
		return wire.Handle(data, wire.ReadSafetySummary, func(summary wire.SafetySummary) error { return g.handleSummary(sender, summary) })
	case wire.TypeRelayList:
		return wire.Handle(data, wire.ReadRelayList, func(list wire.RelayList) error {
			g.handleFallbacks(now, from, list)
			return nil
		})
	case wire.TypeResend:
		return wire.Handle(data, wire.ReadFeedKey, func(key wire.FeedKey) error {
			if requested := g.findReplica(key); requested != nil && requested.upstream.Link == from {
				requested.needsResend = true
			}
			return nil
		})
	default:
		return wire.RejectType(data)
	}
}

// Produce sends the next records, status or payload block of class to a relay, and reports whether there was one.
func (g *Gossip) Produce(now monotonic.Time, to *link.Link, class link.Class) bool {
	receiver := g.byLink[to]
	if receiver == nil {
		return false
	}
	// A relay that is loading a feed would otherwise take this one for slow, and change its parent again and again.
	if class == feedClass && receiver.isLoading() && g.produceStatus(now, receiver) {
		return true
	}
	return class == feedClass && (g.produceRecords(receiver) || g.produceStatus(now, receiver)) || receiver.uploads.Produce(now, class)
}

// Advance copies new records from this node's ledgers, follows changes of the
// topology, and starts due bursts to devices. It returns the next deadline.
func (g *Gossip) Advance(now monotonic.Time) monotonic.Time {
	for _, key := range g.config.Router.TakeChangedFeeds() {
		g.copyFromLedger(now, key)
	}
	deadline := g.topology.advanceSelection(now)
	if g.directoryGeneration != g.config.Directory.Generation() {
		g.directoryGeneration, g.needsUpstreams = g.config.Directory.Generation(), true
		g.topology.handleRosterChange(now)
		for _, neighbor := range g.peers {
			g.sendFallbacks(neighbor.link)
		}
		deadline = now
	}
	if g.needsUpstreams || g.routerGeneration != g.config.Router.Generation() {
		g.updateUpstreams(now)
	}
	for _, served := range g.views {
		g.updateCurrentAt(now, served)
		deadline = min(deadline, served.server.Advance(now))
	}
	return min(deadline, g.getReportDeadline(), g.storeSummaries(now))
}

// Tick does the periodic work: polls, digests, repairs and reports.
func (g *Gossip) Tick(now monotonic.Time) {
	g.topology.runPeriodicWork(now)
	for _, served := range g.views {
		served.reportStarts(now)
		for _, existing := range served.replicaList {
			g.repairReplica(now, existing)
		}
	}
	if now >= g.nextDigestAt {
		g.nextDigestAt = now.Add(max(minDigestInterval, digestSpacing*time.Duration(g.sendDigests())))
	}
	if g.replayTimer.IsDue(now, replayInterval) {
		for _, served := range g.views {
			served.server.ReplayClaims(now, "")
		}
	}
	if g.reportTimer.IsDue(now, time.Second) {
		g.needsUpstreams = true
		g.closeIdleViews(now)
		g.reportFeedLoads(now)
		g.reportSummaryEpochs(now)
		for _, served := range g.views {
			presence := served.server.GetPresence()
			presence.Relay = g.config.Self.Name
			g.config.Router.ReportPresence(now, &presence)
		}
	}
}

// ListSources returns the usable links that may have payloads of a feed: its
// upstream, then the voters of its ledger, then the neighbors in this site.
func (g *Gossip) ListSources(_ monotonic.Time, key wire.FeedKey) []*link.Link {
	var sources []*link.Link
	add := func(source *link.Link) {
		if source != nil && source.IsResponsive() && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	if needed := g.findReplica(key); needed != nil {
		add(needed.upstream.Link)
	}
	for _, voter := range g.config.Router.ListVoterLinks(key.Origin) {
		add(voter)
	}
	for _, neighbor := range g.peers {
		if certificate := neighbor.link.Peer(); certificate.Site == key.Site && certificate.Role >= g.config.Self.Role {
			add(neighbor.link)
		}
	}
	return sources
}

// OwnServer returns the server for the devices of the relay's own site.
func (g *Gossip) OwnServer() *relay.Server { return g.views[0].server }
