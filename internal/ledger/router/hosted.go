package router

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// hostedLedger is this gateway's replica of one site's ledger. It implements ledger.Host.
type hostedLedger struct {
	router    *Router
	site      string
	replica   *ledger.Replica
	voterSet  dial.Set
	announced wire.Leadership
	// roster is the last roster that the replica passed to the directory.
	roster      *roster.Roster
	importTimer monotonic.PeriodicTimer

	holdings holdingsTracker
	// pins is ordered by time.
	pins    queue.Queue[pin]
	horizon proposalHorizon
	// awaitsStoredPayloads means that the store was still loading when the replica pinned what it had.
	awaitsStoredPayloads bool
	// currentAt is when the replica was opened, or had last applied all that its leader had committed.
	currentAt  monotonic.Time
	unaccepted unacceptedPayloads
	reclaimer  payloadReclaimer

	failureReportTimer monotonic.PeriodicTimer
	// storeFailedAt has the time of each other voter's latest storeFailureMessage.
	storeFailedAt map[string]monotonic.Time
}

// openLedgers opens a replica for each site whose roster names this node as a voter, and for each of storedSites.
// The replica of a former voter gives up its log.
func (r *Router) openLedgers(now monotonic.Time, storedSites []string) error {
	config := r.config
	r.directoryGeneration, r.openRetryAt = config.Directory.Generation(), 0
	// A payload that one ledger has pinned is no longer unreferenced.
	listStoredPayloads := sync.OnceValue(config.Payloads.Store().ListUnreferenced)
	for _, site := range config.Directory.Rosters() {
		if (slices.Contains(site.Voters, r.getOwnVoter()) || slices.Contains(storedSites, site.Site)) && r.findHosted(site.Site) == nil {
			if err := r.openLedger(now, site.Site, listStoredPayloads); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Router) openLedger(now monotonic.Time, site string, listStoredPayloads func() []*payload.Blob) (err error) {
	config := r.config
	hosted := &hostedLedger{router: r, site: site, announced: wire.Leadership{Site: site}}
	hosted.storeFailedAt = map[string]monotonic.Time{}
	hosted.holdings, hosted.currentAt = holdingsTracker{store: config.Payloads.Store()}, now
	hosted.replica, err = r.openReplica(now, ledger.ReplicaConfig{
		Site: site, Self: config.Self.Name, Rosters: config.Directory.Rosters(), FS: voterrecord.SelectFiles(config.FS, site), Submit: config.Submit,
		Random: config.Random, WallTime: config.WallTime, Logger: config.Logger, Limits: config.Limits, Host: hosted,
		GetPayloadHoldings: hosted.holdings.getHoldings, ChecksInvariants: config.ChecksInvariants, CanRetainBacklog: config.Payloads.CanRetainBacklog,
	})
	if err != nil {
		return fmt.Errorf("open the ledger of site %s: %w", site, err)
	}
	hosted.pinStoredPayloads(now, listStoredPayloads())
	hosted.awaitsStoredPayloads = config.Payloads.Store().IsLoading()
	r.hosted = append(r.hosted, hosted)
	return nil
}

// closeRetiredLedgers closes each replica that has given up its log, once it holds no payload.
func (r *Router) closeRetiredLedgers(now monotonic.Time) {
	r.hosted = slices.DeleteFunc(r.hosted, func(hosted *hostedLedger) bool {
		if !hosted.replica.IsRetired() || hosted.pins.Len() > 0 || slices.Contains(r.config.Directory.Get(hosted.site).Voters, r.getOwnVoter()) {
			return false
		}
		r.config.Pool.Update(now, &hosted.voterSet, nil)
		if err := hosted.replica.Close(); err != nil {
			r.config.Logger.Warn("cannot close the replica of a former voter", "ledger", hosted.site, "error", err)
		}
		return true
	})
}

// openReplica is ledger.OpenReplica, but fails while the disk does. A failed read would otherwise make the files count as damaged.
func (r *Router) openReplica(now monotonic.Time, config ledger.ReplicaConfig) (replica *ledger.Replica, err error) {
	if !r.isRunning {
		return ledger.OpenReplica(now, config)
	}
	diskErr := r.openAttempts.RunAttempt(now, config.FS, func(guarded store.FS) {
		config.FS = guarded
		replica, err = ledger.OpenReplica(now, config)
	})
	if diskErr == nil {
		return replica, err
	}
	r.openRetryAt = now.Add(openRetryInterval)
	if err == nil {
		return nil, errors.Join(diskErr, replica.Close())
	}
	return nil, diskErr
}

// isCountingReferences reports whether a replica has yet to retain some of its payloads.
func (r *Router) isCountingReferences() bool {
	return slices.ContainsFunc(r.hosted, func(hosted *hostedLedger) bool {
		return hosted.awaitsStoredPayloads || hosted.replica.IsCountingReferences()
	})
}

func (r *Router) getOwnVoter() roster.Voter {
	return roster.Voter{Site: r.config.Self.Site, Index: r.config.Self.Index}
}

func (r *Router) findHosted(site string) *hostedLedger {
	for _, hosted := range r.hosted {
		if hosted.site == site {
			return hosted
		}
	}
	return nil
}

// FindReplica returns this node's replica of the ledger of site, or nil.
func (r *Router) FindReplica(site string) *ledger.Replica {
	if hosted := r.findHosted(site); hosted != nil {
		return hosted.replica
	}
	return nil
}

// TakeChangedFeeds returns the feeds that the hosted ledgers have changed since
// the last call. The slice is valid until a ledger runs again.
func (r *Router) TakeChangedFeeds() []wire.FeedKey {
	changed := r.changedFeeds
	r.changedFeeds = changed[:0]
	return changed
}

func (h *hostedLedger) advanceReplica(now monotonic.Time) monotonic.Time {
	h.applyLocalHealth(now)
	if payloads := h.router.config.Payloads.Store(); h.awaitsStoredPayloads && !payloads.IsLoading() {
		h.awaitsStoredPayloads = false
		h.pinStoredPayloads(now, payloads.ListUnreferenced())
	}
	deadline := h.replica.Advance(now)
	// While the replica counts, it may yet find that the payload of an applied entry is missing.
	if h.replica.IsCountingReferences() {
		h.holdings.setAppliedIndex(0)
	} else {
		h.holdings.setAppliedIndex(h.replica.AppliedIndex())
	}
	if current := h.replica.Roster(); current != h.roster && current != nil {
		h.roster = current
		h.router.config.Directory.Update(current)
	}
	leadership := wire.Leadership{Site: h.site}
	if h.replica.IsLeader() {
		_, leadership.Term = h.replica.Leader()
		leadership.IsLeader = true
	}
	if leadership != h.announced {
		h.announced, h.router.needsRoutes = leadership, true
		for _, neighbor := range h.router.peers {
			neighbor.link.Send(link.Control, leadership.Append(nil))
		}
	}
	return deadline
}

func (h *hostedLedger) syncVotersAndRosters(now monotonic.Time) {
	directory := h.router.config.Directory
	h.router.config.Pool.Update(now, &h.voterSet, directory.ListGateways(h.router.listVoters(h.site)))
	if !h.importTimer.IsDue(now, importInterval) {
		return
	}
	h.replica.ObserveHistory(now, directory.GetLatestHistory(h.site))
	for _, gossiped := range directory.Rosters() {
		h.replica.ImportRoster(now, gossiped)
	}
	for _, imported := range h.replica.Rosters() {
		directory.Update(imported)
	}
}

func (h *hostedLedger) SendToVoter(name string, isBulk bool, data []byte) {
	class := link.Control
	if isBulk {
		class = link.Promoted // A quorum may wait for a snapshot, which must therefore precede the voter's backlog of payloads.
	}
	if voter := h.router.config.Pool.Find(name); voter != nil && voter.QueuedBytes(class) < maxQueuedBytes {
		h.router.sendEnvelope(voter, class, wire.TypeRaft, wire.Envelope{Site: h.site, Body: data})
	}
}

func (h *hostedLedger) RetainPayload(digest message.Digest, size uint32, inline []byte) {
	payloads := h.router.config.Payloads
	blob := payloads.Store().Retain(digest, size)
	h.holdings.addReference(digest)
	if len(inline) == int(size) {
		blob.MarkUrgent() // A snapshot waits for it.
		blob.WriteVerified(inline)
		payloads.NotifyWrite(blob)
		return
	}
	h.holdings.addPayload(blob)
	// Every voter repairs its copy, so that the next loss of a machine is survivable too.
	payloads.Prefetch(blob, wire.FeedKey{Site: h.site, Origin: h.site})
}

// handlePayloadLoss makes each replica that retains blob report its missing bytes.
func (r *Router) handlePayloadLoss(blob *payload.Blob) {
	for _, hosted := range r.hosted {
		hosted.holdings.addLostPayload(blob)
	}
}

// repairLostPayloads must precede updateHoldings.
func (h *hostedLedger) repairLostPayloads() {
	for _, blob := range h.holdings.lost {
		h.router.config.Payloads.Prefetch(blob, wire.FeedKey{Site: h.site, Origin: h.site})
	}
}

func (h *hostedLedger) ReleasePayload(digest message.Digest) {
	h.router.pinForCaptures(h.site, digest)
	h.holdings.removeReference(digest)
	if h.reclaimer.recordRelease(digest) {
		h.router.config.Payloads.Release(h.router.now, digest)
	}
}

func (h *hostedLedger) SyncPayloads(done func(now monotonic.Time, err error)) {
	h.router.config.Payloads.Store().SyncUrgent(done)
}

func (h *hostedLedger) HandleFeedChange(site string) {
	h.router.changedFeeds = append(h.router.changedFeeds, wire.FeedKey{Site: site, Origin: h.site})
}
