package daemon

import (
	"crypto/rand"
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/udp"
)

func TestRestartKeepsItsPortAndACopyGetsAnother(t *testing.T) {
	var key identity.PublicKey
	_, _ = rand.Read(key[:])
	openSocket := func() *udp.Socket {
		socket, err := listenOnStablePort(key, udp.Config{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferBytes: 65536, DatagramBytes: 1200})
		if err != nil {
			t.Fatal(err)
		}
		return socket
	}
	original, clone := openSocket(), openSocket()
	defer clone.Close()
	original.Close()
	successor := openSocket()
	defer successor.Close()
	if successor.Address() != original.Address() || clone.Address() == original.Address() {
		t.Errorf("the original had %v, its copy %v and its successor %v", original.Address(), clone.Address(), successor.Address())
	}
}
