package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// pin is a reference to a large payload that a committed entry may need, although this replica has not applied that entry.
// The store's grace period cannot replace it: a power cut, a partition or a snapshot transfer may last for any time.
type pin struct {
	blob     *payload.Blob
	pinnedAt monotonic.Time
	// isStaged means that this run stored blob for a publish. If no message retains it by the end of the pin, it needs no grace period.
	isStaged bool
}

// proposalHorizon finds a time such that the replica has applied every entry that was proposed before it.
// Being current does not show that: the log may have uncommitted entries, and after a pause the node's view is old.
type proposalHorizon struct {
	appliedUntil monotonic.Time
	// lastIndex was the end of the log at checkpointAt, which followed previousCheckpointAt.
	previousCheckpointAt, checkpointAt monotonic.Time
	lastIndex                          uint64
}

// observeLog must be called only while the replica is current.
func (p *proposalHorizon) observeLog(now monotonic.Time, appliedIndex, lastIndex uint64) {
	if now.Sub(p.checkpointAt) >= checkpointInterval && appliedIndex >= min(p.lastIndex, lastIndex) {
		*p = proposalHorizon{appliedUntil: p.previousCheckpointAt, previousCheckpointAt: p.checkpointAt, checkpointAt: now, lastIndex: lastIndex}
	}
}

func (h *hostedLedger) pinPayload(now monotonic.Time, blob *payload.Blob, isStaged bool) {
	h.pins.Push(pin{blob: h.router.config.Payloads.Store().Retain(blob.Digest(), blob.Size()), pinnedAt: now, isStaged: isStaged})
}

// pinStoredPayloads pins what an earlier run may have confirmed.
func (h *hostedLedger) pinStoredPayloads(now monotonic.Time, blobs []*payload.Blob) {
	for _, blob := range blobs {
		if blob.Size() > protocol.MaxInlinePayload && blob.IsComplete() {
			h.pinPayload(now, blob, false)
		}
	}
}

// releasePins drops the pins whose entries the replica has applied, if they exist, and all pins of a former voter.
func (h *hostedLedger) releasePins(now monotonic.Time) {
	if progress := h.replica.GetProgress(now); progress.IsCurrent {
		h.currentAt = now
		h.horizon.observeLog(now, h.replica.AppliedIndex(), progress.LastIndex)
	}
	isVoter := slices.Contains(h.router.config.Directory.Get(h.site).Voters, h.router.getOwnVoter())
	for h.pins.Len() > 0 && (!isVoter || h.horizon.appliedUntil.Sub(h.pins.Items()[0].pinnedAt) > pinDuration) {
		if ended := h.pins.Pop(); isVoter && ended.isStaged {
			h.router.config.Payloads.Delete(ended.blob.Digest())
		} else {
			h.router.config.Payloads.Release(now, ended.blob.Digest())
		}
	}
}
