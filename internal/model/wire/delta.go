package wire

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// These types are no part of format v1. Both ends need identity.Capabilities.HasPayloadDeltas.
const (
	TypeDeltaWant Type = iota + 20
	TypeDeltaOffer
)

// Messages by which a relay asks its upstream for a delta. It then pulls the delta like any payload.
const (
	TypeDeltaQuery Type = iota + 59
	TypeDeltaAnswer
)

// DeltaWant is a Want for bytes of the delta from Base to the payload of a message. Without ranges, it asks for a DeltaOffer.
type DeltaWant struct {
	Want
	Base message.Digest
}

// Append appends the message.
func (w *DeltaWant) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = w.Want.Append(buffer)
	buffer[start] = byte(TypeDeltaWant)
	return append(buffer, w.Base[:]...)
}

// ReadDeltaWant parses a DeltaWant.
func ReadDeltaWant(reader *codec.Reader) DeltaWant {
	return DeltaWant{Want: ReadWant(reader), Base: message.ReadDigest(reader)}
}

// DeltaReference identifies the bytes of a delta. The zero value means that there is none.
type DeltaReference struct {
	Size   uint32
	Digest message.Digest
}

func (r *DeltaReference) appendTo(buffer []byte) []byte {
	return append(codec.AppendUint(buffer, r.Size), r.Digest[:]...)
}

func readDeltaReference(reader *codec.Reader) DeltaReference {
	return DeltaReference{Size: uint32(reader.Bounded(message.MaxPayloadSize)), Digest: message.ReadDigest(reader)}
}

// DeltaOffer answers a DeltaWant. One without a delta may also come later, and ends the transfer.
type DeltaOffer struct {
	Transfer uint64
	Delta    DeltaReference
}

// Append appends the message.
func (o DeltaOffer) Append(buffer []byte) []byte {
	return o.Delta.appendTo(codec.AppendUint(append(buffer, byte(TypeDeltaOffer)), o.Transfer))
}

// ReadDeltaOffer parses a DeltaOffer.
func ReadDeltaOffer(reader *codec.Reader) DeltaOffer {
	return DeltaOffer{Transfer: reader.Uint(), Delta: readDeltaReference(reader)}
}

// DeltaKey names the two payloads of a delta.
type DeltaKey struct{ Base, Target message.Digest }

func (k *DeltaKey) appendTo(buffer []byte) []byte {
	return append(append(buffer, k.Base[:]...), k.Target[:]...)
}

func readDeltaKey(reader *codec.Reader) DeltaKey {
	return DeltaKey{Base: message.ReadDigest(reader), Target: message.ReadDigest(reader)}
}

// DeltaQuery asks for a DeltaAnswer. Feed and Class are those of a Pull of the target.
type DeltaQuery struct {
	Feed  FeedKey
	Key   DeltaKey
	Class uint8
}

// Append appends the message.
func (q *DeltaQuery) Append(buffer []byte) []byte {
	return append(q.Key.appendTo(q.Feed.AppendAs(buffer, TypeDeltaQuery)), q.Class)
}

// ReadDeltaQuery parses a DeltaQuery.
func ReadDeltaQuery(reader *codec.Reader) DeltaQuery {
	return DeltaQuery{Feed: ReadFeedKey(reader), Key: readDeltaKey(reader), Class: reader.Byte()}
}

// DeltaAnswer answers a DeltaQuery.
type DeltaAnswer struct {
	Key   DeltaKey
	Delta DeltaReference
}

// Append appends the message.
func (a *DeltaAnswer) Append(buffer []byte) []byte {
	return a.Delta.appendTo(a.Key.appendTo(append(buffer, byte(TypeDeltaAnswer))))
}

// ReadDeltaAnswer parses a DeltaAnswer.
func ReadDeltaAnswer(reader *codec.Reader) DeltaAnswer {
	return DeltaAnswer{Key: readDeltaKey(reader), Delta: readDeltaReference(reader)}
}
