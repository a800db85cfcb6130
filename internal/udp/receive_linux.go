package udp

import (
	"errors"
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/aio"
	"github.com/kernwick/kernwick/internal/datagram"
)

// maxBusyCount is how many consecutive calls of Receive may return without
// waiting before one yields to the other goroutines.
const maxBusyCount = 8

// receiver holds the buffers of recvmmsg and the state of one Receive.
type receiver struct {
	headers   []multiHeader
	vectors   []unix.Iovec
	names     []unix.RawSockaddrInet6
	slots     []byte
	slotBytes int
	// poll and pollTimer are Socket.pollDatagrams and Socket.pollTimer, bound once so that a wait does not allocate.
	poll, pollTimer func(uintptr) bool

	deadline  time.Time
	datagrams []datagram.Datagram
	err       error
	busyCount int
}

func (r *receiver) initialize(socket *Socket, config *Config) {
	count := config.computeSlotCount()
	r.slotBytes = config.computeSlotBytes()
	r.headers, r.vectors, r.names = make([]multiHeader, count), make([]unix.Iovec, count), make([]unix.RawSockaddrInet6, count)
	r.slots = make([]byte, count*r.slotBytes)
	r.poll, r.pollTimer = socket.pollDatagrams, socket.pollTimer
	for i := range count {
		r.vectors[i].Base = &r.slots[i*r.slotBytes]
		r.vectors[i].SetLen(r.slotBytes)
		r.headers[i].header = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&r.names[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &r.vectors[i], Iovlen: 1,
		}
	}
}

// Receive blocks until datagrams arrive, Wake is called, or the deadline passes;
// the zero deadline never does. It reads the socket at least once, so an empty
// result means an empty socket. The result is valid until the next Receive.
func (s *Socket) Receive(deadline time.Time) ([]datagram.Datagram, error) {
	r := &s.receiver
	if r.busyCount++; r.busyCount > maxBusyCount {
		r.busyCount = 0
		// A saturated receiver must not starve other goroutines. The monitor preempts those in turn, and polls their sockets.
		aio.WakeMonitor()
		runtime.Gosched()
	}
	r.deadline, r.datagrams = deadline, r.datagrams[:0]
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
func (s *Socket) pollTimer(epoll uintptr) bool {
	if !s.waiter.armTimer(s.receiver.deadline) {
		return true
	}
	s.waiter.setListening(epoll, false)
	s.receiver.busyCount = 0
	return false
}

// Wake makes the current Receive or Sleep return, or else the next one.
func (s *Socket) Wake() { s.waiter.wake() }

// pollDatagrams reads the socket, and reports whether Receive should return.
func (s *Socket) pollDatagrams(epoll uintptr) bool {
	r := &s.receiver
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(&r.headers[0])), uintptr(len(r.headers)), 0, 0, 0)
		switch errno {
		case 0:
			if r.collectDatagrams(int(count)); len(r.datagrams) > 0 {
				return true
			}
		case unix.EINTR, unix.ENOMEM:
		case unix.EAGAIN:
			if !s.waiter.armTimer(r.deadline) {
				return true
			}
			s.waiter.setListening(epoll, true)
			r.busyCount = 0
			return false
		default:
			r.err = fmt.Errorf("receive on UDP address %s: %w", s.address, errno)
			return true
		}
	}
}

// collectDatagrams appends the first count slots to datagrams, except truncated ones.
func (r *receiver) collectDatagrams(count int) {
	for i := range count {
		received := &r.headers[i]
		received.header.Namelen = unix.SizeofSockaddrInet6
		if received.header.Flags&unix.MSG_TRUNC == 0 {
			slot := r.slots[i*r.slotBytes:][:received.length:r.slotBytes]
			r.datagrams = append(r.datagrams, datagram.Datagram{Address: decodeAddress(&r.names[i]), Data: slot})
		}
	}
}
