package udp

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxSourceCount bounds each of the two generations of a sourceTable. It exceeds the peers of a gateway.
	maxSourceCount = 1 << 15
	// controlBufferBytes holds the control messages of one send or receive.
	controlBufferBytes = 128
)

// controlBuffer is aligned for a unix.Cmsghdr.
type controlBuffer struct {
	_    [0]unix.Cmsghdr
	data [controlBufferBytes]byte
}

// sourceTable lets a socket on a wildcard address answer each peer from the address that the peer sent to.
// The kernel would select the source by the route, and a connected socket, a NAT or a firewall would drop that answer.
type sourceTable struct {
	isIPv6 bool
	// received belongs to Receive.
	received controlBuffer

	mutex sync.Mutex
	// current and previous have, by peer, the local address.
	current, previous map[netip.AddrPort]netip.Addr
}

// newSourceTable asks for the destination of each datagram on descriptors. Without that option, the route selects the source.
func newSourceTable(isIPv6 bool, descriptors ...int) *sourceTable {
	level, option := unix.IPPROTO_IP, unix.IP_PKTINFO
	if isIPv6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	for _, descriptor := range descriptors {
		_ = unix.SetsockoptInt(descriptor, level, option, 1)
	}
	return &sourceTable{isIPv6: isIPv6, current: map[netip.AddrPort]netip.Addr{}}
}

func (t *sourceTable) prepareReceive(header *unix.Msghdr) {
	header.Control = &t.received.data[0]
	header.SetControllen(controlBufferBytes)
}

// parseControls records the destination of the message that peer sent, and returns the value of UDP_GRO, or 0.
func (t *sourceTable) parseControls(header *unix.Msghdr, peer netip.AddrPort) (segmentBytes int32) {
	for rest := t.received.data[:header.Controllen]; len(rest) >= unix.SizeofCmsghdr; {
		control, data, remainder, err := unix.ParseOneSocketControlMessage(rest)
		switch {
		case err != nil:
			return segmentBytes
		case control.Level == unix.IPPROTO_UDP && control.Type == unix.UDP_GRO:
			segmentBytes = int32(binary.NativeEndian.Uint32(data))
		case control.Level == unix.IPPROTO_IP && control.Type == unix.IP_PKTINFO:
			t.setSource(peer, netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst))
		case control.Level == unix.IPPROTO_IPV6 && control.Type == unix.IPV6_PKTINFO:
			t.setSource(peer, netip.AddrFrom16([16]byte(data)))
		}
		rest = remainder
	}
	return segmentBytes
}

// setSource with the zero address lets the route select the source again.
func (t *sourceTable) setSource(peer netip.AddrPort, source netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current) >= maxSourceCount {
		t.current, t.previous = map[netip.AddrPort]netip.Addr{}, t.current
	}
	t.current[peer] = source
}

func (t *sourceTable) getSource(peer netip.AddrPort) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if source, found := t.current[peer]; found {
		return source
	}
	return t.previous[peer]
}

// attachSource copies the control messages of header to buffer, and adds the source address for peer.
func (t *sourceTable) attachSource(header *unix.Msghdr, buffer *controlBuffer, peer netip.AddrPort) {
	source := t.getSource(peer)
	if !source.IsValid() {
		return
	}
	offset := copy(buffer.data[:], unsafe.Slice(header.Control, header.Controllen))
	control, data := (*unix.Cmsghdr)(unsafe.Pointer(&buffer.data[offset])), unsafe.Pointer(&buffer.data[offset+unix.CmsgLen(0)])
	dataBytes := unix.SizeofInet4Pktinfo
	if t.isIPv6 {
		*control, dataBytes = unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}, unix.SizeofInet6Pktinfo
		*(*unix.Inet6Pktinfo)(data) = unix.Inet6Pktinfo{Addr: source.As16()}
	} else {
		*control = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}
		*(*unix.Inet4Pktinfo)(data) = unix.Inet4Pktinfo{Spec_dst: source.As4()}
	}
	control.SetLen(unix.CmsgLen(dataBytes))
	header.Control = &buffer.data[0]
	header.SetControllen(offset + unix.CmsgSpace(dataBytes))
}
