package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A replica cannot release the references of a page that it cannot read. If such a payload is missing and its message expires,
// no voter sends it any more, and this one would be incomplete until it restarts. It asks the leader with a reclaimQueryMessage instead.

// stallQuery is the state of those queries.
type stallQuery struct {
	timer monotonic.PeriodicTimer
	id    uint64
	// missingBytes is that of the holdings when timer was last due.
	missingBytes uint64
}

// queryStalledPayloads names the first missing payloads to the leader, if no byte has arrived for reclaimInterval.
func (h *hostedLedger) queryStalledPayloads(now monotonic.Time) {
	holdings, state := &h.holdings, &h.holdings.stallQuery
	if !state.timer.IsDue(now, reclaimInterval) {
		return
	}
	isStalled := holdings.missingBytes > 0 && holdings.missingBytes == state.missingBytes
	if state.missingBytes = holdings.missingBytes; !isStalled {
		return
	}
	leader := h.router.FindLeader(now, h.site).Link
	if leader == nil {
		return
	}
	state.id = h.router.config.Random.Uint64()
	query, items := codec.AppendUint([]byte{reclaimQueryMessage}, state.id), holdings.missing.Items()
	for index := range min(len(items), maxCheckedPayloadCount) {
		digest := items[index].blob.Digest()
		query, items[index].isQueried = append(query, digest[:]...), true
	}
	h.SendToVoter(leader.Peer().Name, true, query)
}

// dropUnneededPayloads keeps the elements that follow the query, since a later message may have an equal payload.
func (t *holdingsTracker) dropUnneededPayloads(digests []message.Digest) {
	isUnneeded := map[message.Digest]bool{}
	for _, digest := range digests {
		isUnneeded[digest] = true
	}
	items := slices.Clone(t.missing.Items())
	t.missing.Drop(len(items))
	for _, item := range items {
		if item.isQueried && isUnneeded[item.blob.Digest()] {
			t.missingBytes -= uint64(item.missingBytes)
		} else {
			t.missing.Push(item)
		}
	}
}
