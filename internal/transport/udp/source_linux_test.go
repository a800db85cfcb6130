package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestWildcardSocketAnswersFromTheDialedAddress(t *testing.T) {
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(wildcard, func(t *testing.T) {
			server, err := Listen(Config{Address: netip.MustParseAddrPort(wildcard), BufferBytes: 64 << 10, MaxQuietDelay: time.Millisecond})
			if err != nil {
				t.Skipf("the address family is unavailable: %v", err)
			}
			defer server.Close()
			for _, host := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"} {
				// A connected socket drops datagrams from any other address.
				peer, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(host), server.Address().Port())))
				if err != nil {
					t.Fatal(err)
				}
				defer peer.Close()
				_, _ = peer.Write([]byte("request"))
				answer := datagram.Datagram{Address: receiveAll(t, server, 1)[0].Address, Data: []byte("answer")}
				urgent := answer
				urgent.IsUrgent = true
				// The last two form one message, with three control messages.
				server.Send([]datagram.Datagram{answer, urgent, urgent})
				_ = peer.SetReadDeadline(time.Now().Add(10 * time.Second))
				for index := range 3 {
					if length, err := peer.Read(make([]byte, 64)); length != len(answer.Data) {
						t.Fatalf("answer %d from %s has %d bytes with error %v, expected %d", index, host, length, err, len(answer.Data))
					}
				}
			}
		})
	}
}

func TestWildcardSocketSplitsCoalescedDatagrams(t *testing.T) {
	server, peer := openSocket(t, netip.MustParseAddrPort("0.0.0.0:0"), 64<<10), openSocket(t, netip.MustParseAddrPort("127.0.0.1:0"), 64<<10)
	sent := datagram.Datagram{Address: netip.AddrPortFrom(peer.Address().Addr(), server.Address().Port()), Data: []byte("segment")}
	peer.Send([]datagram.Datagram{sent, sent, sent})
	for _, received := range receiveAll(t, server, 3) {
		if string(received.Data) != "segment" {
			t.Errorf("datagram is %q, expected one segment", received.Data)
		}
	}
}

func TestSourceTableIsBoundedAndKeepsRecentPeers(t *testing.T) {
	table, source := newSourceTable(false), netip.MustParseAddr("127.0.0.2")
	getPeer := func(number int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(number >> 16)}), uint16(number))
	}
	const peerCount = 3*maxSourceCount + 1
	for number := range peerCount {
		table.setSource(getPeer(number), source)
	}
	if oldest, recent := table.getSource(getPeer(0)), table.getSource(getPeer(peerCount-maxSourceCount)); oldest.IsValid() || recent != source {
		t.Errorf("the sources of the oldest and a recent peer are %v and %v, expected none and %v", oldest, recent, source)
	}
}

func TestDialerSendsFromTheAddressOfItsRoute(t *testing.T) {
	dialer, peer := openSocket(t, netip.MustParseAddrPort("0.0.0.0:0"), 64<<10), openSocket(t, netip.MustParseAddrPort("127.0.0.1:0"), 64<<10)
	peer.Send([]datagram.Datagram{{Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), dialer.Address().Port()), Data: []byte("old route")}})
	receiveAll(t, dialer, 1)
	dialer.Send([]datagram.Datagram{{Address: peer.Address(), Data: []byte("new route"), IsFromDialer: true}})
	if source := receiveAll(t, peer, 1)[0].Address.Addr(); source != peer.Address().Addr() {
		t.Errorf("the source is %v, expected %v", source, peer.Address().Addr())
	}
}
