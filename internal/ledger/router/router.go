// Package router hosts a gateway's ledger replicas, and carries each request to
// the current leader of its site's ledger, wherever that is.
package router

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxQueuedBytes bounds what waits in one class of one link. Beyond it, Raft
// messages are dropped, and a caller that does not take its replies is disconnected.
const maxQueuedBytes = 32 << 20

// Config holds the dependencies of a Router.
type Config struct {
	Self      *identity.Certificate
	Pool      *dial.Pool
	Directory *directory.Directory
	Payloads  *transfer.Payloads
	FS        store.FS
	Submit    job.Submit
	Random    *rand.ChaCha8
	WallTime  func() time.Time
	Logger    *slog.Logger
	Limits    protocol.Limits
	// MustYieldToClosures reports whether a large bulk payload of sender, which may be empty, is stored slowly.
	MustYieldToClosures func(now monotonic.Time, sender message.Sender) bool
	// DescribeLink answers a protocol.LinkQuery for this node.
	DescribeLink func(now monotonic.Time, site string, member memberset.Index) *protocol.LinkReport
	// ListStoredRosters returns the rosters with which this node would start on an empty data directory.
	ListStoredRosters func() []*roster.Roster
	// ChecksInvariants is that of ledger.ReplicaConfig.
	ChecksInvariants bool
}

// Router connects callers and ledgers. On a relay that is not a gateway it
// hosts nothing and sends every request to the parent relay.
type Router struct {
	config Config
	// now is the time of the event in progress, for the ledger's callbacks.
	now          monotonic.Time
	hosted       []*hostedLedger
	changedFeeds []wire.FeedKey
	peers        []*peer
	byLink       map[*link.Link]*peer
	parent       *link.Link

	// confirmedAt has, by site, the last time at which a neighbor has stated that the leader had a quorum.
	confirmedAt map[string]monotonic.Time

	// runNonce is random for each process. A charter names it.
	runNonce  uint64
	foundings []*founding
	transferTable
	// restorations is by site, as of the directory's restoredGeneration.
	restorations       map[string]restoration
	restoredGeneration uint64
	restoreAt          monotonic.Time

	// isRunning is false during New, whose caller guards the reads. openRetryAt is 0 unless a read has failed the last openLedgers.
	isRunning    bool
	openAttempts store.RecoveryAttempts
	openRetryAt  monotonic.Time

	lossTimer monotonic.PeriodicTimer
	isLossy   bool
	// packets has those of all links, as of the last interval of detectLocalLoss.
	packets packetCounts

	paused      []pausedAttempt
	resumeTimer monotonic.PeriodicTimer

	routes      map[string]*route
	routeList   []*route
	needsRoutes bool
	generation  uint64

	lastID uint64
	// outgoing has the calls that wait for a reply from another node, by attempt ID.
	outgoing      map[uint64]*call
	publications  []*publication
	stages        []*stage
	payloadWrites []*payloadWrite
	polls         []*gatewayPoll
	// withdrawalWaits is in the order of arrival.
	withdrawalWaits []*withdrawalWait
	// needsAdvance is set when a payload write, a publication or a stage can make progress.
	needsAdvance bool

	// rosterDeadline is 0 once the rosters are loaded.
	rosterDeadline      monotonic.Time
	directoryGeneration uint64
	scratch             []byte
}

// peer is a link to another relay.
type peer struct {
	link *link.Link
	// terms has the sites whose ledger the peer says that it leads.
	terms map[string]uint64
	// served has each call that the peer waits for.
	served map[uint64]*servedCall
	// packets is as of the last interval of detectLocalLoss.
	packets packetCounts
}

// New opens the ledgers in which this node votes.
func New(now monotonic.Time, config Config) (*Router, error) {
	router := &Router{
		config: config, now: now, byLink: map[*link.Link]*peer{}, routes: map[string]*route{}, outgoing: map[uint64]*call{},
		rosterDeadline: now.Add(rosterLoadTimeout), runNonce: config.Random.Uint64(), restorations: map[string]restoration{},
	}
	storedPayloads := config.Payloads.Store().ListUnreferenced()
	config.Payloads.Store().AddDeletionHold(router.isCountingReferences)
	names, err := config.FS.List()
	if err == nil {
		err = router.openLedgers(now, ledgerfiles.ListSites(names))
	}
	if err != nil {
		return nil, errors.Join(err, router.Close())
	}
	router.openTransfers(now, names, storedPayloads)
	router.isRunning = true
	config.Payloads.Store().SetLossHandler(router.handlePayloadLoss)
	return router, nil
}

// Close closes the hosted ledgers.
func (r *Router) Close() error {
	var errs []error
	for _, hosted := range r.hosted {
		errs = append(errs, hosted.replica.Close())
	}
	return errors.Join(errs...)
}

// SetParent sets the link through which a relay that is not a gateway reaches its ledger.
func (r *Router) SetParent(parent *link.Link) { r.parent, r.needsRoutes = parent, true }

// HandleUp adds a link to another relay.
func (r *Router) HandleUp(peerLink *link.Link) {
	r.byLink[peerLink] = &peer{link: peerLink, terms: map[string]uint64{}, served: map[uint64]*servedCall{}}
	r.peers = append(r.peers, r.byLink[peerLink])
	for _, hosted := range r.hosted {
		if hosted.announced.IsLeader {
			peerLink.Send(link.Control, hosted.announced.Append(nil))
		}
	}
}

// HandleDown removes a link to another relay.
func (r *Router) HandleDown(now monotonic.Time, peerLink *link.Link) {
	r.now = now
	removed := r.byLink[peerLink]
	delete(r.byLink, peerLink)
	r.peers = slices.DeleteFunc(r.peers, func(other *peer) bool { return other == removed })
	removed.cancelServed()
	r.HandleResponsiveness(now, peerLink)
}

// HandleResponsiveness reacts to a link that stopped or resumed answering.
func (r *Router) HandleResponsiveness(now monotonic.Time, peerLink *link.Link) {
	r.now, r.needsRoutes = now, true
	if r.byLink[peerLink] == nil || !peerLink.IsResponsive() {
		for _, hosted := range r.hosted {
			hosted.replica.HandleVoterUnreachable(now, peerLink.Peer().Name)
		}
	}
}

// HandleMessage processes a ledger message from another relay.
func (r *Router) HandleMessage(now monotonic.Time, from *link.Link, data []byte) error {
	r.now = now
	sender := r.byLink[from]
	switch wire.GetType(data) {
	case wire.TypeCall:
		return wire.Handle(data, wire.ReadEnvelope, func(call wire.Envelope) error { return r.handleCall(now, sender, call) })
	case wire.TypeReply:
		return wire.Handle(data, wire.ReadEnvelope, func(reply wire.Envelope) error { return r.handleReply(from, reply) })
	case wire.TypeCancel:
		return wire.Handle(data, wire.ReadEnvelope, sender.handleCancel)
	case wire.TypePresence:
		return wire.Handle(data, wire.ReadPresence, func(presence wire.Presence) error {
			if from.Peer().Role == identity.Gateway || presence.Site == from.Peer().Site {
				r.ReportPresence(now, &presence)
			}
			return nil
		})
	}
	if from.Peer().Role != identity.Gateway {
		return wire.RejectType(data)
	}
	return r.handleGatewayMessage(now, sender, data)
}

func (r *Router) handleGatewayMessage(now monotonic.Time, sender *peer, data []byte) error {
	switch wire.GetType(data) {
	case wire.TypeRaft:
		return wire.Handle(data, wire.ReadEnvelope, func(envelope wire.Envelope) error {
			if hosted := r.findHosted(envelope.Site); hosted != nil {
				return hosted.handleRaftMessage(now, sender.link, envelope.Body)
			}
			return nil
		})
	case wire.TypePause, wire.TypeResume:
		return wire.Handle(data, wire.ReadEnvelope, func(call wire.Envelope) error { return sender.setPaused(call, wire.GetType(data) == wire.TypePause) })
	case wire.TypeLeadership:
		return wire.Handle(data, wire.ReadLeadership, func(leadership wire.Leadership) error {
			delete(sender.terms, leadership.Site)
			if leadership.IsLeader {
				sender.terms[leadership.Site] = leadership.Term
			}
			r.needsRoutes = true
			return nil
		})
	case wire.TypeFeedLoad:
		return wire.Handle(data, wire.ReadFeedLoad, func(load wire.FeedLoad) error {
			if replica := r.FindReplica(load.Key.Origin); replica != nil {
				replica.ObserveFeedLoad(now, load.Key.Site, int(load.Percent))
			}
			return nil
		})
	case wire.TypeStage:
		return wire.Handle(data, wire.ReadStage, func(request wire.Stage) error {
			r.startStage(now, request, sender.link, sender.link)
			return nil
		})
	case wire.TypeStaged:
		return wire.Handle(data, wire.ReadStage, func(staged wire.Stage) error {
			r.handleStaged(now, sender.link.Peer().Name, sender.link, staged)
			return nil
		})
	default:
		return wire.RejectType(data)
	}
}

// ReportPresence forwards presence toward the leader of its site's ledger, best effort.
func (r *Router) ReportPresence(now monotonic.Time, presence *wire.Presence) {
	switch leader := r.FindLeader(now, presence.Site); {
	case leader.Replica != nil:
		leader.Replica.ObservePresence(now, ledger.Presence{
			Relay: presence.Relay, Connected: presence.Connected, StorageFailed: presence.StorageFailed, Transferring: presence.Transferring,
			Stalls: presence.Stalls,
		})
	case leader.Link != nil:
		leader.Link.Send(link.Normal, presence.Append(nil))
	}
}

// Advance runs the hosted ledgers and returns the next deadline.
func (r *Router) Advance(now monotonic.Time) monotonic.Time {
	r.now = now
	if r.needsRoutes {
		r.updateRoutes(now)
	}
	r.needsAdvance = false
	deadline := min(r.advancePayloadWrites(now), r.resumeStreams(now))
	r.advanceStages(now)
	r.advancePublications(now)
	r.advancePolls(now)
	r.advanceFoundings(now)
	for _, hosted := range r.hosted {
		deadline = min(deadline, hosted.advanceReplica(now))
	}
	if r.needsRoutes || r.needsAdvance {
		return now
	}
	return deadline
}

// Tick does the periodic work: retries, timeouts and roster imports.
func (r *Router) Tick(now monotonic.Time) {
	r.now = now
	if r.directoryGeneration != r.config.Directory.Generation() || r.openRetryAt != 0 && now >= r.openRetryAt {
		if err := r.openLedgers(now, nil); err != nil {
			r.config.Logger.Error("cannot open a ledger that this gateway votes in", "error", err)
		}
		r.needsRoutes = true
	}
	isLosingPackets := r.detectLocalLoss(now)
	for _, hosted := range r.hosted {
		if isLosingPackets {
			hosted.replica.HandleCongestion(now)
		}
		hosted.syncVotersAndRosters(now)
		hosted.repairLostPayloads()
		hosted.holdings.updateHoldings()
		hosted.releasePins(now)
		hosted.reclaimPayloads(now)
	}
	r.tickTransfers(now)
	r.closeRetiredLedgers(now)
	r.restoreRemovals(now)
	r.tickRoutes(now)
	r.tickRosterLoad(now)
	r.tickWithdrawalWaits(now)
	r.reportSaturation(now)
}

func (r *Router) sendEnvelope(to *link.Link, class link.Class, messageType wire.Type, envelope wire.Envelope) {
	r.scratch = envelope.AppendPrefix(r.scratch[:0], messageType)
	to.Send(class, r.scratch, envelope.Body)
}
