package inbox

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/codec"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/wire"
)

// maxInlineBytes bounds a payload that comes with its offer, after decompression.
const maxInlineBytes = 1 << 20

// HandleMessage processes an Offer, Gap or Registered from the primary relay,
// with its type byte. It retains nothing of data. An error means that the relay broke the protocol.
func (in *Inbox) HandleMessage(now monotonic.Time, data []byte) error {
	reader := codec.NewReader(data)
	switch messageType := wire.Type(reader.Byte()); messageType {
	case wire.TypeOffer:
		offer := wire.ReadOfferInto(&reader, &in.offerHeader)
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("offer: %w", err)
		}
		return in.handleOffer(now, &offer)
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
		in.handleRegistered(now, registered)
		return nil
	default:
		return fmt.Errorf("message type %d is not for an inbox", messageType)
	}
}

func validateOrder(sender message.Sender, previous, serial message.Serial) error {
	if serial.Sequence == 0 || !serial.After(previous) {
		return fmt.Errorf("serial %v of sender %q must have a positive sequence and follow its predecessor %v", serial, sender, previous)
	}
	return nil
}

func (in *Inbox) validateOffer(offer *wire.Offer) error {
	header := offer.Header
	switch {
	case offer.Encoding == wire.Zstd && in.config.Capabilities.MaxFormat < message.FormatV2:
		return fmt.Errorf("offer %s is compressed, which wire format v%d does not allow", header.ID, in.config.Capabilities.MaxFormat)
	case offer.Encoding != wire.Absent && header.Size > maxInlineBytes:
		return fmt.Errorf("offer %s has an inline payload of %d bytes; the limit is %d", header.ID, header.Size, maxInlineBytes)
	case header.Size == 0 && header.Digest != message.ComputeDigest(nil):
		return fmt.Errorf("offer %s has size 0 and the digest %s of another payload", header.ID, header.Digest)
	}
	return validateOrder(header.ID.Sender, offer.Previous, header.ID.Serial)
}

func (in *Inbox) handleOffer(now monotonic.Time, offer *wire.Offer) error {
	if err := in.validateOffer(offer); err != nil {
		return err
	}
	header := offer.Header
	if offer.Encoding != wire.Absent {
		in.counters.PayloadBytes += uint64(header.Size)
	}
	syncAt := now
	if offer.More {
		syncAt = now.Add(moreOffersDelay)
	}
	var err error
	switch s := in.findStream(header.ID.Sender); {
	case s != nil && !s.isNeeded(header.ID.Serial, offer.Previous):
		in.repeatWant(s, header.ID.Serial)
		in.repeatClaim(s, header.ID.Serial)
	case in.admitEntry(s, header.ID.Serial, header.Priority == message.Safety):
		err = in.acceptOffer(now, s, offer, syncAt)
		in.advanceStream(now, s)
	}
	if in.syncAt != monotonic.Never {
		in.requestSync(syncAt)
	}
	if !offer.More {
		in.deleteAbandonedPayloads(now)
	}
	return err
}

func (in *Inbox) acceptOffer(now monotonic.Time, s *stream, offer *wire.Offer, syncAt monotonic.Time) error {
	header := offer.Header
	if reason, detail := in.findRefusal(header); detail != "" {
		in.addGap(s, newRefusal(header.ID, offer.Previous, reason, detail))
		return nil
	}
	added := &entry{serial: header.ID.Serial, previous: offer.Previous, isSafety: header.Priority == message.Safety}
	if inline, isPresent := in.extractPayload(offer); isPresent {
		in.counters.DistinctPayloadBytes += uint64(len(inline))
		in.addPending(s, added)
		in.completeMessage(s, added, header, inline, syncAt)
		return nil
	}
	added.blob = in.payloads.Retain(header.Digest, header.Size)
	if added.blob.Size() != header.Size {
		in.payloads.Release(now, header.Digest)
		return fmt.Errorf("offer %s has size %d, but the payload with its digest has %d bytes", header.ID, header.Size, added.blob.Size())
	}
	added.arrival = &arrival{stream: s, header: new(*header)}
	in.addPending(s, added)
	return nil
}

// findRefusal checks what a relay checks before it sends an offer. The detail is empty if the message is usable.
func (in *Inbox) findRefusal(header *message.Header) (reason wire.GapReason, detail string) {
	capabilities := &in.config.Capabilities
	if header.MinFormat > max(capabilities.MaxFormat, message.FormatV1) {
		return wire.GapFormat, fmt.Sprintf("message needs wire format v%d; the device has v%d", header.MinFormat, capabilities.MaxFormat)
	}
	if !capabilities.AcceptsContentType(header.ContentType) && header.ID.Sender != in.zones.stateSender {
		return wire.GapContentType, fmt.Sprintf("content type %q is not accepted", header.ContentType)
	}
	return reason, ""
}

// extractPayload returns the verified payload of an offer. One that is absent or damaged has to be fetched.
func (in *Inbox) extractPayload(offer *wire.Offer) (inline []byte, isPresent bool) {
	header := offer.Header
	if header.Size == 0 || offer.Encoding == wire.Absent {
		return nil, header.Size == 0
	}
	var err error
	if inline = offer.Payload; offer.Encoding == wire.Zstd {
		inline, err = in.decompressPayload(inline, header.Size)
	}
	if err != nil || len(inline) != int(header.Size) || message.ComputeDigest(inline) != header.Digest {
		in.config.Logger.Warn("inline payload does not match its header; fetching it", "id", header.ID, "error", err)
		return nil, false
	}
	return inline, true
}

// decompressPayload decodes a zstd frame of at most size bytes. The result is valid until the next call. Most devices never need the decoder.
func (in *Inbox) decompressPayload(frame []byte, size uint32) (_ []byte, err error) {
	if in.decompressor == nil {
		in.decompressor, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(8*maxInlineBytes))
		if err != nil {
			return nil, err
		}
	}
	in.decompressed = slices.Grow(in.decompressed[:0], int(size))
	return in.decompressor.DecodeAll(frame, in.decompressed[:0:size])
}

func (in *Inbox) handleGap(now monotonic.Time, gap wire.Gap) error {
	gap.First = max(gap.First, 1)
	if err := validateOrder(gap.Sender, gap.Previous, getGapEnd(&gap)); err != nil {
		return err
	}
	s := in.findStream(gap.Sender)
	if s != nil {
		in.repeatClaim(s, getGapEnd(&gap))
		if s.refetch != nil && gap.Reason == wire.GapExpired && !getGapStart(&gap).After(s.getResolved()) {
			in.addGap(&s.refetch.queue, gap)
			in.advanceRefetch(now, s.refetch)
		}
	}
	// A gap may be all that blocks a safety message, so it is admitted like one.
	if (s == nil || getGapEnd(&gap).After(s.getResolved())) && in.admitEntry(s, getGapEnd(&gap), true) {
		in.addGap(s, gap)
		in.advanceStream(now, s)
	}
	if in.syncAt != monotonic.Never {
		in.requestSync(now)
	}
	return nil
}
