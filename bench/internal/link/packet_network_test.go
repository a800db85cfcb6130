package link

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
)

// describeOwnNamespace returns the parts of the test's network namespace that a packet network configures in its own.
func describeOwnNamespace() string {
	description := fmt.Sprint(net.Interfaces())
	return description + fmt.Sprint(os.ReadFile("/proc/sys/net/ipv4/tcp_retries2"))
}

func TestTCPCrossesLossyLinksInANamespaceOfItsOwn(t *testing.T) {
	spec, robots := loadSite(t)
	before := describeOwnNamespace()
	network, err := OpenPacketNetwork(spec)
	if errors.Is(err, ErrUnsupported) {
		t.Skip(err)
	}
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requireSuccess(err)
	defer func() { requireSuccess(network.Close()) }()
	address, err := network.AllocateAddress()
	requireSuccess(err)
	route, err := network.FindRoute(&robots[0], address, true)
	requireSuccess(err)
	var device, broker net.Conn
	requireSuccess(network.Enter(func() error {
		listener, err := net.Listen("tcp4", address.String())
		if err != nil {
			return err
		}
		defer listener.Close()
		device, err = net.Dial("tcp4", route)
		if err == nil {
			broker, err = listener.Accept()
		}
		return err
	}))
	defer device.Close()
	sent := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // Read never fails.
	go func() {
		defer broker.Close()
		_, _ = broker.Write(sent) // The comparison detects a failure.
	}()
	if received, err := io.ReadAll(device); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes and error %v, expected the %d that were sent", len(received), err, len(sent))
	}
	if lag, err := network.MeasureLag(); err != nil || lag <= 0 {
		t.Errorf("lag %v, error %v; expected the lag of emulated packets", lag, err)
	}
	if after := describeOwnNamespace(); after != before {
		t.Errorf("the test's namespace changed from %s to %s", before, after)
	}
}
