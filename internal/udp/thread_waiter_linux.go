package udp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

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
	socket  int
	yieldAt time.Time

	mutex     sync.Mutex
	timer     timerFile
	isBlocked bool
}

func newThreadWaiter(socket int) (*threadWaiter, error) {
	timer, err := openTimerFile()
	if err != nil {
		return nil, err
	}
	return &threadWaiter{socket: socket, timer: timer}, nil
}

// waitForSocket returns when the socket is readable, at deadline, or when isWoken is set and interruptWait called. It may return early.
func (w *threadWaiter) waitForSocket(deadline time.Time, isWoken *atomic.Bool) {
	if now := time.Now(); now.After(w.yieldAt) {
		w.yieldAt = now.Add(yieldInterval)
		runtime.Gosched()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isWoken.Load() {
		return
	}
	w.timer.setDeadline(deadline)
	descriptors := [...]unix.PollFd{{Fd: int32(w.socket), Events: unix.POLLIN}, {Fd: int32(w.timer.descriptor), Events: unix.POLLIN}}
	w.isBlocked = true
	w.mutex.Unlock()
	_, _ = unix.Ppoll(descriptors[:], nil, nil) // An error is an early return.
	w.mutex.Lock()
	w.isBlocked = false
}

func (w *threadWaiter) interruptWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isBlocked {
		w.timer.setDeadline(expiredDeadline)
	}
}

func (w *threadWaiter) close() error { return w.timer.close() }
