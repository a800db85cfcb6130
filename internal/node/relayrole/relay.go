package relayrole

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/relay/replication"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// The payload caches hold what many devices read at about the same time.
	gatewayCacheBytes = 48 << 20
	relayCacheBytes   = 6 << 20
)

// relayRole composes the components of a relay or gateway, and dispatches link events to them.
type relayRole struct {
	host       engine.Host
	directory  *directory.Directory
	payloads   *transfer.Payloads
	router     *router.Router
	overlay    *overlay.Overlay
	replicator *replication.Replicator
	devices    *deviceLinks
	// deviceClocks is by site.
	deviceClocks  map[string]*deviceClocks
	loopback      *loopback
	summaryFiles  *namedlog.Log
	claimFiles    *namedlog.Log
	fallbackFiles *namedlog.Log
	feedPages     *replication.Pages
	// unlisted has the links that carry only rosters. No other component sees them.
	unlisted    *directory.UnlistedGateways
	lostMembers lostMembers
	positions   []*positionQueue
	renewals    renewals
	// links has every established link, for revocation.
	links               []*link.Link
	directoryGeneration uint64
	fallbackVersion     uint64
	tickInterval        time.Duration
	tickTimer           monotonic.PeriodicTimer
	partition           partitionState
}

func openRelayRole(now monotonic.Time, host engine.Host) (*relayRole, error) {
	config := host.Config()
	self := &config.Credentials.Certificate
	role := &relayRole{host: host, tickInterval: relayTickInterval, deviceClocks: map[string]*deviceClocks{}}
	endpoint := host.OpenEndpoint(now, role)
	endpoint.AcceptLinks()
	role.partition.endpoint = endpoint
	pool := dial.NewPool(endpoint)
	var err error
	if role.directory, err = directory.Open(self, config.Rosters, host.GetStoreConfig()); err != nil {
		return nil, err
	}
	role.offerOwnRenewal()
	role.unlisted = directory.NewUnlistedGateways(role.directory)
	pool.ExcludeLinks(func(peer *link.Link) bool { return role.unlisted.HasPeer(peer) })
	configured := config.Limits.WithDefaults()
	storeConfig := payload.StoreConfig{
		FS: config.FS, Submit: host.SubmitJob, CacheBytes: relayCacheBytes, Logger: config.Logger,
		ResidentCount: max(int(configured.MessageCacheBytes/limits.CacheBytesPerResidentPayload), 1),
	}
	var gateways *transfer.Gateways
	if self.Role == identity.Gateway {
		gateways = &transfer.Gateways{Pool: pool, ListTargets: role.directory.ListGateways}
		storeConfig.CacheBytes, role.tickInterval = gatewayCacheBytes, gatewayTickInterval
		storeConfig.SyncsEagerly = true
		endpoint.EnableReplyForwarding(now, role.directory.ListAllGateways)
	}
	payloadStore, err := payload.OpenStore(now, storeConfig)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the payload store: %w", err), role.directory.Close())
	}
	role.payloads = transfer.New(transfer.Config{
		Site: self.Site, Store: payloadStore, Gateways: gateways, Submit: host.SubmitJob, Logger: config.Logger,
		FindUpstream: func(key wire.FeedKey) *link.Link { return role.replicator.FindUpstream(key) },
		ListSources:  func(now monotonic.Time, key wire.FeedKey) []*link.Link { return role.replicator.ListSources(now, key) },
	})
	role.router, err = router.New(now, router.Config{
		Self: self, Pool: pool, Directory: role.directory, Payloads: role.payloads, FS: config.FS, Submit: host.SubmitJob,
		Random: config.Random, WallTime: config.WallTime, Logger: config.Logger, Limits: config.Limits, ChecksInvariants: config.ChecksInvariants,
		MustYieldToClosures: role.mustYieldToClosures, DescribeLink: role.describeLink, ListStoredRosters: role.listStoredRosters,
	})
	if err != nil {
		return nil, errors.Join(err, payloadStore.Close(), role.directory.Close())
	}
	var fallbacks []wire.RelayAddress
	if role.fallbackFiles, fallbacks, err = openFallbacks(host.GetStoreConfig(), config.Relays); err != nil {
		return nil, errors.Join(err, role.router.Close(), payloadStore.Close(), role.directory.Close())
	}
	if err := role.openReplicator(now, pool, fallbacks); err != nil {
		return nil, errors.Join(err, role.fallbackFiles.Close(), role.router.Close(), payloadStore.Close(), role.directory.Close())
	}
	role.devices = newDeviceLinks(self, role.replicator, role.directory, newRelayLists(now))
	role.devices.clocks = role.deviceClocks
	role.checkOwnFallbacks(fallbacks)
	role.devices.relayLists.updateLists(now, role.directory.Rosters(), role.overlay.GetFallbacks)
	role.loopback = newLoopback(host, role.replicator)
	return role, nil
}

// readReleasedRetentions returns the summaries of the second log, in which release a102d81a stored those with retentions.
func readReleasedRetentions(config store.Config) ([][]byte, error) {
	config.Name = "retentions"
	files, stored, err := namedlog.Open(config)
	if err != nil {
		return nil, err
	}
	return stored, files.Close()
}

func (r *relayRole) openReplicator(now monotonic.Time, pool *dial.Pool, fallbacks []wire.RelayAddress) error {
	config, storeConfig := r.host.Config(), r.host.GetStoreConfig()
	storeConfig.Name = "safety"
	files, stored, err := namedlog.Open(storeConfig)
	if err != nil {
		return err
	}
	r.summaryFiles = files
	r.feedPages, err = replication.OpenPages(storeConfig, config.Limits)
	if err != nil {
		return errors.Join(err, files.Close())
	}
	r.payloads.Store().AddDeletionHold(r.feedPages.IsCountingReferences)
	storeConfig.Name = "claims"
	claimFiles, storedClaims, err := namedlog.Open(storeConfig)
	if err != nil {
		return errors.Join(err, files.Close(), r.feedPages.Close())
	}
	r.claimFiles = claimFiles
	storedWithRetentions, err := readReleasedRetentions(storeConfig)
	if err != nil {
		return errors.Join(err, claimFiles.Close(), files.Close(), r.feedPages.Close())
	}
	self, ledgers, random := &config.Credentials.Certificate, ledgerAdapter{r.router, r.deviceClocks}, rand.New(config.Random)
	r.overlay = overlay.New(now, overlay.Config{Self: self, Pool: pool, Directory: r.directory, Leaders: ledgers, Random: random, Fallbacks: fallbacks})
	r.replicator = replication.New(now, replication.Config{
		Self: self, Overlay: r.overlay, Directory: r.directory, Ledgers: ledgers, Payloads: r.payloads, Random: random, SummaryFiles: files, Pages: r.feedPages,
		MaxPushedPayloadBytes: protocol.MaxInlinePayload, MaxRemoteFeedBytes: config.Limits.WithDefaults().MaxMessageMemoryBytes, ClaimFiles: claimFiles,
	})
	// Of two summaries with one watermark, the first is adopted.
	for _, data := range append(storedWithRetentions, stored...) {
		if err := r.replicator.AdoptStoredSummary(data); err != nil {
			return errors.Join(fmt.Errorf("stored safety summary: %w", err), files.Close(), r.feedPages.Close(), claimFiles.Close())
		}
	}
	for _, data := range storedClaims {
		if err := r.replicator.OwnServer().RestoreClaimFile(data); err != nil {
			return errors.Join(fmt.Errorf("stored claims: %w", err), files.Close(), r.feedPages.Close(), claimFiles.Close())
		}
	}
	return nil
}

// advance runs the components in the order in which work flows: receipts into
// the ledgers, records out of them, offers into the own inbox, writes to the disk.
func (r *relayRole) Advance(now monotonic.Time) monotonic.Time {
	if r.tickTimer.IsDue(now, r.tickInterval) {
		r.router.Tick(now)
		r.replicator.Tick(now)
		r.payloads.Tick(now)
		r.updatePartition(now)
		r.reportLostMembers(now)
		r.advanceRenewals(now)
	}
	r.reportSiteWitnesses(now)
	r.forwardPositions(now)
	r.replicator.ForwardReceipts(now)
	deadline := min(r.tickTimer.Deadline(), r.router.Advance(now), r.unlisted.Advance(now), r.directory.Advance(now))
	if r.directoryGeneration != r.directory.Generation() || r.fallbackVersion != r.overlay.GetReceivedFallbackVersion() || now >= r.devices.relayLists.deadline {
		r.applyRosters(now)
	}
	deadline = min(deadline, r.devices.relayLists.deadline, r.overlay.Advance(now), r.replicator.Advance(now), r.loopback.advance(now))
	r.host.GetEndpoint().SetLastSafetyTime(r.replicator.GetLastSafetyTime())
	return min(deadline, r.devices.sendFirstAges(now), r.payloads.Advance(now), r.payloads.Store().Advance(now), r.fallbackFiles.Advance(now))
}

// mustYieldToClosures reports whether the site has safety messages, none of which would wait for a payload of sender.
func (r *relayRole) mustYieldToClosures(now monotonic.Time, sender message.Sender) bool {
	return r.host.GetEndpoint().IsRelayBulkLimited(now) && !r.replicator.HasRecentSafetyMessage(sender)
}

// applyRosters ends the links of removed members and tells devices about changed relays.
func (r *relayRole) applyRosters(now monotonic.Time) {
	if r.fallbackVersion != r.overlay.GetReceivedFallbackVersion() {
		config := r.host.Config()
		received := r.overlay.GetFallbacks(config.Credentials.Certificate.Site)
		r.fallbackFiles.Put(fallbacksName, encodeFallbacks(config.Relays, received))
		r.checkOwnFallbacks(received.Relays)
	}
	r.directoryGeneration, r.fallbackVersion = r.directory.Generation(), r.overlay.GetReceivedFallbackVersion()
	r.devices.relayLists.updateLists(now, r.directory.Rosters(), r.overlay.GetFallbacks)
	r.offerOwnRenewal()
	for _, peer := range r.links {
		if err := r.Authorize(peer.Peer()); err != nil {
			peer.Close(now, err.Error())
		} else if r.unlisted.HasPeer(peer) && !r.unlisted.AcceptsCertificate(peer.Peer()) {
			peer.Close(now, "the link carried only rosters, and must be reopened")
		} else if isDevice(peer) {
			r.devices.sendRelayList(peer)
		}
	}
}

func (r *relayRole) GetCurrentAt() monotonic.Time { return r.loopback.getCurrentAt() }

func (r *relayRole) GetPrimary() string { return r.host.Config().Credentials.Certificate.Name }

func (r *relayRole) ReportLateness(now monotonic.Time, lateness time.Duration) {
	r.router.ReportLateness(now, lateness)
}

func (r *relayRole) HandOver(now monotonic.Time) bool { return r.router.HandOver(now) }

func (r *relayRole) IsLoadingRosters() bool { return r.router.IsLoadingRosters() }

func (r *relayRole) GetRosters() []*roster.Roster { return r.directory.ExportRosters() }

func (r *relayRole) listStoredRosters() []*roster.Roster {
	if listStored := r.host.Config().ListStoredRosters; listStored != nil {
		return listStored()
	}
	return r.directory.Rosters()
}

func (r *relayRole) GetCounters(linkCounters link.Counters) engine.Counters {
	counters := engine.Counters{Link: linkCounters}
	received := r.payloads.Counters()
	counters.PayloadBytes = received.Bytes + counters.Link.DuplicateStreamBytes
	counters.DistinctPayloadBytes = received.DistinctBytes
	counters.WANPayloadBytes, counters.DistinctWANPayloadBytes = received.WANBytes, received.DistinctWANBytes
	counters.SentWANPayloadBytes = received.SentWANBytes
	counters.EncodedDeltaCount, counters.RebuildCount, counters.FailedRebuildCount = received.EncodedDeltaCount, received.RebuildCount, received.FailedRebuildCount
	counters.ReceiptFrames = r.replicator.ReceiptFrameCount() + r.devices.receiptFrameCount
	return counters
}

func (r *relayRole) Close() error {
	r.replicator.OwnServer().SyncClaimFiles(r.claimFiles)
	return errors.Join(r.router.Close(), r.payloads.Close(), r.directory.Close(), r.summaryFiles.Close(), r.claimFiles.Close(), r.feedPages.Close(), r.fallbackFiles.Close())
}

func isDevice(peer *link.Link) bool { return peer.Peer().Role == identity.Leaf }

func (r *relayRole) Authorize(certificate *identity.Certificate) error {
	if err := r.renewals.checkRoot(certificate); err != nil {
		return err
	}
	if r.overlay.IsFallback(certificate) || r.unlisted.AcceptsCertificate(certificate) {
		return nil
	}
	err := r.directory.Authorize(certificate)
	if err != nil && r.directory.IsLostDevice(certificate) {
		r.lostMembers.addName(certificate.Name)
	}
	return err
}

func (r *relayRole) HandleUp(now monotonic.Time, peer *link.Link) {
	r.host.NoteLinkEvent()
	r.links = append(r.links, peer)
	// The member may have been removed since its handshake began.
	if err := r.Authorize(peer.Peer()); err != nil {
		peer.Close(now, err.Error())
	}
	if isDevice(peer) {
		r.devices.handleUp(peer)
		return
	}
	if r.unlisted.AcceptsCertificate(peer.Peer()) {
		r.unlisted.HandleUp(peer)
		return
	}
	r.directory.HandleUp(peer)
	r.router.HandleUp(peer)
	r.overlay.HandleUp(peer)
	r.replicator.HandleUp(peer)
}

func (r *relayRole) HandleDown(now monotonic.Time, peer *link.Link) {
	r.host.NoteLinkEvent()
	r.links = slices.DeleteFunc(r.links, func(other *link.Link) bool { return other == peer })
	if isDevice(peer) {
		r.devices.handleDown(now, peer)
		r.dropPositions(peer)
		return
	}
	if r.unlisted.HasPeer(peer) {
		r.unlisted.HandleDown(peer)
		return
	}
	r.directory.HandleDown(peer)
	r.router.HandleDown(now, peer)
	r.overlay.HandleDown(peer)
	r.replicator.HandleDown(now, peer)
}

func (r *relayRole) HandleResponsiveness(now monotonic.Time, peer *link.Link) {
	if !isDevice(peer) && !r.unlisted.HasPeer(peer) {
		r.host.NoteLinkEvent()
		r.router.HandleResponsiveness(now, peer)
		r.overlay.HandleLinkChange()
	}
}

func (r *relayRole) HandleMessage(now monotonic.Time, from *link.Link, class link.Class, data []byte) error {
	switch messageType := wire.GetType(data); {
	case isDevice(from) && messageType == wire.TypePosition:
		return r.handlePosition(from, data)
	case isDevice(from):
		return r.devices.handleMessage(now, from, class, data)
	case r.unlisted.HasPeer(from):
		return r.unlisted.HandleMessage(from, data)
	case messageType >= wire.TypeRosterVersions:
		return r.directory.HandleMessage(now, from, data)
	case messageType >= wire.TypeLeadership:
		return r.router.HandleMessage(now, from, data)
	}
	return r.replicator.HandleMessage(now, from, data)
}

func (r *relayRole) HandleNote(now monotonic.Time, from *link.Link, data []byte) error {
	if !isDevice(from) || wire.GetType(data) != wire.TypePoll {
		return wire.RejectType(data)
	}
	return wire.Handle(data, wire.ReadPoll, func(poll wire.Poll) error {
		r.devices.handlePoll(now, from, poll)
		return nil
	})
}

func (r *relayRole) HandleChunk(now monotonic.Time, from *link.Link, transfer, offset uint64, data []byte) {
	if !isDevice(from) && !r.unlisted.HasPeer(from) {
		r.payloads.HandleChunk(now, from, transfer, offset, data)
	}
}

func (r *relayRole) Produce(now monotonic.Time, to *link.Link, class link.Class) bool {
	if isDevice(to) {
		return r.devices.produceMessage(now, to, class)
	}
	if r.unlisted.HasPeer(to) {
		return false
	}
	return r.replicator.Produce(now, to, class)
}
