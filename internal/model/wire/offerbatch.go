package wire

import (
	"crypto/sha256"
	"errors"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// TypeOfferBatch is no part of format v1. A relay sends it only to a device with identity.Capabilities.HasOfferBatches.
const TypeOfferBatch Type = 17

// ErrBatchDigest means that a payload of an offer batch is not the one that its message's header describes.
var ErrBatchDigest = errors.New("the payloads do not match the digest of the batch")

// OfferBatchWriter encodes consecutive Plain offers of one sender. It omits each header that
// differs from the previous one only in sequence, size and digest, and ends the batch with one digest of all digests.
type OfferBatchWriter struct {
	buffer, digests []byte
	last            message.Header
}

// Start begins a batch whose first offer has the predecessor previous.
func (w *OfferBatchWriter) Start(previous message.Serial) {
	w.buffer, w.digests, w.last = previous.Append(append(w.buffer[:0], byte(TypeOfferBatch), 0)), w.digests[:0], message.Header{}
}

// Add appends an offer, unless the batch would then exceed maxBytes. It reports whether it did.
func (w *OfferBatchWriter) Add(header *message.Header, payload []byte, maxBytes int) bool {
	var extended []byte
	if last := &w.last; header.ID.Sender == last.ID.Sender && header.ID.Serial.Epoch == last.ID.Serial.Epoch && header.Priority == last.Priority &&
		header.MinFormat == last.MinFormat && header.ContentType == last.ContentType && header.Subject == last.Subject &&
		len(header.Attributes)+len(last.Attributes) == 0 {
		extended = codec.AppendUint(codec.AppendUint(w.buffer, header.ID.Serial.Sequence-last.ID.Serial.Sequence), header.Size)
	} else {
		extended = header.Append(append(w.buffer, 0))
	}
	if len(extended)+len(payload)+sha256.Size > maxBytes {
		return false
	}
	extended = append(extended, payload...)
	w.buffer, w.digests, w.last = extended, append(w.digests, header.Digest[:]...), *header
	return true
}

// Finish returns the message, which is valid until the next Start. more is Offer.More of the last offer.
func (w *OfferBatchWriter) Finish(more bool) []byte {
	if more {
		w.buffer[1] = offerMoreFlag
	}
	digest := message.ComputeDigest(w.digests)
	w.buffer = append(w.buffer, digest[:]...)
	return w.buffer
}

// ReadOfferBatch parses a batch, and verifies its digest. The payloads alias the input.
func ReadOfferBatch(reader *codec.Reader) ([]Offer, error) {
	more, previous := reader.Byte()&offerMoreFlag != 0, message.ReadSerial(reader)
	var offers []Offer
	var digests []byte
	var header message.Header
	for reader.Len() > sha256.Size && reader.Err() == nil {
		if step := reader.Uint(); step == 0 {
			header = message.ReadNextHeader(reader, &header)
		} else if len(offers) == 0 {
			reader.Fail("the first offer of a batch has no header")
		} else {
			header.ID.Serial.Sequence, header.Size = header.ID.Serial.Sequence+step, uint32(reader.Bounded(message.MaxPayloadSize))
		}
		payload := reader.Fixed(int(header.Size))
		header.Digest = message.ComputeDigest(payload)
		offers, digests = append(offers, Offer{Previous: previous, More: more, Encoding: Plain, Header: new(header), Payload: payload}), append(digests, header.Digest[:]...)
		previous = header.ID.Serial
	}
	digest := message.ReadDigest(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if digest != message.ComputeDigest(digests) {
		return nil, ErrBatchDigest
	}
	return offers, nil
}
