package router

import (
	"maps"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// A voter with a full disk cannot append the entries that would release its payloads. It asks the leader instead.
// Both messages have the ID of the query and then digests.
const (
	reclaimQueryMessage = protocol.FirstHostMessage + iota
	// reclaimAnswerMessage has those digests of the query that no committed message retains.
	reclaimAnswerMessage
	// storeFailureMessage tells the voters that the sender cannot store payloads. It has the ID 0 and no digest.
	storeFailureMessage
	// saturationMessage has that form too. It comes from any gateway of the site that lacks the CPU time for its deliveries.
	saturationMessage
)

const (
	maxReclaimDigestCount = 1 << 14
)

// payloadReclaimer releases the references of a replica before it applies their expiries.
type payloadReclaimer struct {
	timer monotonic.PeriodicTimer
	// unqueried and queried have one digest for each reference. Any release by the replica invalidates them.
	unqueried, queried []message.Digest
	queryID            uint64
	queriedAt          monotonic.Time
	// earlyReleaseCounts has the references that are released, although the replica still counts them.
	earlyReleaseCounts map[message.Digest]int
}

// recordRelease reports whether a reference that the replica releases is still held.
func (r *payloadReclaimer) recordRelease(digest message.Digest) (isHeld bool) {
	r.unqueried, r.queried = nil, nil
	return !decrementCount(r.earlyReleaseCounts, digest)
}

// decrementCount reports whether digest had a count.
func decrementCount(counts map[message.Digest]int, digest message.Digest) bool {
	count := counts[digest]
	if count > 1 {
		counts[digest]--
	} else {
		delete(counts, digest)
	}
	return count > 0
}

// reclaimPayloads sends the next query while the disk keeps the replica from following its leader.
func (h *hostedLedger) reclaimPayloads(now monotonic.Time) {
	h.queryStalledPayloads(now)
	r, payloads := &h.reclaimer, h.router.config.Payloads.Store()
	isBlocked := now.Sub(h.currentAt) > reclaimInterval && (payloads.Err() != nil || h.replica.GetProgress(now).IsStorageFailed)
	if !isBlocked || !r.timer.IsDue(now, reclaimInterval) {
		return
	}
	leader := h.router.FindLeader(now, h.site).Link
	if leader == nil {
		return
	}
	if len(r.unqueried) == 0 {
		releaseCounts := maps.Clone(r.earlyReleaseCounts)
		for _, digest := range h.replica.ListRetainedPayloads() {
			if !decrementCount(releaseCounts, digest) {
				r.unqueried = append(r.unqueried, digest)
			}
		}
	}
	count := min(len(r.unqueried), maxReclaimDigestCount)
	r.queried, r.unqueried, r.queryID, r.queriedAt = r.unqueried[:count], r.unqueried[count:], h.router.config.Random.Uint64(), now
	query := codec.AppendUint([]byte{reclaimQueryMessage}, r.queryID)
	for _, digest := range r.queried {
		query = append(query, digest[:]...)
	}
	for _, held := range h.pins.Items()[:min(h.pins.Len(), maxReclaimDigestCount/2)] {
		digest := held.blob.Digest()
		query = append(query, digest[:]...)
	}
	h.SendToVoter(leader.Peer().Name, true, query)
}

// reportStoreFailure lets the leader show this voter with a failing disk while its Raft log still has space.
// It also decides whether this gateway keeps its devices, which would lose their permits if all their relays reported themselves as stale.
func (h *hostedLedger) reportStoreFailure(now monotonic.Time) {
	if !h.failureReportTimer.IsDue(now, health.HeartbeatInterval) {
		return
	}
	self, hasAlternative := h.router.config.Self, false
	for _, name := range h.router.listVoters(h.site) {
		if voter := h.router.config.Pool.Find(name); voter != nil {
			h.SendToVoter(name, false, codec.AppendUint([]byte{storeFailureMessage}, uint64(0)))
			failedAt, hasFailed := h.storeFailedAt[name]
			isHealthy := voter.IsResponsive() && (!hasFailed || now.Sub(failedAt) > storeFailureLifetime)
			hasAlternative = hasAlternative || isHealthy && voter.Peer().Site == self.Site
		}
	}
	if h.site == self.Site {
		h.router.config.Payloads.Store().IsLastResort = !hasAlternative
	}
}

func (h *hostedLedger) handleReclaimMessage(now monotonic.Time, from string, data []byte) error {
	reader := codec.NewReader(data)
	kind, queryID := reader.Byte(), reader.Uint()
	if kind > saturationMessage {
		return nil // A message of a later version.
	}
	var digests []message.Digest
	for reader.Len() > 0 && reader.Err() == nil {
		digests = append(digests, message.ReadDigest(&reader))
	}
	switch err := reader.Finish(); {
	case err != nil:
		return err
	case kind == saturationMessage:
		h.replica.ObserveSaturation(now, from)
	case kind == storeFailureMessage:
		h.storeFailedAt[from] = now
		h.replica.ObservePayloadStoreFailure(now, from)
	case kind == reclaimQueryMessage:
		h.replica.ConfirmCurrency(now, func(monotonic.Time) { h.answerReclaimQuery(from, queryID, digests) })
	case queryID == h.reclaimer.queryID:
		h.releaseUnneededPayloads(now, digests)
	case queryID == h.holdings.stallQuery.id:
		h.holdings.dropUnneededPayloads(digests)
	}
	return nil
}

func (h *hostedLedger) answerReclaimQuery(voter string, queryID uint64, digests []message.Digest) {
	answer := codec.AppendUint([]byte{reclaimAnswerMessage}, queryID)
	for _, digest := range digests {
		if !h.router.config.Payloads.Store().MayBeRetained(digest) {
			answer = append(answer, digest[:]...)
		}
	}
	h.SendToVoter(voter, true, answer)
}

// releaseUnneededPayloads drops only references from before the query, since a later message may have an equal payload.
func (h *hostedLedger) releaseUnneededPayloads(now monotonic.Time, digests []message.Digest) {
	r, payloads, isUnneeded := &h.reclaimer, h.router.config.Payloads, map[message.Digest]bool{}
	for _, digest := range digests {
		isUnneeded[digest] = true
	}
	if r.earlyReleaseCounts == nil {
		r.earlyReleaseCounts = map[message.Digest]int{}
	}
	for _, digest := range r.queried {
		if isUnneeded[digest] {
			r.earlyReleaseCounts[digest]++
			payloads.Release(now, digest)
		}
	}
	r.queried = nil
	for range h.pins.Len() {
		if held := h.pins.Pop(); isUnneeded[held.blob.Digest()] && r.queriedAt.Sub(held.pinnedAt) > pinDuration {
			payloads.Release(now, held.blob.Digest())
		} else {
			h.pins.Push(held)
		}
	}
	payloads.Store().DeleteUnreferenced()
}
