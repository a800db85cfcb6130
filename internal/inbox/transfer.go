package inbox

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/wire"
)

const (
	maxTransfersPerSender = 8
	minOpenTransferBytes  = 1 << 20
	// maxSmallTransfersPerSender is the limit for a payload of one block. One sender's backlog can then fill the link.
	maxSmallTransfersPerSender = 32
	// maxRangesPerWant keeps a Want small. The last range then includes stored bytes.
	maxRangesPerWant = 64
)

// startTransfers sends a Want for the oldest messages that lack their payload.
func (in *Inbox) startTransfers(s *stream) {
	if in.uplink.send == nil || in.uplink.mustReattach {
		return
	}
	for _, candidate := range s.pending {
		if candidate.isFetching() && candidate.arrival.transferID == 0 {
			if s.openTransferCount >= in.getTransferLimit(candidate.blob.Size()) {
				return
			}
			in.openTransfer(candidate)
		}
	}
}

func (in *Inbox) openTransfer(fetched *entry) {
	in.lastTransferID++
	in.transfers[in.lastTransferID], fetched.arrival.transferID = fetched, in.lastTransferID
	fetched.arrival.stream.openTransferCount++
	in.sendWant(fetched)
}

// getTransferLimit allows about one second of the link. Concurrent large transfers would all finish late, and fill the disk meanwhile.
func (in *Inbox) getTransferLimit(payloadBytes uint32) int {
	if payloadBytes <= blockBytes {
		return maxSmallTransfersPerSender
	}
	return min(max(in.config.scaleWithRate(1, minOpenTransferBytes, math.MaxInt32)/int(payloadBytes), 1), maxTransfersPerSender)
}

func (in *Inbox) sendWant(fetched *entry) {
	ranges := fetched.blob.GetMissingRanges()
	if len(ranges) > maxRangesPerWant {
		ranges[maxRangesPerWant-1].End = ranges[len(ranges)-1].End
		ranges = ranges[:maxRangesPerWant]
	}
	fetched.arrival.lossCount = fetched.blob.LossCount()
	want := wire.Want{Transfer: fetched.arrival.transferID, ID: fetched.arrival.header.ID, Ranges: ranges}
	in.sendMessage(want.Append(in.scratch[:0]), fetched.isSafety)
}

// repeatWant answers a repeated offer. The first one may have crossed an
// Attach, in which case the relay did not know the message when the Want arrived.
func (in *Inbox) repeatWant(s *stream, serial message.Serial) {
	if index, isKnown := searchEntries(s.pending, serial); isKnown {
		if offered := s.pending[index]; offered.arrival != nil && offered.arrival.transferID != 0 && !offered.blob.IsComplete() {
			in.sendWant(offered)
		}
	}
}

// closeTransfer ignores further chunks for the entry, and frees its slot.
func (in *Inbox) closeTransfer(fetched *entry) {
	if state := fetched.arrival; state.transferID != 0 {
		delete(in.transfers, state.transferID)
		state.transferID = 0
		state.stream.openTransferCount--
	}
}

// cancelTransfer is closeTransfer for a transfer that the relay may still be sending.
func (in *Inbox) cancelTransfer(fetched *entry) {
	if state := fetched.arrival; state.transferID != 0 {
		want := wire.Want{Transfer: state.transferID, ID: state.header.ID}
		in.sendMessage(want.Append(in.scratch[:0]), fetched.isSafety)
		in.closeTransfer(fetched)
	}
}

// HandleChunk stores payload bytes that answer a Want. It retains nothing of data.
func (in *Inbox) HandleChunk(now monotonic.Time, transfer, offset uint64, data []byte) {
	in.counters.PayloadBytes += uint64(len(data))
	fetched := in.transfers[transfer]
	if fetched == nil || offset >= uint64(fetched.blob.Size()) || !in.admitBytes(fetched.isSafety) {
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
			in.closeTransfer(fetched)
		}
		in.advanceStream(now, fetched.arrival.stream)
	case fetched.blob.LossCount() != fetched.arrival.lossCount:
		// A new ID keeps the old transfer's chunks out of the second attempt.
		in.cancelTransfer(fetched)
		in.advanceStream(now, fetched.arrival.stream)
	}
}

// forgetOffers drops what the next relay will offer again. Partial payloads stay for resumption.
func (in *Inbox) forgetOffers(now monotonic.Time) {
	for _, digest := range in.uplink.orphans {
		in.payloads.Release(now, digest)
	}
	in.uplink.orphans = nil
	for _, s := range in.streams {
		s.gaps = nil
		s.pending = slices.DeleteFunc(s.pending, func(candidate *entry) bool {
			if !candidate.isFetching() {
				return false
			}
			in.closeTransfer(candidate)
			in.payloads.Release(now, candidate.blob.Digest())
			return true
		})
	}
}

// deleteAbandonedPayloads is called for the last offer of a burst. If the link has no other work, the relay has offered
// every message that it retains, so no transfer will resume the partial payloads that are still unreferenced.
func (in *Inbox) deleteAbandonedPayloads(now monotonic.Time) {
	if len(in.transfers) == 0 && now.Sub(in.uplink.attachedAt) >= reofferTimeout {
		in.payloads.DeleteUnreferenced()
	}
}
