package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// deltaTransfer gets a payload as its difference from a base. It writes the same blob as a whole transfer would,
// so the message is complete only once the canonical digest matches. After any failure, the device fetches what is missing.
type deltaTransfer struct {
	base message.Digest
	// blob has the delta. It is nil until the relay has offered one, and is retained from then on.
	blob      *payload.Blob
	offeredAt monotonic.Time
	// filler is nil until blob is complete.
	filler *payload.Filler
}

// SetPayloadDeltas precedes an Attach. isAccepted means that the relay takes wire.DeltaWant.
func (in *Inbox) SetPayloadDeltas(isAccepted bool) { in.transfers.acceptsDeltas = isAccepted }

// chooseDelta returns nil if the transfer of e fetches the payload itself.
func (t *transferTable) chooseDelta(e *entry) *deltaTransfer {
	if !t.acceptsDeltas || e.arrival.needsWholePayload || e.blob.MissingBytes() <= e.blob.Size()/2 {
		return nil
	}
	if base := t.bases.findBase(e.arrival.header); base != nil {
		return &deltaTransfer{base: base.Digest()}
	}
	return nil
}

func (t *transferTable) sendDeltaWant(e *entry) {
	state := e.arrival.delta
	want := wire.DeltaWant{Want: wire.Want{Transfer: e.arrival.transferID, ID: e.arrival.header.ID}, Base: state.base}
	if state.blob != nil {
		if want.Ranges = listWantedRanges(state.blob); len(want.Ranges) == 0 {
			return
		}
		e.arrival.lossCount = state.blob.LossCount()
	}
	t.uplink.sendMessage(want.Append(t.uplink.scratch[:0]), false)
}

func (in *Inbox) handleDeltaOffer(now monotonic.Time, offer wire.DeltaOffer) {
	fetched := in.transfers.byID[offer.Transfer]
	if fetched == nil || fetched.arrival.delta == nil {
		return
	}
	state := fetched.arrival.delta
	if state.blob == nil && offer.Delta.Size > 0 && offer.Delta.Size < fetched.blob.Size() {
		state.blob, state.offeredAt = in.payloads.Retain(offer.Delta.Digest, offer.Delta.Size), now
		in.transfers.sendDeltaWant(fetched)
		in.startRebuild(now, fetched)
	} else if state.filler == nil && (state.blob == nil || state.blob.Digest() != offer.Delta.Digest) {
		in.abandonDelta(now, fetched)
	}
}

func (in *Inbox) handleDeltaChunk(now monotonic.Time, fetched *entry, offset uint64, data []byte) {
	blob := fetched.arrival.delta.blob
	if blob == nil || offset >= uint64(blob.Size()) || !in.admission.admitBytes(false) {
		return
	}
	in.counters.DistinctPayloadBytes += uint64(blob.Write(uint32(offset), data))
	if blob.LossCount() != fetched.arrival.lossCount {
		in.abandonDelta(now, fetched)
		return
	}
	in.startRebuild(now, fetched)
}

// startRebuild does nothing until the delta is complete.
func (in *Inbox) startRebuild(now monotonic.Time, fetched *entry) {
	state := fetched.arrival.delta
	if state.filler != nil || !state.blob.IsComplete() {
		return
	}
	if base := in.payloads.Find(state.base); base != nil && base.IsComplete() {
		state.filler = payload.NewRebuilder(fetched.blob, base, state.blob)
		in.transfers.rebuilds = append(in.transfers.rebuilds, fetched)
	} else {
		in.abandonDelta(now, fetched)
	}
}

// advanceRebuilds runs one rebuild at a time, and only while the write buffer has room. That bounds the memory.
func (in *Inbox) advanceRebuilds(now monotonic.Time) {
	for len(in.transfers.rebuilds) > 0 && in.log.Err() == nil && in.log.GetSpaceError() == nil && !in.IsCongested() {
		rebuilt := in.transfers.rebuilds[0]
		filler := rebuilt.arrival.delta.filler
		if rebuilt.blob.IsComplete() {
			in.counters.RebuildCount++
			in.transfers.closeTransfer(rebuilt)
			in.advanceStream(now, rebuilt.arrival.stream)
			continue
		}
		if filler.StartStep(in.config.Submit, func(monotonic.Time) {}); filler.Err() == nil {
			return
		}
		in.counters.FailedRebuildCount++
		in.config.Logger.Warn("cannot rebuild a payload from its delta; fetching all of it", "id", rebuilt.arrival.header.ID, "error", filler.Err())
		in.abandonDelta(now, rebuilt)
	}
}

func (in *Inbox) abandonDelta(now monotonic.Time, fetched *entry) {
	fetched.arrival.needsWholePayload = true
	in.transfers.cancelTransfer(fetched)
	in.advanceStream(now, fetched.arrival.stream)
}

// closeDelta keeps the delta of an interrupted transfer, which another relay can resume.
func (t *transferTable) closeDelta(e *entry) {
	state := e.arrival.delta
	if state == nil {
		return
	}
	e.arrival.delta = nil
	if state.filler != nil {
		state.filler.Close()
		t.rebuilds = slices.DeleteFunc(t.rebuilds, func(other *entry) bool { return other == e })
	}
	switch {
	case state.blob == nil:
	case e.blob.IsComplete() || e.arrival.needsWholePayload:
		t.payloads.Delete(state.blob.Digest())
	default:
		t.payloads.Release(state.offeredAt, state.blob.Digest())
	}
}
