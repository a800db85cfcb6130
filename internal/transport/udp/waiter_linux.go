package udp

import (
	"cmp"
	"errors"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waiter parks a goroutine until a socket is readable, a timer expires or wake is called.
//
// The Go runtime polls one epoll descriptor that contains the socket and a
// timerfd. Given the socket itself, the runtime would also wake a thread for
// each datagram sent (EPOLLOUT). Its own timers have a resolution of 1 ms, and
// cost two wake-ups and one of the monitor thread. See journal/measurements/runtime.md.
type waiter struct {
	epoll               *os.File
	connection          syscall.RawConn
	timer               int
	socket, quietSocket registration
	// armedDeadline is when the timer expires, or zero if it is disarmed.
	armedDeadline time.Time
	isWoken       atomic.Bool
}

// registration is a socket in the epoll descriptor.
type registration struct {
	descriptor int
	// isListening is false while the socket is taken out of the wait.
	isListening bool
}

func newWaiter(socket int) (*waiter, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		_ = unix.Close(timer)
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	err = cmp.Or(
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &event),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, timer, &event),
		unix.SetNonblock(epoll, true), // os.NewFile polls only a non-blocking descriptor.
	)
	w := &waiter{epoll: os.NewFile(uintptr(epoll), "epoll"), socket: registration{socket, true}, timer: timer}
	if err == nil {
		w.connection, err = w.epoll.SyscallConn()
	}
	if err != nil {
		_ = w.close()
		return nil, err
	}
	return w, nil
}

func (w *waiter) addQuietSocket(descriptor int) (err error) {
	w.quietSocket = registration{descriptor: descriptor}
	controlErr := w.connection.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{})
	})
	return cmp.Or(controlErr, err)
}

// waitUntil calls poll at once and after each event, until it returns true or
// wake is called. In that case it returns errWoken. It never calls poll after close has returned.
func (w *waiter) waitUntil(poll func(uintptr) bool) error {
	err := w.connection.Read(poll)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The order matters: a wake between these two lines merges with the one that is being consumed.
		_ = w.epoll.SetReadDeadline(time.Time{})
		w.isWoken.Store(false)
		return errWoken
	}
	if err != nil {
		return net.ErrClosed
	}
	return nil
}

var errWoken = errors.New("woken")

// wake makes no system call.
func (w *waiter) wake() {
	if !w.isWoken.Swap(true) {
		_ = w.epoll.SetReadDeadline(expiredDeadline) // It fails only after close.
	}
}

// armTimer makes the timer expire at deadline, or never if that is zero. It
// reports false if the deadline has passed. Only poll may call it.
func (w *waiter) armTimer(deadline time.Time) bool {
	var setting unix.ItimerSpec
	if !deadline.IsZero() {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return false
		}
		// The limit keeps the seconds within 32 bits.
		setting.Value = unix.NsecToTimespec(int64(min(remaining, math.MaxInt32*time.Second)))
	}
	if !deadline.Equal(w.armedDeadline) {
		w.armedDeadline = deadline
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
	return true
}

// setListening selects whether a readable socket ends the wait. Only poll may call it.
//
// A read must follow, because a datagram that arrived earlier may cause no event: nobody calls epoll_wait
// on this descriptor, so the socket can still be in its ready list, and EPOLL_CTL_MOD then wakes no poller.
func (r *registration) setListening(epoll uintptr, isListening bool) {
	if isListening == r.isListening {
		return
	}
	r.isListening = isListening
	var event unix.EpollEvent
	if isListening {
		event.Events = unix.EPOLLIN
	}
	// Both descriptors are open and the socket is registered, so the call cannot fail.
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(r.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (w *waiter) close() error { return cmp.Or(w.epoll.Close(), unix.Close(w.timer)) }
