package frame

import (
	"math"
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxRouteLength bounds Envelope.Route: two ends and three forwarders.
const MaxRouteLength = 5

// Envelope is a message of the tunnel stream. It carries one datagram between two gateways.
type Envelope struct {
	// Route names the origin, at least one forwarder and the target.
	Route []string
	// Hop is the index in Route of the node that receives the envelope. It is at least 1.
	Hop int
	// Address is where a forwarder may dial the target. It is the zero value if unknown.
	Address  netip.AddrPort
	Datagram []byte
}

// Append appends the envelope.
func (e *Envelope) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, e.Hop), len(e.Route))
	for _, name := range e.Route {
		buffer = codec.AppendBytes(buffer, name)
	}
	buffer = codec.AppendUint(codec.AppendBytes(buffer, e.Address.Addr().AsSlice()), int(e.Address.Port()))
	return append(buffer, e.Datagram...)
}

// ParseEnvelope parses what Envelope.Append wrote. Datagram aliases data.
func ParseEnvelope(data []byte) (Envelope, error) {
	reader := codec.NewReader(data)
	envelope := Envelope{Hop: int(reader.Bounded(MaxRouteLength))}
	for range reader.Bounded(MaxRouteLength) {
		envelope.Route = append(envelope.Route, reader.Text(message.MaxNameLength))
	}
	if len(envelope.Route) < 3 || envelope.Hop < 1 || envelope.Hop >= len(envelope.Route) {
		reader.Fail("envelope has no forwarder, or its hop is outside its route")
	}
	host, _ := netip.AddrFromSlice(reader.Bytes())
	envelope.Address = netip.AddrPortFrom(host, uint16(reader.Bounded(math.MaxUint16)))
	envelope.Datagram = reader.Rest()
	return envelope, reader.Err()
}
