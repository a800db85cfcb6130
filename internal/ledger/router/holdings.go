package router

import (
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// maxCheckedPayloadCount bounds the incomplete payloads that one update examines. Pulls run in the same order.
const maxCheckedPayloadCount = 512

// holdingsTracker follows which of the payloads that one replica retains are durable.
type holdingsTracker struct {
	store *payload.Store
	// referenceCounts has the replica's references by the first bytes of the digest. A collision only makes the replica repair another payload too.
	referenceCounts map[uint32]uint32
	// lost has the retained payloads that have become incomplete since the last update.
	lost []*payload.Blob
	// missing has the earlier lost payloads, then those that were incomplete when the replica retained them, in log order. missingBytes is their sum.
	missing      queue.Queue[missingPayload]
	missingBytes uint64
	appliedIndex uint64
	// needsSync means that a payload may be complete without being durable.
	needsSync, isSyncing bool
	completeIndex        uint64
	stallQuery           stallQuery
}

type missingPayload struct {
	blob         *payload.Blob
	missingBytes uint32
	// previousIndex is below the index of the entry that retained blob.
	previousIndex uint64
	// isQueried means that the element precedes the last query of queryStalledPayloads.
	isQueried bool
}

func (t *holdingsTracker) getHoldings() consensus.Holdings {
	return consensus.Holdings{CompleteIndex: t.completeIndex, MissingBytes: t.missingBytes}
}

// addPayload records a retained payload that its log entry does not carry.
func (t *holdingsTracker) addPayload(blob *payload.Blob) {
	if blob.IsComplete() {
		t.needsSync = true
		return
	}
	t.missing.Push(missingPayload{blob: blob, missingBytes: blob.Size(), previousIndex: t.appliedIndex})
	t.missingBytes += uint64(blob.Size())
}

// getDigestPrefix has few enough bits to bound referenceCounts.
func getDigestPrefix(digest message.Digest) uint32 {
	const prefixBits = 18
	return binary.BigEndian.Uint32(digest[:]) >> (32 - prefixBits)
}

func (t *holdingsTracker) addReference(digest message.Digest) {
	if t.referenceCounts == nil {
		t.referenceCounts = map[uint32]uint32{}
	}
	t.referenceCounts[getDigestPrefix(digest)]++
}

func (t *holdingsTracker) removeReference(digest message.Digest) {
	if prefix := getDigestPrefix(digest); t.referenceCounts[prefix] > 1 {
		t.referenceCounts[prefix]--
	} else {
		delete(t.referenceCounts, prefix)
	}
}

// addLostPayload records that blob is no longer complete, if the replica retains it.
func (t *holdingsTracker) addLostPayload(blob *payload.Blob) {
	if t.referenceCounts[getDigestPrefix(blob.Digest())] > 0 {
		t.lost, t.completeIndex = append(t.lost, blob), 0
	}
}

// moveLostPayloads puts them first in missing, because the index of their entries is unknown.
func (t *holdingsTracker) moveLostPayloads() {
	if len(t.lost) == 0 {
		return
	}
	later, isLost := slices.Clone(t.missing.Items()), map[*payload.Blob]bool{}
	t.missing.Drop(len(later))
	for _, blob := range t.lost {
		if !isLost[blob] {
			isLost[blob] = true
			t.missing.Push(missingPayload{blob: blob, missingBytes: blob.MissingBytes()})
			t.missingBytes += uint64(blob.MissingBytes())
		}
	}
	for _, item := range later {
		if isLost[item.blob] {
			t.missingBytes -= uint64(item.missingBytes)
		} else {
			t.missing.Push(item)
		}
	}
	t.lost = nil
}

// setAppliedIndex must follow each Advance of the replica. A lower index begins another history.
func (t *holdingsTracker) setAppliedIndex(index uint64) {
	if index < t.appliedIndex {
		t.completeIndex = 0
		for i := range t.missing.Items() {
			t.missing.Items()[i].previousIndex = 0
		}
	}
	t.appliedIndex = index
}

// updateHoldings advances completeIndex, after a sync if one is needed.
func (t *holdingsTracker) updateHoldings() {
	t.moveLostPayloads()
	t.dropCompletePayloads()
	switch index := t.getStoredIndex(); {
	case t.isSyncing || t.store.Err() != nil:
	case !t.needsSync:
		t.completeIndex = index
	case index > t.completeIndex:
		t.needsSync, t.isSyncing = false, true
		t.store.Sync(func(_ monotonic.Time, err error) {
			t.needsSync, t.isSyncing = t.needsSync || err != nil, false
			if err == nil {
				t.completeIndex = min(index, t.getStoredIndex())
			}
		})
	}
}

// getStoredIndex returns an index such that the payloads of all entries through it are complete.
func (t *holdingsTracker) getStoredIndex() uint64 {
	if len(t.lost) > 0 {
		return 0
	}
	if t.missing.Len() > 0 {
		return t.missing.Items()[0].previousIndex
	}
	return t.appliedIndex
}

func (t *holdingsTracker) dropCompletePayloads() {
	items := t.missing.Items()
	checkedCount, keptCount := 0, 0
	for ; checkedCount < len(items) && keptCount < maxCheckedPayloadCount; checkedCount++ {
		item := items[checkedCount]
		t.missingBytes -= uint64(item.missingBytes)
		if item.blob.IsComplete() || !item.blob.IsRetained() {
			t.needsSync = true
			continue
		}
		item.missingBytes = item.blob.MissingBytes()
		t.missingBytes += uint64(item.missingBytes)
		items[keptCount] = item
		keptCount++
	}
	copy(items[checkedCount-keptCount:], items[:keptCount])
	t.missing.Drop(checkedCount - keptCount)
}
