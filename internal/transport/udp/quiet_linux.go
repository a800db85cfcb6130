package udp

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// A quiet datagram has quietCodePoint in its IP header. The kernel steers it to a second socket on the
// same port, which a leaf never waits for, so a burst wakes it only with its last datagram. On a
// network that clears the code point, every datagram reaches the main socket. See journal/decisions/leaf-cpu.md.
const (
	// quietCodePoint is a DSCP value for local use (RFC 2474, pool 2). Linux queues it in the band of unmarked
	// packets. It would put 3 in a lower band, where the last datagram of a burst overtakes the others.
	quietCodePoint = 7
	// networkHeaderOffset is SKF_NET_OFF, the address of the IP header in a socket filter.
	networkHeaderOffset = 1<<32 - 0x100000
)

// steeringProgram returns the index of the socket in its SO_REUSEPORT group: 1 for a quiet datagram, else 0.
var steeringProgram = [...]unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: networkHeaderOffset},
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x2000, Jf: 1}, // Set in version 6, clear in version 4.
	{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 4},              // The traffic class of IPv6 is 4 bits higher.
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xfc},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: quietCodePoint << 2, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
}

// openQuietSocket returns the second socket, or noDescriptor if the kernel cannot steer datagrams.
// The main socket was bound without SO_REUSEPORT, so a port that another node uses is still an error.
func (s *Socket) openQuietSocket() int {
	if unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) != nil {
		return noDescriptor
	}
	quiet, err := bindSocket(s.address, true)
	if err != nil {
		return noDescriptor
	}
	program := unix.SockFprog{Len: uint16(len(steeringProgram)), Filter: &steeringProgram[0]}
	if unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program) != nil ||
		!s.verifySteering(quiet.descriptor) || s.waiter.addQuietSocket(quiet.descriptor) != nil {
		_ = unix.Close(quiet.descriptor)
		return noDescriptor
	}
	quiet.resizeBuffers(s.bufferBytes)
	enableGRO(quiet.descriptor)
	return quiet.descriptor
}

// verifySteering sends a datagram of each kind to the socket itself. A sandbox that
// accepts the filter and ignores it would otherwise hide closures in the quiet socket.
func (s *Socket) verifySteering(quietDescriptor int) bool {
	self := s.address
	if self.Addr().IsUnspecified() {
		self = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), self.Port())
	}
	s.Send([]datagram.Datagram{{Address: self, Data: []byte("quiet"), IsQuiet: true}, {Address: self, Data: []byte("plain")}})
	hasQuiet, hasPlain := discardUntil(quietDescriptor, "quiet"), discardUntil(s.descriptor, "plain")
	return hasQuiet && hasPlain
}

// discardUntil reads the socket descriptor through the datagram expected, and reports whether that was there. Datagrams
// of peers may precede it, since they do not stop sending to a node that restarts. They repeat what is lost.
func discardUntil(descriptor int, expected string) bool {
	const maxDiscardCount = 4096
	buffer := make([]byte, len(expected)+1)
	for range maxDiscardCount {
		if length, err := unix.Read(descriptor, buffer); err != nil || string(buffer[:length]) == expected {
			return err == nil
		}
	}
	return false
}
