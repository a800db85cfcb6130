package udp

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a UDP socket that implements daemon.Transport.
//
// Its calls never block in the kernel, so they are raw system calls: an
// ordinary one would wake the Go runtime's monitor thread on each turn.
type Socket struct {
	descriptor int
	// quietDescriptor is the socket for quiet datagrams, or noDescriptor.
	quietDescriptor int
	isIPv6          bool
	address         netip.AddrPort
	bufferBytes     uint64
	waiter          *waiter
	receiver        receiver
	// sources is nil unless Config.Address is a wildcard.
	sources *sourceTable

	// closeMutex keeps Close from releasing descriptor during a Send.
	closeMutex sync.RWMutex
	isClosed   bool
	// senders lets two calls of Send run at once.
	senders [2]sender
}

const noDescriptor = -1

// tinyDatagramFactor enlarges the request, so that the buffer also holds datagrams
// of about 50 bytes where the kernel allows that. An empty buffer takes no memory.
const tinyDatagramFactor = 3

// multiHeader is struct mmsghdr. Go pads it as C does.
type multiHeader struct {
	header unix.Msghdr
	length uint32
}

// Listen opens a socket.
func Listen(config Config) (*Socket, error) {
	socket, err := bindSocket(cmp.Or(config.Address, netip.AddrPortFrom(netip.IPv6Unspecified(), 0)), false)
	if !config.Address.IsValid() && errors.Is(err, unix.EAFNOSUPPORT) {
		socket, err = bindSocket(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), false)
	}
	if err != nil {
		return nil, fmt.Errorf("listen on UDP address %s: %w", config.Address, err)
	}
	socket.resizeBuffers(config.BufferBytes)
	socket.receiver.initialize(socket, &config)
	for i := range socket.senders {
		socket.senders[i].initialize(socket, &config)
	}
	if socket.waiter, err = newWaiter(socket.descriptor); err != nil {
		_ = unix.Close(socket.descriptor)
		return nil, fmt.Errorf("poll UDP address %s: %w", socket.address, err)
	}
	if config.MaxQuietDelay > 0 {
		socket.quietDescriptor = socket.openQuietSocket()
	}
	if config.Address.Addr().IsUnspecified() {
		socket.sources = newSourceTable(socket.isIPv6, socket.descriptor, socket.quietDescriptor)
	}
	return socket, nil
}

func bindSocket(address netip.AddrPort, sharesPort bool) (*Socket, error) {
	socket := &Socket{quietDescriptor: noDescriptor, isIPv6: !address.Addr().Unmap().Is4()}
	family := unix.AF_INET
	if socket.isIPv6 {
		family = unix.AF_INET6
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket.descriptor = descriptor
	if socket.isIPv6 {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0) // Without it, IPv6 still works.
	}
	if sharesPort {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) // Without it, bind fails.
	}
	var name unix.RawSockaddrInet6
	length := socket.encodeAddress(&name, address)
	_, _, errno := unix.RawSyscall(unix.SYS_BIND, uintptr(descriptor), uintptr(unsafe.Pointer(&name)), uintptr(length))
	if errno == 0 {
		_, _, errno = unix.RawSyscall(unix.SYS_GETSOCKNAME, uintptr(descriptor), uintptr(unsafe.Pointer(&name)), uintptr(unsafe.Pointer(&length)))
	}
	if errno != 0 {
		_ = unix.Close(descriptor)
		return nil, errno
	}
	socket.address = decodeAddress(&name)
	return socket, nil
}

// resizeBuffers asks for buffers that hold bufferBytes, and records what the kernel granted.
func (s *Socket) resizeBuffers(bufferBytes uint64) {
	// The FORCE options ignore net.core.rmem_max and wmem_max, and need CAP_NET_ADMIN.
	request := int(min(tinyDatagramFactor*ComputeRequiredLimit(bufferBytes), math.MaxInt32/2))
	for _, options := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		if unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, options[0], request) != nil {
			_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, options[1], request) // The result is read below.
		}
	}
	granted, _ := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.bufferBytes = min(bufferBytes, uint64(granted)/kernelBytesPerUsableByte)
}

// Address returns the local address, with the port that the kernel selected.
func (s *Socket) Address() netip.AddrPort { return s.address }

// BufferBytes returns Config.BufferBytes, or less if the kernel limits the buffer.
func (s *Socket) BufferBytes() uint64 { return s.bufferBytes }

// Close closes the socket. A concurrent Receive returns net.ErrClosed.
func (s *Socket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	err := cmp.Or(s.waiter.close(), unix.Close(s.descriptor))
	if s.quietDescriptor != noDescriptor {
		err = cmp.Or(err, unix.Close(s.quietDescriptor))
	}
	return err
}

// encodeAddress writes address in the socket's family and returns the length of
// name, or 0 if an IPv4 socket is given an IPv6 address.
func (s *Socket) encodeAddress(name *unix.RawSockaddrInet6, address netip.AddrPort) uint32 {
	host := address.Addr().Unmap()
	port := [2]byte{byte(address.Port() >> 8), byte(address.Port())}
	networkPort := *(*uint16)(unsafe.Pointer(&port))
	switch {
	case s.isIPv6:
		*name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: networkPort, Addr: host.As16()}
		return unix.SizeofSockaddrInet6
	case host.Is4():
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(name)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: networkPort, Addr: host.As4()}
		return unix.SizeofSockaddrInet4
	}
	return 0
}

func decodeAddress(name *unix.RawSockaddrInet6) netip.AddrPort {
	portBytes := (*[2]byte)(unsafe.Pointer(&name.Port))
	port := uint16(portBytes[0])<<8 | uint16(portBytes[1])
	if name.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(name.Addr).Unmap(), port)
}
