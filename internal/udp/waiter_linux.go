package udp

import (
	"cmp"
	"errors"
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
// cost two wake-ups and one of the monitor thread. See journal/runtime.md.
type waiter struct {
	epoll      *os.File
	connection syscall.RawConn
	socket     int
	timer      timerFile
	// isListening is false while the socket is taken out of the wait.
	isListening bool
	isWoken     atomic.Bool
	// thread is nil unless short waits block the thread.
	thread *threadWaiter
}

func newWaiter(socket int, blocksThread bool) (*waiter, error) {
	timer, err := openTimerFile()
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		_ = timer.close()
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	err = cmp.Or(
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &event),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, timer.descriptor, &event),
		unix.SetNonblock(epoll, true), // os.NewFile polls only a non-blocking descriptor.
	)
	w := &waiter{epoll: os.NewFile(uintptr(epoll), "epoll"), socket: socket, timer: timer, isListening: true}
	if err == nil && blocksThread {
		w.thread, err = newThreadWaiter(socket)
	}
	if err == nil {
		w.connection, err = w.epoll.SyscallConn()
	}
	if err != nil {
		_ = w.close()
		return nil, err
	}
	return w, nil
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

// wake makes no system call, unless the thread is blocked.
func (w *waiter) wake() {
	if !w.isWoken.Swap(true) {
		_ = w.epoll.SetReadDeadline(expiredDeadline) // It fails only after close.
		if w.thread != nil {
			w.thread.interruptWait()
		}
	}
}

// waitOnThread blocks the thread until the socket is readable, deadline passes or wake is called. It reports
// false at once if the runtime's poller should wait instead. Only poll may call it.
func (w *waiter) waitOnThread(epoll uintptr, deadline time.Time) bool {
	if w.thread == nil || deadline.IsZero() || w.isWoken.Load() {
		return false
	}
	timeout := time.Until(deadline)
	if timeout <= 0 || timeout > maxThreadWait {
		return false
	}
	// The runtime's poller must see no event meanwhile, or it would wake another thread.
	w.armTimer(time.Time{})
	w.setListening(epoll, false)
	w.thread.waitForSocket(deadline, &w.isWoken)
	return true
}

// armTimer makes the timer expire at deadline, or never if that is zero. It
// reports false if the deadline has passed. Only poll may call it.
func (w *waiter) armTimer(deadline time.Time) bool {
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return false
	}
	w.timer.setDeadline(deadline)
	return true
}

// setListening selects whether a readable socket ends the wait. Only poll may call it.
func (w *waiter) setListening(epoll uintptr, isListening bool) {
	if isListening == w.isListening {
		return
	}
	w.isListening = isListening
	var event unix.EpollEvent
	if isListening {
		event.Events = unix.EPOLLIN
	}
	// Both descriptors are open and the socket is registered, so the call cannot fail.
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(w.socket), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (w *waiter) close() error {
	err := cmp.Or(w.epoll.Close(), w.timer.close()) // The first waits for poll to return.
	if w.thread != nil {
		err = cmp.Or(err, w.thread.close())
	}
	return err
}
