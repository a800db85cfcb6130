package inbox

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	maxTransfersPerSender = 8
	minOpenTransferBytes  = 1 << 20
	// maxSmallTransfersPerSender is the limit for a payload of one block. One sender's backlog can then fill the link.
	maxSmallTransfersPerSender = 32
	// maxRangesPerWant keeps a Want small. The last range then includes stored bytes.
	maxRangesPerWant = 64
)

// transferTable requests the payloads that offers left out.
type transferTable struct {
	config   *Config
	streams  *streamTable
	uplink   *uplink
	payloads *payload.Table
	bases    *baseTable
	space    spaceLimit

	// acceptsDeltas means that the relay takes wire.DeltaWant. rebuilds has the entries whose delta is complete, oldest first.
	acceptsDeltas bool
	rebuilds      []*entry
	// byID maps the ID of each open Want to its entry.
	byID   map[uint64]*entry
	lastID uint64
	// orphans are the payloads of corrupt messages. Their intact extents are used again.
	orphans []message.Digest
}

// startTransfers sends a Want for the oldest messages that lack their payload.
func (t *transferTable) startTransfers(log *store.Log, s *stream) {
	if t.uplink.send == nil || t.uplink.mustReattach {
		return
	}
	for _, candidate := range s.pending {
		if candidate.isFetching() && candidate.arrival.transferID == 0 {
			if s.openTransferCount >= t.getTransferLimit(candidate.blob.Size()) {
				return
			}
			if !t.space.admitTransfer(log, s, candidate) {
				return
			}
			t.openTransfer(candidate)
		}
	}
}

func (t *transferTable) openTransfer(e *entry) {
	t.lastID += 2 // The link uses the odd ones for unordered messages.
	t.byID[t.lastID], e.arrival.transferID = e, t.lastID
	e.arrival.stream.openTransferCount++
	e.arrival.delta = t.chooseDelta(e)
	t.sendWant(e)
}

// getTransferLimit allows about one second of the link. Concurrent large transfers would all finish late, and fill the disk meanwhile.
func (t *transferTable) getTransferLimit(payloadBytes uint32) int {
	if payloadBytes <= blockBytes {
		return maxSmallTransfersPerSender
	}
	return min(max(t.config.scaleWithRate(1, minOpenTransferBytes, math.MaxInt32)/int(payloadBytes), 1), maxTransfersPerSender)
}

func listWantedRanges(blob *payload.Blob) []wire.ByteRange {
	ranges := blob.GetMissingRanges()
	if len(ranges) > maxRangesPerWant {
		ranges[maxRangesPerWant-1].End = ranges[len(ranges)-1].End
		ranges = ranges[:maxRangesPerWant]
	}
	return ranges
}

func (t *transferTable) sendWant(e *entry) {
	if e.arrival.delta != nil {
		t.sendDeltaWant(e)
		return
	}
	e.arrival.lossCount = e.blob.LossCount()
	want := wire.Want{Transfer: e.arrival.transferID, ID: e.arrival.header.ID, Ranges: listWantedRanges(e.blob)}
	t.uplink.sendMessage(want.Append(t.uplink.scratch[:0]), e.isSafety)
}

// repeatWant answers a repeated offer. The first one may have crossed an
// Attach, in which case the relay did not know the message when the Want arrived.
func (t *transferTable) repeatWant(s *stream, serial message.Serial) {
	if index, isKnown := searchEntries(s.pending, serial); isKnown {
		if offered := s.pending[index]; offered.arrival != nil && offered.arrival.transferID != 0 && !offered.blob.IsComplete() {
			t.sendWant(offered)
		}
	}
}

// closeTransfer ignores further chunks for the entry, and frees its slot.
func (t *transferTable) closeTransfer(e *entry) {
	if state := e.arrival; state.transferID != 0 {
		t.closeDelta(e)
		delete(t.byID, state.transferID)
		state.transferID = 0
		state.stream.openTransferCount--
	}
}

// cancelTransfer is closeTransfer for a transfer that the relay may still be sending.
func (t *transferTable) cancelTransfer(e *entry) {
	if state := e.arrival; state.transferID != 0 {
		want := wire.Want{Transfer: state.transferID, ID: state.header.ID}
		t.uplink.sendMessage(want.Append(t.uplink.scratch[:0]), e.isSafety)
		t.closeTransfer(e)
	}
}

// HandleChunk stores payload bytes that answer a Want. It retains nothing of data.
func (in *Inbox) HandleChunk(now monotonic.Time, transfer, offset uint64, data []byte) {
	in.counters.PayloadBytes += uint64(len(data))
	fetched := in.transfers.byID[transfer]
	if fetched != nil && fetched.arrival.delta != nil {
		in.handleDeltaChunk(now, fetched, offset, data)
		return
	}
	if fetched == nil || offset >= uint64(fetched.blob.Size()) || !in.admitChunk(fetched) {
		return
	}
	newBytes := fetched.blob.Write(uint32(offset), data)
	in.counters.DistinctPayloadBytes += uint64(newBytes)
	if parent := fetched.arrival.stream.parent; parent != nil {
		parent.refetch.noteProgress(now)
	}
	switch {
	case fetched.blob.IsComplete():
		if newBytes > 0 { // Otherwise another transfer of the same payload was faster, and this one gets cancelled.
			in.transfers.closeTransfer(fetched)
		}
		in.advanceStream(now, fetched.arrival.stream)
	case fetched.blob.LossCount() != fetched.arrival.lossCount:
		// A new ID keeps the old transfer's chunks out of the second attempt.
		in.transfers.cancelTransfer(fetched)
		in.advanceStream(now, fetched.arrival.stream)
	}
}

// forgetOffers drops what the next relay will offer again. Partial payloads stay for resumption.
func (t *transferTable) forgetOffers(now monotonic.Time) {
	for _, digest := range t.orphans {
		t.payloads.Release(now, digest)
	}
	t.orphans = nil
	for _, s := range t.streams.list {
		s.gaps = nil
		t.forgetTransfers(now, s, func(*entry) bool { return true })
	}
}

// forgetTransfers drops the selected messages of s that lack their payload.
func (t *transferTable) forgetTransfers(now monotonic.Time, s *stream, isSelected func(*entry) bool) {
	s.pending = slices.DeleteFunc(s.pending, func(candidate *entry) bool {
		if !candidate.isFetching() || !isSelected(candidate) {
			return false
		}
		t.closeTransfer(candidate)
		t.payloads.Release(now, candidate.blob.Digest())
		return true
	})
}

// deleteAbandonedPayloads is called for the last offer of a burst. If the link has no other work, the relay has offered
// every message that it retains, so no transfer will resume the partial payloads that are still unreferenced.
func (t *transferTable) deleteAbandonedPayloads(now monotonic.Time) {
	if len(t.byID) == 0 && now.Sub(t.uplink.attachedAt) >= reofferTimeout {
		t.payloads.DeleteUnreferenced()
	}
}

// refetchPayload handles a payload that became corrupt before it was decoded.
// The relay may have changed since the offer, so it has to offer the message again.
func (t *transferTable) refetchPayload(e *entry) {
	e.arrival.phase, t.uplink.mustReattach = phaseFetching, true
}
