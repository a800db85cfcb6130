package udp

import (
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// Limits of one message with generic segmentation offload (GSO), which passes
// through the network stack once and is cut into datagrams at its end.
const (
	maxSegmentCount   = 64
	maxSegmentedBytes = 65000
)

// segmentControl is the control message UDP_SEGMENT. Go pads it as CMSG_SPACE does.
type segmentControl struct {
	header       unix.Cmsghdr
	segmentBytes uint16
}

// controls holds the control messages of one send, which uses either or both.
type controls struct {
	class   classControl
	segment segmentControl
}

// attachTo adds the control messages that first and the number of its segments need to header.
func (c *controls) attachTo(header *unix.Msghdr, first *datagram.Datagram, segmentCount int) {
	start, end := unsafe.Offsetof(c.segment), unsafe.Offsetof(c.segment)
	if codePoint := selectCodePoint(first); codePoint != 0 {
		c.class, start = newClassControl(first.Address, codePoint), 0
	}
	if segmentCount > 1 {
		c.segment, end = segmentControl{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(len(first.Data))}, unsafe.Sizeof(*c)
		c.segment.header.SetLen(unix.CmsgLen(2))
	}
	header.Control = (*byte)(unsafe.Add(unsafe.Pointer(c), start))
	header.SetControllen(int(end - start))
}

// sender holds the arguments of sendmmsg. Each datagram has one vector, so GSO copies nothing.
type sender struct {
	mutex     sync.Mutex
	socket    *Socket
	headers   []multiHeader
	names     []unix.RawSockaddrInet6
	controls  []controls
	vectors   []unix.Iovec
	canUseGSO bool
	// sourceControls replaces controls in the messages that have a source address.
	sourceControls []controlBuffer
}

func (s *sender) initialize(socket *Socket, config *Config) {
	s.socket = socket
	count := config.computeSlotCount()
	s.headers, s.names, s.controls = make([]multiHeader, count), make([]unix.RawSockaddrInet6, count), make([]controls, count)
	if config.Address.Addr().IsUnspecified() {
		s.sourceControls = make([]controlBuffer, count)
	}
	s.vectors = make([]unix.Iovec, 4*count)
	_, err := unix.GetsockoptInt(socket.descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	s.canUseGSO = err == nil
}

// Send sends the datagrams without blocking, and drops those that the kernel refuses. It is safe for concurrent use.
func (s *Socket) Send(datagrams []datagram.Datagram) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	free := &s.senders[0]
	if !free.mutex.TryLock() {
		free = &s.senders[1]
		free.mutex.Lock()
	}
	defer free.mutex.Unlock()
	if !s.isClosed {
		free.sendAll(datagrams, free.canUseGSO)
	}
}

func (s *sender) sendAll(datagrams []datagram.Datagram, useGSO bool) {
	for len(datagrams) > 0 {
		headers := s.prepareMessages(datagrams, useGSO)
		sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.socket.descriptor),
			uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
		switch errno {
		case 0:
			for i := range sentCount {
				datagrams = datagrams[headers[i].header.Iovlen:]
			}
		case unix.EINTR:
		case unix.EAGAIN:
			return
		default: // The error is about the first message only.
			failed := datagrams[:headers[0].header.Iovlen]
			datagrams = datagrams[len(failed):]
			if len(failed) > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) {
				// EIO means that the interface lacks checksum offload; the others are about one route.
				s.canUseGSO = s.canUseGSO && errno != unix.EIO
				s.sendAll(failed, false)
			} else if s.socket.sources != nil && (errno == unix.EINVAL || errno == unix.ENETUNREACH) {
				s.socket.sources.setSource(failed[0].Address, netip.Addr{}) // The machine may have lost that address.
			}
		}
	}
}

// prepareMessages fills headers for a non-empty prefix of datagrams.
func (s *sender) prepareMessages(datagrams []datagram.Datagram, useGSO bool) []multiHeader {
	datagrams = datagrams[:min(len(datagrams), len(s.vectors))]
	for i, outgoing := range datagrams {
		s.vectors[i].Base = unsafe.SliceData(outgoing.Data)
		s.vectors[i].SetLen(len(outgoing.Data))
	}
	count := 0
	for first := 0; first < len(datagrams) && count < len(s.headers); count++ {
		header, name := &s.headers[count].header, &s.names[count]
		*header = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(name)), Namelen: s.socket.encodeAddress(name, datagrams[first].Address), Iov: &s.vectors[first],
		}
		segmentCount := 1
		if useGSO {
			segmentCount = countSegments(datagrams[first:])
		}
		header.SetIovlen(segmentCount)
		s.controls[count].attachTo(header, &datagrams[first], segmentCount)
		if sources := s.socket.sources; sources != nil && !datagrams[first].IsFromDialer {
			sources.attachSource(header, &s.sourceControls[count], datagrams[first].Address)
		}
		first += segmentCount
	}
	return s.headers[:count]
}

// countSegments returns how many leading datagrams can form one GSO message:
// they have one source, one destination, one code point and one size, but the last may be shorter.
func countSegments(datagrams []datagram.Datagram) int {
	size := len(datagrams[0].Data)
	limit := min(len(datagrams), maxSegmentCount, maxSegmentedBytes/max(size, 1))
	count := 1
	for ; count < limit && len(datagrams[count-1].Data) == size; count++ {
		next := &datagrams[count]
		if next.Address != datagrams[0].Address || next.IsFromDialer != datagrams[0].IsFromDialer ||
			selectCodePoint(next) != selectCodePoint(&datagrams[0]) || len(next.Data) > size || len(next.Data) == 0 {
			break
		}
	}
	return count
}
