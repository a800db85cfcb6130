package udp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime's monitor thread takes the processor from a goroutine that has spent 10 ms in one
// system call or without yielding, and then polls every 20 us. Both limits stay below that.
const (
	maxThreadWait = 5 * time.Millisecond
	yieldInterval = 4 * time.Millisecond
)

// threadWaiter waits for a socket in a blocking system call. With several processors, each return
// from the runtime's poller wakes a second thread to take over the polling. See journal/leaf-cpu.md.
type threadWaiter struct {
	socket, event int
	yieldAt       time.Time

	// mutex keeps interruptWait from writing to event after the wait has ended.
	mutex                    sync.Mutex
	isBlocked, isInterrupted bool
}

func newThreadWaiter(socket int) (*threadWaiter, error) {
	event, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &threadWaiter{socket: socket, event: event}, nil
}

// waitForSocket returns when the socket is readable, at deadline, or when isWoken is set and interruptWait called. It may return early.
func (w *threadWaiter) waitForSocket(deadline time.Time, isWoken *atomic.Bool) {
	if now := time.Now(); now.After(w.yieldAt) {
		w.yieldAt = now.Add(yieldInterval)
		runtime.Gosched()
	}
	w.setBlocked(true)
	defer w.setBlocked(false)
	if timeout := time.Until(deadline); timeout > 0 && !isWoken.Load() {
		descriptors := [...]unix.PollFd{{Fd: int32(w.socket), Events: unix.POLLIN}, {Fd: int32(w.event), Events: unix.POLLIN}}
		_, _ = unix.Ppoll(descriptors[:], new(unix.NsecToTimespec(int64(timeout))), nil) // An error is an early return.
	}
}

func (w *threadWaiter) setBlocked(isBlocked bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInterrupted {
		w.transferCount(unix.SYS_READ)
	}
	w.isBlocked, w.isInterrupted = isBlocked, false
}

func (w *threadWaiter) interruptWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isBlocked && !w.isInterrupted {
		w.isInterrupted = true
		w.transferCount(unix.SYS_WRITE)
	}
}

// transferCount sets or clears the eventfd. Neither can block or fail.
func (w *threadWaiter) transferCount(trap uintptr) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(trap, uintptr(w.event), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

func (w *threadWaiter) close() error { return unix.Close(w.event) }
