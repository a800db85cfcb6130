package router

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

const (
	// pinDuration exceeds the time from a voter's confirmation of a payload to the commit of its message.
	pinDuration = 2 * confirmationLifetime
	// maxStagingLag is how long a replica may be behind its leader and still stage payloads. It bounds the pins.
	maxStagingLag = 30 * time.Second
)

// pin is a reference to a large payload that a committed entry may need, although this replica has not applied that entry.
// The store's grace period cannot replace it: a power cut, a partition or a snapshot transfer may last for any time.
type pin struct {
	blob     *payload.Blob
	pinnedAt monotonic.Time
	// isStaged means that this run stored blob for a publish. If no message retains it by the end of the pin, it needs no grace period.
	isStaged bool
}

func (h *hostedLedger) pinPayload(now monotonic.Time, blob *payload.Blob, isStaged bool) {
	h.pins.Push(pin{blob: h.router.config.Payloads.Store().Retain(blob.Digest(), blob.Size()), pinnedAt: now, isStaged: isStaged})
}

// pinStoredPayloads pins what an earlier run may have confirmed.
func (h *hostedLedger) pinStoredPayloads(now monotonic.Time, blobs []*payload.Blob) {
	for _, blob := range blobs {
		if blob.Size() > ledger.MaxInlinePayload && blob.IsComplete() {
			h.pinPayload(now, blob, false)
		}
	}
}

// releasePins drops the pins whose entries the replica has applied, if they exist, and all pins of a former voter.
func (h *hostedLedger) releasePins(now monotonic.Time) {
	if h.replica.GetProgress(now).IsCurrent {
		h.currentAt = now
	}
	isVoter := slices.Contains(h.router.config.Directory.Get(h.site).Voters, h.router.getOwnVoter())
	for h.pins.Len() > 0 && (!isVoter || h.currentAt.Sub(h.pins.Items()[0].pinnedAt) > pinDuration) {
		if ended := h.pins.Pop(); isVoter && ended.isStaged {
			h.router.config.Payloads.Delete(ended.blob.Digest())
		} else {
			h.router.config.Payloads.Release(now, ended.blob.Digest())
		}
	}
}
