package link

import (
	"net"
	"testing"
)

func TestBrokerCanBindItsAddressAfterAnotherSocketTookThePort(t *testing.T) {
	address, err := (&proxyNetwork{}).AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	// An error means that a socket of another test has the port, which serves as well.
	if other, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(address.Port())}); err == nil {
		defer other.Close()
	}
	broker, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	if err != nil {
		t.Fatalf("the broker cannot listen on %v: %v", address, err)
	}
	defer broker.Close()
}
