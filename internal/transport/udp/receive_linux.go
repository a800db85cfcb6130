package udp

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/storage/aio"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// maxBusyCount is how many consecutive calls of Receive may return without
// waiting before one yields to the other goroutines.
const maxBusyCount = 8

// maxCoalescedBytes bounds one message with generic receive offload (GRO): consecutive
// datagrams from one address that pass through the network stack and the socket together.
const maxCoalescedBytes = 64 << 10

// coalescingControl is the control message UDP_GRO. Go pads it as CMSG_SPACE does.
type coalescingControl struct {
	header       unix.Cmsghdr
	segmentBytes int32
}

// receiver holds the arguments of recvmsg and the state of one Receive.
type receiver struct {
	header  unix.Msghdr
	vector  unix.Iovec
	name    unix.RawSockaddrInet6
	control coalescingControl
	// arena holds the data of datagrams without gaps, so a small batch touches few pages.
	// free is its unused end.
	arena, free                        []byte
	maxDatagramBytes, maxDatagramCount int
	maxQuietDelay                      time.Duration
	// poll and pollTimer are Socket.pollDatagrams and Socket.pollTimer, bound once so that a wait does not allocate.
	poll, pollTimer func(uintptr) bool

	deadline  time.Time
	datagrams []datagram.Datagram
	err       error
	busyCount int
}

func (r *receiver) initialize(socket *Socket, config *Config) {
	r.maxDatagramBytes, r.maxDatagramCount = config.computeSlotBytes(), config.computeSlotCount()
	r.maxQuietDelay = config.MaxQuietDelay
	r.arena = make([]byte, 2*(r.maxDatagramCount*r.maxDatagramBytes+maxCoalescedBytes)) // A busy main socket must not starve the quiet one.
	r.poll, r.pollTimer = socket.pollDatagrams, socket.pollTimer
	r.vector.SetLen(maxCoalescedBytes)
	r.header = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&r.name)), Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control)),
	}
	enableGRO(socket.descriptor)
}

func enableGRO(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // Without it, each message is one datagram.
}

// Receive blocks until datagrams arrive, Wake is called, or the deadline passes;
// the zero deadline never does. It reads the socket at least once, so an empty
// result means an empty socket. The result is valid until the next Receive.
func (s *Socket) Receive(deadline time.Time) ([]datagram.Datagram, error) {
	r := &s.receiver
	r.busyCount++
	if r.busyCount > maxBusyCount {
		r.busyCount = 0
		// A saturated receiver must not starve other goroutines. The monitor preempts those in turn, and polls their sockets.
		aio.WakeMonitor()
		runtime.Gosched()
	}
	r.deadline, r.datagrams, r.free = deadline, r.datagrams[:0], r.arena
	err := s.waiter.waitUntil(r.poll)
	for errors.Is(err, errWoken) {
		r.deadline = expiredDeadline
		err = s.waiter.waitUntil(r.poll)
	}
	if err != nil {
		return nil, err
	}
	return r.datagrams, r.err
}

// Sleep blocks until Wake is called or the deadline passes. Arriving datagrams do not wake the process.
func (s *Socket) Sleep(deadline time.Time) {
	s.receiver.deadline = deadline
	_ = s.waiter.waitUntil(s.receiver.pollTimer) // The next Receive reports a closed socket.
}

// pollTimer reports whether Sleep should return.
func (s *Socket) pollTimer(epoll uintptr) bool { return s.prepareWait(epoll, false) }

// prepareWait sets up a wait in the runtime's poller, unless the deadline has passed.
func (s *Socket) prepareWait(epoll uintptr, isListening bool) (hasDeadlinePassed bool) {
	if !s.waiter.armTimer(s.receiver.deadline) {
		return true
	}
	s.waiter.socket.setListening(epoll, isListening)
	if s.quietDescriptor != noDescriptor {
		s.waiter.quietSocket.setListening(epoll, isListening && s.receiver.mustWakeForQuietDatagrams())
	}
	s.receiver.busyCount = 0
	return false
}

func (r *receiver) mustWakeForQuietDatagrams() bool {
	return r.maxQuietDelay != UnlimitedDelay && (r.deadline.IsZero() || time.Until(r.deadline) > r.maxQuietDelay)
}

// Wake makes the current Receive or Sleep return, or else the next one.
func (s *Socket) Wake() { s.waiter.wake() }

// pollDatagrams reads the socket, and reports whether Receive should return.
func (s *Socket) pollDatagrams(epoll uintptr) bool {
	r := &s.receiver
	if !s.waiter.socket.isListening && (r.deadline.IsZero() || time.Until(r.deadline) > 0) {
		s.waiter.socket.setListening(epoll, true)
	}
	s.readDatagrams(s.descriptor, r.maxDatagramCount)
	mayWait := len(r.datagrams) == 0 && r.err == nil && !s.prepareWait(epoll, true)
	if mayWait && !s.waiter.quietSocket.isListening {
		return false
	}
	if s.quietDescriptor != noDescriptor {
		// Reading them last finds all that precede the datagram which ended the wait. They are then moved to the front.
		mainCount := len(r.datagrams)
		s.readDatagrams(s.quietDescriptor, mainCount+maxSlotCount)
		r.datagrams = append(r.datagrams, r.datagrams[:mainCount]...)
		r.datagrams = slices.Delete(r.datagrams, 0, mainCount)
	}
	return !mayWait || len(r.datagrams) > 0 || r.err != nil
}

// readDatagrams appends to the result of Receive until the socket descriptor is empty or the result is full.
func (s *Socket) readDatagrams(descriptor, maxCount int) {
	r := &s.receiver
	for len(r.datagrams) < maxCount && len(r.free) >= maxCoalescedBytes {
		r.vector.Base, r.header.Namelen, r.control.segmentBytes = &r.free[0], unix.SizeofSockaddrInet6, 0
		r.header.SetControllen(int(unsafe.Sizeof(r.control)))
		if s.sources != nil {
			s.sources.prepareReceive(&r.header)
		}
		length, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.header)), 0)
		switch errno {
		case 0:
			if s.sources != nil {
				r.control.segmentBytes = s.sources.parseControls(&r.header, decodeAddress(&r.name))
			}
			r.free = r.free[r.collectDatagrams(r.free[:length], descriptor == s.quietDescriptor):]
		case unix.EINTR, unix.ENOMEM:
		case unix.EAGAIN:
			return
		default:
			r.err = fmt.Errorf("receive on UDP address %s: %w", s.address, errno)
			return
		}
	}
}

// collectDatagrams splits the message that was just read into datagrams, and drops
// those that exceed maxDatagramBytes. It returns the number of bytes that the others occupy.
func (r *receiver) collectDatagrams(data []byte, isQuiet bool) (keptBytes int) {
	segmentBytes := cmp.Or(int(r.control.segmentBytes), len(data), 1)
	if segmentBytes > r.maxDatagramBytes {
		tail := data[len(data)-len(data)%segmentBytes:] // The last datagram may be shorter.
		if len(tail) > r.maxDatagramBytes {
			return 0
		}
		data = data[:copy(data, tail)]
	}
	address := decodeAddress(&r.name)
	for segment := range slices.Chunk(data, segmentBytes) {
		r.datagrams = append(r.datagrams, datagram.Datagram{Address: address, Data: segment, IsQuiet: isQuiet})
	}
	return len(data)
}
