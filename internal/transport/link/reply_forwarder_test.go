package link

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

func TestRepliesAreForwardedOnlyBetweenGatewaysAndAtALimitedRate(t *testing.T) {
	initiator, responder := netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("192.0.2.2:7400")
	for name, test := range map[string]struct {
		source        netip.AddrPort
		target        string
		innerType     byte
		expectedCount int
	}{
		"a reply":           {responder, "initiator", handshake.TypeReply, forwardedReplyBurst},
		"an unknown source": {netip.MustParseAddrPort("192.0.2.3:7400"), "initiator", handshake.TypeReply, 0},
		"an unknown target": {responder, "robot", handshake.TypeReply, 0},
		"a nested datagram": {responder, "initiator", handshake.TypeForwardedReply, 0},
	} {
		forwarder := NewEndpoint(1, Config{
			Credentials:  &identity.Credentials{Certificate: identity.Certificate{Name: "forwarder", Role: identity.Gateway}},
			Capabilities: identity.Capabilities{BufferBytes: 1 << 20, BytesPerSecond: 1 << 20}, Random: rand.NewChaCha8([32]byte{}),
		})
		forwarder.EnableReplyForwarding(1, func() []Gateway {
			return []Gateway{{Name: "initiator", Address: initiator}, {Name: "responder", Address: responder}}
		})
		inner := bytes.Repeat([]byte{test.innerType}, 300)
		for range 2 * forwardedReplyBurst {
			data := append(codec.AppendBytes([]byte{handshake.TypeForwardedReply}, test.target), inner...)
			forwarder.HandleDatagram(1, datagram.Datagram{Address: test.source, Data: data})
		}
		sent := forwarder.replies
		if len(sent) != test.expectedCount || len(sent) > 0 && (sent[0].Address != initiator || !bytes.Equal(sent[0].Data, inner)) {
			t.Errorf("%s: %d datagrams were forwarded, expected %d copies to %v", name, len(sent), test.expectedCount, initiator)
		}
	}
}
