package inbox

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// HandleMessage processes an Offer, offer batch, Gap, Registered or ResultAck from the primary relay,
// with its type byte. It retains nothing of data. An error means that the relay broke the protocol.
func (in *Inbox) HandleMessage(now monotonic.Time, data []byte) error {
	reader := codec.NewReader(data)
	switch messageType := wire.Type(reader.Byte()); messageType {
	case wire.TypeOffer:
		offer := wire.ReadOfferInto(&reader, &in.offers.header)
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("offer: %w", err)
		}
		return in.handleOffer(now, &offer, false)
	case wire.TypeOfferBatch:
		offers, err := wire.ReadOfferBatch(&reader)
		for index := 0; index < len(offers) && err == nil; index++ {
			err = in.handleOffer(now, &offers[index], true)
		}
		if err != nil {
			return fmt.Errorf("offer batch: %w", err)
		}
		return nil
	case wire.TypeGap:
		gap := wire.ReadGap(&reader)
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("gap: %w", err)
		}
		return in.handleGap(now, gap)
	case wire.TypeRegistered:
		registered := wire.ReadRegistered(&reader)
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("registered: %w", err)
		}
		in.uplink.handleRegistered(now, registered)
		return nil
	case wire.TypeResultAck:
		return wire.Handle(data, message.ReadID, in.results.handleAck)
	case wire.TypeDeltaOffer:
		return wire.Handle(data, wire.ReadDeltaOffer, func(offer wire.DeltaOffer) error {
			in.handleDeltaOffer(now, offer)
			return nil
		})
	default:
		return fmt.Errorf("message type %d is not for an inbox", messageType)
	}
}

// handleOffer lets a burst postpone its sync unless isBatched: the relay waits for the receipts of a backlog.
func (in *Inbox) handleOffer(now monotonic.Time, offer *wire.Offer, isBatched bool) error {
	if err := in.offers.validateOffer(offer); err != nil {
		return err
	}
	header := offer.Header
	if offer.Encoding != wire.Absent {
		in.counters.PayloadBytes += uint64(header.Size)
	}
	syncAt, earlierSyncs := now, in.syncs
	if offer.More {
		syncAt = now.Add(moreOffersDelay)
	}
	var err error
	s := in.streams.findStream(header.ID.Sender)
	hasNoSuccessor := s == nil || len(s.pending) == 0
	switch {
	case s != nil && !s.isNeeded(header.ID.Serial, offer.Previous):
		in.transfers.repeatWant(s, header.ID.Serial)
		in.uplink.repeatClaim(s, header.ID.Serial)
	case in.admission.admitEntry(s, header.ID.Serial, header.Priority == message.Safety):
		err = in.acceptOffer(now, s, offer, isBatched, syncAt)
		in.advanceStream(now, s)
	}
	if in.syncs.dueAt != monotonic.Never {
		in.syncs.requestSync(syncAt)
		// A safety message of the same sender may have waited for this one.
		if !isBatched && offer.More && header.Priority == message.Normal && offer.Encoding != wire.Absent && hasNoSuccessor {
			in.syncs.continueBurst(now, earlierSyncs)
		}
	}
	if !offer.More {
		in.transfers.deleteAbandonedPayloads(now)
	}
	return err
}

func (in *Inbox) acceptOffer(now monotonic.Time, s *stream, offer *wire.Offer, isBatched bool, syncAt monotonic.Time) error {
	header := offer.Header
	if reason, detail := in.offers.findRefusal(header, s.role); detail != "" {
		in.resolver.addGap(s, newRefusal(header.ID, offer.Previous, reason, detail))
		return nil
	}
	added := &entry{serial: header.ID.Serial, previous: offer.Previous, isSafety: header.Priority == message.Safety}
	if inline, isPresent := in.offers.extractPayload(offer, isBatched); isPresent {
		in.counters.DistinctPayloadBytes += uint64(len(inline))
		in.resolver.addPending(s, added)
		in.writer.completeMessage(s, added, header, inline, syncAt)
		return nil
	}
	added.blob = in.payloads.Retain(header.Digest, header.Size)
	if added.blob.Size() != header.Size {
		in.payloads.Release(now, header.Digest)
		return fmt.Errorf("offer %s has size %d, but the payload with its digest has %d bytes", header.ID, header.Size, added.blob.Size())
	}
	added.arrival = &arrival{stream: s, header: new(*header)}
	in.resolver.addPending(s, added)
	return nil
}

func (in *Inbox) handleGap(now monotonic.Time, gap wire.Gap) error {
	gap.First = max(gap.First, 1)
	if err := validateOrder(gap.Sender, gap.Previous, getGapEnd(&gap)); err != nil {
		return err
	}
	if gap.Reason == wire.GapExpired && gap.Detail == wire.PurgedDetail {
		if s := in.streams.activateStream(gap.Sender); s != nil {
			s.dropPurgedRuns(&gap)
		}
		return nil
	}
	if gap.Reason == wire.GapExpired && gap.Detail == wire.UnretainedDetail {
		// An answer for a later position predates a further rewind.
		if s := in.streams.bySender[gap.Sender]; s != nil && !gap.Previous.After(s.getResolved()) {
			s.unretainedSafety = getGapEnd(&gap)
		}
		return nil
	}
	s := in.streams.findStream(gap.Sender)
	if s != nil {
		in.uplink.repeatClaim(s, getGapEnd(&gap))
		in.reclaimForGap(now, s, &gap)
		if s.refetch != nil && gap.Reason == wire.GapExpired && !getGapStart(&gap).After(s.getResolved()) {
			in.resolver.addGap(&s.refetch.queue, gap)
			in.refetches.advanceRefetch(now, s.refetch)
		}
	}
	// A gap may be all that blocks a safety message, so it is admitted like one.
	if (s == nil || getGapEnd(&gap).After(s.getResolved())) && in.admission.admitEntry(s, getGapEnd(&gap), true) {
		in.resolver.addGap(s, gap)
		in.advanceStream(now, s)
	}
	if in.syncs.dueAt != monotonic.Never {
		in.syncs.requestSync(now)
	}
	return nil
}
