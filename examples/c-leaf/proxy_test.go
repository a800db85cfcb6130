package cleaf

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

const (
	lossPercent      = 5
	duplicatePercent = 2
	maxJitter        = 5 * time.Millisecond
)

// startLossyProxy forwards datagrams between the gateway and the latest other
// address. It drops and duplicates some, and reorders them by a random delay.
func startLossyProxy(fleet *fleettest.Fleet, gateway netip.AddrPort) (netip.AddrPort, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	fleet.RunInBackground(func(ctx context.Context) error {
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		random := rand.New(rand.NewPCG(1, 2))
		var leaf netip.AddrPort
		for {
			datagram := make([]byte, 1500)
			length, source, err := socket.ReadFromUDPAddrPort(datagram)
			if err != nil {
				return err
			}
			destination := leaf
			if source != gateway {
				leaf, destination = source, gateway
			}
			for range drawCopyCount(random) {
				time.AfterFunc(time.Duration(random.Int64N(int64(maxJitter))), func() {
					_, _ = socket.WriteToUDPAddrPort(datagram[:length], destination) // A failure is one more loss.
				})
			}
		}
	})
	return socket.LocalAddr().(*net.UDPAddr).AddrPort(), nil
}

func drawCopyCount(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < lossPercent:
		return 0
	case percentile < lossPercent+duplicatePercent:
		return 2
	}
	return 1
}
