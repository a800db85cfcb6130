package daemon

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/udp"
)

// firstStablePort is above the ports that Linux assigns by default.
const firstStablePort = 61000

// listenOnStablePort prefers a port that depends only on key, if config names none. A start from
// the address of the previous one confirms closures without the ledger's wait for a copy of the node.
func listenOnStablePort(key identity.PublicKey, config udp.Config) (*udp.Socket, error) {
	if config.Address.Port() == 0 {
		port := firstStablePort + binary.BigEndian.Uint16(key[:])%(math.MaxUint16-firstStablePort)
		for _, wildcard := range []netip.Addr{netip.IPv6Unspecified(), netip.IPv4Unspecified()} {
			preferred := config
			preferred.Address = netip.AddrPortFrom(cmp.Or(config.Address.Addr(), wildcard), port)
			if socket, err := udp.Listen(preferred); err == nil {
				return socket, nil
			}
		}
	}
	return udp.Listen(config)
}
