package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/datagram"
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

// sender holds the arguments of sendmmsg. Each datagram has one vector, so GSO copies nothing.
type sender struct {
	headers   []multiHeader
	names     []unix.RawSockaddrInet6
	controls  []segmentControl
	vectors   []unix.Iovec
	canUseGSO bool
}

func (s *sender) initialize(descriptor int, config *Config) {
	count := config.computeSlotCount()
	s.headers, s.names, s.controls = make([]multiHeader, count), make([]unix.RawSockaddrInet6, count), make([]segmentControl, count)
	s.vectors = make([]unix.Iovec, 4*count)
	_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	s.canUseGSO = err == nil
}

// Send sends the datagrams without blocking, and drops those that the kernel refuses.
func (s *Socket) Send(datagrams []datagram.Datagram) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if !s.isClosed {
		s.sendAll(datagrams, s.sender.canUseGSO)
	}
}

func (s *Socket) sendAll(datagrams []datagram.Datagram, useGSO bool) {
	for len(datagrams) > 0 {
		headers := s.prepareMessages(datagrams, useGSO)
		sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.descriptor),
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
				s.sender.canUseGSO = s.sender.canUseGSO && errno != unix.EIO
				s.sendAll(failed, false)
			}
		}
	}
}

// prepareMessages fills headers for a non-empty prefix of datagrams.
func (s *Socket) prepareMessages(datagrams []datagram.Datagram, useGSO bool) []multiHeader {
	sender := &s.sender
	datagrams = datagrams[:min(len(datagrams), len(sender.vectors))]
	for i, outgoing := range datagrams {
		sender.vectors[i].Base = unsafe.SliceData(outgoing.Data)
		sender.vectors[i].SetLen(len(outgoing.Data))
	}
	count := 0
	for first := 0; first < len(datagrams) && count < len(sender.headers); count++ {
		header, name := &sender.headers[count].header, &sender.names[count]
		*header = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(name)), Namelen: s.encodeAddress(name, datagrams[first].Address), Iov: &sender.vectors[first],
		}
		segmentCount := 1
		if useGSO {
			segmentCount = countSegments(datagrams[first:])
		}
		header.SetIovlen(segmentCount)
		if segmentCount > 1 {
			control := &sender.controls[count]
			*control = segmentControl{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(len(datagrams[first].Data))}
			control.header.SetLen(unix.CmsgLen(2))
			header.Control = (*byte)(unsafe.Pointer(control))
			header.SetControllen(int(unsafe.Sizeof(*control)))
		}
		first += segmentCount
	}
	return sender.headers[:count]
}

// countSegments returns how many leading datagrams can form one GSO message:
// they have one destination and one size, but the last may be shorter.
func countSegments(datagrams []datagram.Datagram) int {
	size := len(datagrams[0].Data)
	limit := min(len(datagrams), maxSegmentCount, maxSegmentedBytes/max(size, 1))
	count := 1
	for ; count < limit && len(datagrams[count-1].Data) == size; count++ {
		if next := &datagrams[count]; next.Address != datagrams[0].Address || len(next.Data) > size || len(next.Data) == 0 {
			break
		}
	}
	return count
}
