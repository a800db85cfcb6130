package emulator

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// remoteKind is the type of a datagram between two machines. All but kindData are notices, which have only a trailer.
type remoteKind uint8

const (
	kindData remoteKind = iota
	// kindLost reports a datagram that random loss dropped. It still takes its time in the receiver's queues.
	kindLost
	// kindDropped reports a datagram that the sender's stages dropped for another reason.
	kindDropped
	// kindEgressUsage and kindIngressUsage report bytes that a gateway has passed through a WAN queue of its site.
	kindEgressUsage
	kindIngressUsage
)

// remoteTrailerBytes is the encoded length of a remoteTrailer.
const remoteTrailerBytes = 24

// remoteTrailer ends each datagram between two machines. Its times are on the sender's clock.
type remoteTrailer struct {
	// offeredAt and at are those of Transit. They are within datagram.MaxLifetime of sentAt.
	sentAt, offeredAt, at monotonic.Time
	// clockID changes when the sender's cluster restarts, and so with each reboot.
	clockID uint32
	// size has 24 bits.
	size uint32
	kind remoteKind
}

func (r *remoteTrailer) appendTo(data []byte) []byte {
	data = binary.LittleEndian.AppendUint64(data, uint64(r.sentAt))
	for _, field := range [...]uint32{uint32(r.offeredAt - r.sentAt), uint32(r.at - r.sentAt), r.clockID, r.size<<8 | uint32(r.kind)} {
		data = binary.LittleEndian.AppendUint32(data, field)
	}
	return data
}

func cutRemoteTrailer(data []byte) (payload []byte, trailer remoteTrailer, isValid bool) {
	length := len(data) - remoteTrailerBytes
	if length < 0 {
		return nil, trailer, false
	}
	readField := func(index int) uint32 { return binary.LittleEndian.Uint32(data[length+8+4*index:]) }
	sentAt := monotonic.Time(binary.LittleEndian.Uint64(data[length:]))
	trailer = remoteTrailer{
		sentAt: sentAt, offeredAt: sentAt + monotonic.Time(int32(readField(0))), at: sentAt + monotonic.Time(int32(readField(1))),
		clockID: readField(2), size: readField(3) >> 8, kind: remoteKind(readField(3)),
	}
	// A node of another cluster, such as that of an earlier run at the same address, sends no trailer.
	return data[:length], trailer, trailer.kind == kindData && length == int(trailer.size) || trailer.kind != kindData && length == 0
}

// driftDivisor bounds the relative drift of two machines' monotonic clocks at 250 ppm.
const driftDivisor = 4000

// remoteClock converts the times of another machine. Each datagram gives an upper bound of the clock
// offset, which exceeds it by the datagram's real delay. The least bound is used, so a converted time
// is never early, and is late by the least delay of the real network.
type remoteClock struct {
	id atomic.Uint32
	// intercept is the least bound, less the drift allowance at the time of its sample.
	intercept atomic.Int64
}

// updateOffset takes a sample, and returns what must be added to the trailer's times.
func (c *remoteClock) updateOffset(now monotonic.Time, trailer *remoteTrailer) time.Duration {
	allowance := int64(now) / driftDivisor
	sample := int64(now-trailer.sentAt) - allowance
	if c.id.Load() != trailer.clockID {
		c.intercept.Store(sample)
		c.id.Store(trailer.clockID)
	}
	for {
		previous := c.intercept.Load()
		if previous <= sample || c.intercept.CompareAndSwap(previous, sample) {
			return time.Duration(min(previous, sample) + allowance)
		}
	}
}

func (t *Transport) appendRemoteTrailer(data []byte, now monotonic.Time, transit *Transit, kind remoteKind) []byte {
	trailer := remoteTrailer{
		sentAt: now, offeredAt: transit.OfferedAt, at: transit.At, clockID: uint32(t.state.CreatedAt) | 1, size: transit.Size, kind: kind,
	}
	return trailer.appendTo(data)
}

// queueDropNotice lets the monitor of a receiver on another machine count a datagram that it will not get.
func (t *Transport) queueDropNotice(held *heldDatagram, kind remoteKind, next *outboundBatch) {
	if t.isRemote(held.To) {
		// After a pause, the present time may be too far from OfferedAt. An earlier sentAt only gives a weaker bound.
		data := t.appendRemoteTrailer(nil, held.OfferedAt, &held.Transit, kind)
		next.batch = append(next.batch, datagram.Datagram{Address: held.address, Data: data, IsQuiet: true})
	}
}

// decodeRemote completes received from its trailer, with local times. It handles a notice, and returns false for it.
func (t *Transport) decodeRemote(now monotonic.Time, received *heldDatagram) (isData bool) {
	payload, trailer, isValid := cutRemoteTrailer(received.data)
	if !isValid {
		return false
	}
	offset := t.state.clocks[t.state.Statuses[received.From].machine].updateOffset(now, &trailer)
	received.data, received.Size = payload, trailer.size
	received.OfferedAt, received.At = trailer.offeredAt.Add(offset), trailer.at.Add(offset)
	switch trailer.kind {
	case kindData:
		return true
	case kindLost:
		t.advanceInbound(now, &received.Transit)
		fallthrough
	case kindDropped:
		t.offers.addOffer(&received.Transit, false)
	case kindEgressUsage, kindIngressUsage:
		t.applyWANUsage(&received.Transit, &trailer)
	}
	return false
}
