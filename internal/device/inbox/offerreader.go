package inbox

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// maxInlineBytes bounds a payload that comes with its offer, after decompression.
const maxInlineBytes = 1 << 20

// offerReader checks an offer against the node's capabilities, and extracts its payload.
type offerReader struct {
	config *Config
	zones  *zoneTracker

	decompressor *zstd.Decoder
	// header and decompressed hold the offer that is being handled.
	header       message.Header
	decompressed []byte
}

func validateOrder(sender message.Sender, previous, serial message.Serial) error {
	if serial.Sequence == 0 || !serial.After(previous) {
		return fmt.Errorf("serial %v of sender %q must have a positive sequence and follow its predecessor %v", serial, sender, previous)
	}
	return nil
}

func (o *offerReader) validateOffer(offer *wire.Offer) error {
	header := offer.Header
	switch {
	case offer.Encoding == wire.Zstd && o.config.Capabilities.MaxFormat < message.FormatV2:
		return fmt.Errorf("offer %s is compressed, which wire format v%d does not allow", header.ID, o.config.Capabilities.MaxFormat)
	case offer.Encoding != wire.Absent && header.Size > maxInlineBytes:
		return fmt.Errorf("offer %s has an inline payload of %d bytes; the limit is %d", header.ID, header.Size, maxInlineBytes)
	case header.Size == 0 && header.Digest != message.ComputeDigest(nil):
		return fmt.Errorf("offer %s has size 0 and the digest %s of another payload", header.ID, header.Digest)
	}
	return validateOrder(header.ID.Sender, offer.Previous, header.ID.Serial)
}

// findRefusal checks what a relay checks before it sends an offer. The detail is empty if the message is usable.
func (o *offerReader) findRefusal(header *message.Header, role streamRole) (reason wire.GapReason, detail string) {
	capabilities := &o.config.Capabilities
	if header.MinFormat > max(capabilities.MaxFormat, message.FormatV1) {
		return wire.GapFormat, fmt.Sprintf("message needs wire format v%d; the device has v%d", header.MinFormat, capabilities.MaxFormat)
	}
	if !capabilities.AcceptsContentType(header.ContentType) && role == roleApplication {
		return wire.GapContentType, fmt.Sprintf("content type %q is not accepted", header.ContentType)
	}
	return reason, ""
}

// extractPayload returns the verified payload of an offer. One that is absent or damaged has to be fetched.
// If isBatched, wire.ReadOfferBatch has computed the header's digest from the payload, and verified it.
func (o *offerReader) extractPayload(offer *wire.Offer, isBatched bool) (inline []byte, isPresent bool) {
	header := offer.Header
	if header.Size == 0 || offer.Encoding == wire.Absent {
		return nil, header.Size == 0
	}
	var err error
	inline = offer.Payload
	switch offer.Encoding {
	case wire.Zstd:
		inline, err = o.decompressPayload(inline, header.Size)
	case wire.Delta:
		reader := codec.NewReader(inline)
		if message.ReadSerial(&reader) != o.zones.baseSerial {
			return nil, false // The offer of the base was overtaken or not admitted.
		}
		o.decompressed, err = zonestate.ApplyDelta(o.decompressed[:0], o.zones.base, reader.Rest(), int(header.Size))
		inline = o.decompressed
	default:
	}
	if err != nil || len(inline) != int(header.Size) || !isBatched && message.ComputeDigest(inline) != header.Digest {
		o.config.Logger.Warn("inline payload does not match its header; fetching it", "id", header.ID, "error", err)
		return nil, false
	}
	return inline, true
}

// decompressPayload decodes a zstd frame of at most size bytes. The result is valid until the next call. Most devices never need the decoder.
func (o *offerReader) decompressPayload(frame []byte, size uint32) (_ []byte, err error) {
	if o.decompressor == nil {
		o.decompressor, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(8*maxInlineBytes))
		if err != nil {
			return nil, err
		}
	}
	o.decompressed = slices.Grow(o.decompressed[:0], int(size))
	return o.decompressor.DecodeAll(frame, o.decompressed[:0:size])
}
