// Package replication copies feeds among relays and carries merged receipts back.
//
// A relay subscribes to each feed at the upstream that the overlay chooses, which pushes new
// records, so a payload crosses each link once. It also pulls from a neighbor whose digest stays ahead.
package replication

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Config holds the dependencies of a Replicator.
type Config struct {
	Self      *identity.Certificate
	Overlay   *overlay.Overlay
	Directory *directory.Directory
	Ledgers   Ledgers
	Payloads  *transfer.Payloads
	Pages     *Pages
	Random    *rand.Rand
	// SummaryFiles stores the safety summaries of the relay's own site, and a gateway's copies of those of other sites.
	SummaryFiles *namedlog.Log
	// ClaimFiles stores the old claims of the devices of that site.
	ClaimFiles *namedlog.Log
	// MaxPushedPayloadBytes is the size of the largest payload that is sent with its record.
	MaxPushedPayloadBytes uint32
	// MaxRemoteFeedBytes bounds the memory of the messages that other sites address to this one. It must not be 0.
	MaxRemoteFeedBytes uint64
}

// Replicator is one relay's part in dissemination.
type Replicator struct {
	config Config
	// views[0] is the relay's own site. A gateway has further views while it serves devices of other sites.
	views         []*siteView
	confirmations confirmations

	peers            []*peer
	byLink           map[*link.Link]*peer
	subscribers      map[wire.FeedKey][]*subscription
	watermarkReports map[wire.FeedKey]watermarkReport

	// reporting has the replicas with receipts to forward.
	reporting []*feedReplica
	// uncopiedFeeds has the feeds of hosted ledgers whose copy continues in the next Advance.
	uncopiedFeeds []wire.FeedKey
	// summaryCopies has the summaries that this gateway stores for other sites.
	summaryCopies []summaryCopies
	// queuedStoreRequests wait for the next write of the summaries, and writingStoreRequests for the running one.
	queuedStoreRequests, writingStoreRequests []storeRequest

	needsUpstreams    bool
	overlayGeneration uint64
	reportTimer       monotonic.PeriodicTimer
	// summaryWriteDeadline is when the running write of Config.SummaryFiles counts as failed.
	summaryWriteDeadline       monotonic.Time
	nextDigestAt, nextReplayAt monotonic.Time
	receiptFrameCount          uint64
	// lastSafetyAt is the arrival of the last live safety message, or 0.
	lastSafetyAt monotonic.Time
	scratch      []byte
	// claimant is the set of one member in ReportClaim.
	claimant memberset.Set
}

// peer is a link to another relay.
type peer struct {
	link          *link.Link
	uploads       *transfer.Uploads
	subscriptions map[wire.FeedKey]*subscription
	// sendable has the subscriptions that may have records to send.
	sendable queue.Queue[*subscription]
	// polls is by site. unansweredPolls are answered once sendable is empty, unless isLoading.
	polls            map[string]*sitePolls
	unansweredPolls  []*sitePolls
	sentFingerprints map[fingerprintKey]sentFingerprints
	// receivedFingerprints is by site.
	receivedFingerprints map[string]*receivedFingerprints
	// sentPrefixes and receivedPrefixes are by site.
	sentPrefixes, receivedPrefixes map[string]wire.FingerprintPrefix
	resetParts                     resetParts
	// unsentReset has the rest of the messages of a Reset to the relay. They precede all further records.
	unsentReset queue.Queue[[]byte]
	// holdsView marks a relay of another site for which this gateway replicates that site's feeds.
	holdsView bool
	// summarySites has the sites whose safety summaries the relay has asked for.
	summarySites map[string]bool
	// summaryWatermarks has the watermark of the last summary of each feed that was sent to the relay.
	summaryWatermarks map[wire.FeedKey]wire.Watermark
	// unconfirmedCopies has the summaries that the relay was asked to store, and has not confirmed.
	unconfirmedCopies map[wire.FeedKey]wire.SafetySummary
	// copyUpdateSites has the sites whose summaries the relay was asked for by syncSummaryCopies.
	copyUpdateSites []string
}

// mayReplicate reports whether the relay is permitted to hold the feeds for site.
func (p *peer) mayReplicate(site string) bool {
	return p.link.Peer().Role == identity.Gateway || p.link.Peer().Site == site
}

// New returns the replicator of a relay that has no neighbors yet.
func New(now monotonic.Time, config Config) *Replicator {
	replicator := &Replicator{
		config: config, byLink: map[*link.Link]*peer{}, subscribers: map[wire.FeedKey][]*subscription{},
		watermarkReports: map[wire.FeedKey]watermarkReport{}, nextReplayAt: now.Add(computeReplayPhase(config.Self.Index)),
	}
	replicator.AcquireServer(now, config.Self.Site)
	return replicator
}

// computeReplayPhase spreads consecutive indexes evenly over receipt.ReplayInterval. Relays that start
// together would otherwise send all their claims to the leader at the same time.
func computeReplayPhase(index memberset.Index) time.Duration {
	return receipt.ReplayInterval * time.Duration(bits.Reverse8(uint8(index))) >> 8
}

// ReceiptFrameCount returns the number of Facts messages received.
func (r *Replicator) ReceiptFrameCount() uint64 { return r.receiptFrameCount }

// HandleUp adds a link to another relay.
func (r *Replicator) HandleUp(peerLink *link.Link) {
	r.byLink[peerLink] = &peer{
		link: peerLink, uploads: r.config.Payloads.NewUploads(peerLink), subscriptions: map[wire.FeedKey]*subscription{}, summarySites: map[string]bool{},
		summaryWatermarks: map[wire.FeedKey]wire.Watermark{}, polls: map[string]*sitePolls{}, unconfirmedCopies: map[wire.FeedKey]wire.SafetySummary{},
		sentFingerprints: map[fingerprintKey]sentFingerprints{}, receivedFingerprints: map[string]*receivedFingerprints{},
		sentPrefixes: map[string]wire.FingerprintPrefix{}, receivedPrefixes: map[string]wire.FingerprintPrefix{},
	}
	r.peers = append(r.peers, r.byLink[peerLink])
	if site := r.config.Self.Site; peerLink.Peer().Site == site || peerLink.Peer().Role == identity.Gateway {
		requestSummaries(peerLink, site)
	}
}

// HandleDown removes a link to another relay.
func (r *Replicator) HandleDown(now monotonic.Time, peerLink *link.Link) {
	neighbor := r.byLink[peerLink]
	delete(r.byLink, peerLink)
	r.peers = slices.DeleteFunc(r.peers, func(other *peer) bool { return other == neighbor })
	neighbor.uploads.CancelAll()
	for key := range neighbor.subscriptions {
		r.removeSubscription(neighbor, key)
	}
	r.updateRemoteView(now, neighbor)
}

// HandleMessage processes a message of another relay, or passes it to the overlay.
func (r *Replicator) HandleMessage(now monotonic.Time, from *link.Link, data []byte) error {
	sender := r.byLink[from]
	switch wire.GetType(data) {
	case wire.TypeRecords:
		return wire.Handle(data, wire.ReadRecords, func(records wire.Records) error { return r.handleRecords(now, from, &records) })
	case wire.TypeFacts:
		return wire.Handle(data, wire.ReadFacts, func(facts wire.Facts) error { return r.handleFacts(now, from, facts) })
	case wire.TypeFeedPoll:
		return wire.Handle(data, wire.ReadFeedPoll, func(poll wire.FeedPoll) error { return r.handlePoll(now, sender, poll) })
	case wire.TypeFeedStatus:
		return wire.Handle(data, wire.ReadFeedStatus, func(status wire.FeedStatus) error {
			r.handleStatus(now, from, status)
			return nil
		})
	case wire.TypeFingerprints:
		return wire.Handle(data, wire.ReadFingerprints, func(announcement wire.Fingerprints) error {
			if !sender.mayReplicate(announcement.Site) {
				return wire.RejectType(data)
			}
			return sender.handleFingerprints(announcement)
		})
	case wire.TypeSummaryRequest:
		return wire.Handle(data, wire.ReadSummaryRequest, func(request wire.SummaryRequest) error { return r.handleSummaryRequest(sender, request.Site) })
	case wire.TypeDigest:
		return wire.Handle(data, wire.ReadDigest, func(digest wire.Digest) error { return r.handleDigest(now, from, digest) })
	case wire.TypeSubscribe:
		return wire.Handle(data, wire.ReadSubscribe, func(request wire.Subscribe) error { return r.addSubscription(now, sender, request) })
	case wire.TypeUnsubscribe:
		return wire.Handle(data, wire.ReadFeedKey, func(key wire.FeedKey) error {
			r.removeSubscription(sender, key)
			r.updateRemoteView(now, sender)
			return nil
		})
	case wire.TypeReset:
		return wire.Handle(data, wire.ReadReset, func(reset wire.Reset) error { return r.handleReset(now, sender, &reset) })
	case wire.TypeResetPart:
		return wire.Handle(data, wire.ReadResetPart, func(part wire.ResetPart) error {
			return sender.resetParts.addPart(part, len(data), r.config.MaxRemoteFeedBytes)
		})
	case wire.TypeFeedRoster:
		return wire.Handle(data, wire.ReadFeedRoster, func(described wire.FeedRoster) error { return r.handleFeedRoster(now, sender, &described) })
	case wire.TypeClaimCopy:
		return r.handleClaimCopy(from, data)
	case wire.TypeSafetySummary:
		return wire.Handle(data, wire.ReadSafetySummary, func(summary wire.SafetySummary) error { return r.handleSummary(now, sender, summary) })
	case wire.TypeStoreSummary:
		return wire.Handle(data, wire.ReadSafetySummary, func(summary wire.SafetySummary) error { return r.handleStoreSummary(now, sender, summary) })
	case wire.TypeSummaryStored:
		return wire.Handle(data, wire.ReadFeedKey, func(key wire.FeedKey) error {
			r.handleSummaryStored(now, sender, key)
			return nil
		})
	case wire.TypeResend:
		return wire.Handle(data, wire.ReadFeedKey, func(key wire.FeedKey) error {
			if replica := r.findReplica(key); replica != nil && replica.upstream.Link == from {
				replica.needsResend = true
			}
			return nil
		})
	default:
		if isHandled, err := sender.uploads.HandleMessage(now, from, data); isHandled {
			return err
		}
		return r.config.Overlay.HandleMessage(now, from, data)
	}
}

// Produce sends the next records, status or payload block of class to a relay, and reports whether there was one.
func (r *Replicator) Produce(now monotonic.Time, to *link.Link, class link.Class) bool {
	receiver := r.byLink[to]
	if receiver == nil {
		return false
	}
	// A relay that is loading a feed would otherwise take this one for slow, and change its parent again and again.
	if class == feedClass && receiver.isLoading() && r.produceStatus(now, receiver) {
		return true
	}
	return class == feedClass && (r.produceRecords(receiver) || r.produceStatus(now, receiver)) || receiver.uploads.Produce(now, class)
}

// Advance copies new records from this node's ledgers, follows changes of the
// overlay, and starts due bursts to devices. It returns the next deadline.
func (r *Replicator) Advance(now monotonic.Time) monotonic.Time {
	deadline := min(r.copyChangedFeeds(now), r.requestConfirmations(now))
	if r.needsUpstreams || r.overlayGeneration != r.config.Overlay.Generation() {
		r.updateUpstreams(now)
	}
	for _, view := range r.views {
		r.compareFeedRosters(now, view)
		r.updateCurrentAt(now, view)
		deadline = min(deadline, view.server.Advance(now))
		if view.Advance(now) {
			deadline = now
		}
	}
	return min(deadline, r.storeSummaries(now), r.config.ClaimFiles.Advance(now), r.getReportDeadline(), r.advancePages(now))
}

// Tick does the periodic work: polls, digests, repairs and reports.
func (r *Replicator) Tick(now monotonic.Time) {
	sites := make([]string, len(r.views))
	for index, view := range r.views {
		sites[index] = view.site
		view.CollectCapabilities(view.server.FindCapabilities)
		view.ReportStarts(now, view.server.HasHeardSuspendedStart(), view.server.TakeStarts)
		view.server.MarkDuplicates(r.config.Directory.Get(view.site).Duplicates)
		for _, replica := range view.replicaList {
			r.repairReplica(now, replica)
		}
	}
	r.config.Overlay.Tick(now, sites, r.computeRelayAge(now, r.views[0].currentAt))
	if now >= r.nextDigestAt {
		r.sendDigests(now)
	}
	if now >= r.nextReplayAt {
		r.nextReplayAt = now.Add(receipt.ReplayInterval)
		for _, view := range r.views {
			view.server.ReplayClaims(now, "")
		}
	}
	for _, view := range r.views {
		view.server.ContinueReplay(now)
		view.server.ForwardResults(now)
	}
	if r.reportTimer.IsDue(now, time.Second) {
		r.needsUpstreams = true
		r.closeIdleViews(now)
		r.collectPages(now)
		r.reportFeedLoads(now)
		r.reportSummaryEpochs(now)
		r.syncSummaryCopies()
		if !r.config.ClaimFiles.IsWriting() {
			r.OwnServer().SyncClaimFiles(r.config.ClaimFiles)
		}
		r.OwnServer().CopyClaimFiles(r.sendClaimCopy)
		for _, view := range r.views {
			presence := view.server.GetPresence()
			presence.Relay = r.config.Self.Name
			r.config.Ledgers.ReportPresence(now, &presence)
		}
	}
}

// ListSources returns the usable links that may have payloads of a feed: its
// upstream, then the voters of its ledger, then the neighbors in this site.
func (r *Replicator) ListSources(_ monotonic.Time, key wire.FeedKey) []*link.Link {
	var sources []*link.Link
	add := func(source *link.Link) {
		if source != nil && source.IsResponsive() && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	if replica := r.findReplica(key); replica != nil {
		add(replica.upstream.Link)
	}
	for _, voter := range r.config.Ledgers.ListVoterLinks(key.Origin) {
		add(voter)
	}
	for _, neighbor := range r.peers {
		if certificate := neighbor.link.Peer(); certificate.Site == key.Site && certificate.Role >= r.config.Self.Role {
			add(neighbor.link)
		}
	}
	return sources
}

// OwnServer returns the server for the devices of the relay's own site.
func (r *Replicator) OwnServer() *relay.Server { return r.views[0].server }
