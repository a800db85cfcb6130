package daemon

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/udp"
)

func TestRestartKeepsItsPortAndACopyGetsAnother(t *testing.T) {
	var key identity.PublicKey
	openSocket := func() *udp.Socket {
		socket, err := listenOnStablePort(key, udp.Config{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferBytes: 65536, DatagramBytes: 1200})
		if err != nil {
			t.Fatal(err)
		}
		return socket
	}
	// A device of another test may have the port of a key, so the test needs a key whose port is free.
	openOriginal := func() *udp.Socket {
		const maxKeyCount = 100
		for range maxKeyCount {
			portOffset := rand.N[uint16](math.MaxUint16 - firstStablePort)
			binary.BigEndian.PutUint16(key[:], portOffset)
			socket := openSocket()
			if socket.Address().Port() == firstStablePort+portOffset {
				return socket
			}
			socket.Close()
		}
		t.Fatalf("none of %d keys got its stable port", maxKeyCount)
		return nil
	}
	original, clone := openOriginal(), openSocket()
	defer clone.Close()
	original.Close()
	successor := openSocket()
	defer successor.Close()
	if successor.Address() != original.Address() || clone.Address() == original.Address() {
		t.Errorf("the original had %v, its copy %v and its successor %v", original.Address(), clone.Address(), successor.Address())
	}
}
