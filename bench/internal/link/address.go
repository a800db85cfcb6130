package link

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Both ends of each connection of a packet network have localAddress. A node dials 10.ROUTE.NODE.NODE, which leads to a TUN device.
// The emulator returns each packet with source and destination swapped, so the broker sees that same address as its peer.
var localAddress = netip.AddrFrom4([4]byte{10, 255, 0, 1})

const (
	maxNodeCount = 1 << 16
	// brokerPortBase is below the ephemeral ports, so the lower port of a packet is the broker's.
	brokerPortBase = 2000
)

func getRoutePrefix(shardIndex int, isLowLatency bool) netip.Prefix {
	routeIndex := 2 * shardIndex
	if isLowLatency {
		routeIndex++
	}
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(routeIndex)}), 16)
}

func getNodeAddress(route netip.Prefix, nodeIndex int) netip.Addr {
	octets := route.Addr().As4()
	binary.BigEndian.PutUint16(octets[2:], uint16(nodeIndex))
	return netip.AddrFrom4(octets)
}

// reflectPacket swaps the addresses of a TCP packet, which changes neither checksum. It returns false for any other packet.
func reflectPacket(data []byte) (nodeIndex uint32, isToBroker, isTCP bool) {
	const (
		ipv4WithoutOptions                              = 0x45
		protocolOffset, sourceOffset, destinationOffset = 9, 12, 16
		sourcePortOffset, destinationPortOffset         = 20, 22
		minPacketBytes                                  = 40
	)
	if len(data) < minPacketBytes || data[0] != ipv4WithoutOptions || data[protocolOffset] != unix.IPPROTO_TCP {
		return 0, false, false
	}
	source, destination := (*[4]byte)(data[sourceOffset:]), (*[4]byte)(data[destinationOffset:])
	*source, *destination = *destination, *source
	isToBroker = binary.BigEndian.Uint16(data[destinationPortOffset:]) < binary.BigEndian.Uint16(data[sourcePortOffset:])
	return uint32(binary.BigEndian.Uint16(source[2:])), isToBroker, true
}
