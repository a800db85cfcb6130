package aio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/aio_abi.h.
const (
	commandSyncData     = 3 // IOCB_CMD_FDSYNC
	flagSignalEventFile = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb.
type controlBlock struct {
	_          [4]uint32
	command    uint16
	_          int16
	descriptor uint32
	_          [4]uint64
	flags      uint32
	eventFile  uint32
}

// completion is struct io_event.
type completion struct {
	_      [2]uint64
	result int64
	_      int64
}

// pool keeps kernel objects for reuse. It holds at most as many as were ever in use at once.
type pool[T any] struct {
	mutex sync.Mutex
	idle  []*T
	// hasFailed stops further attempts to create one.
	hasFailed bool
}

// take returns nil if none is idle and create has failed.
func (p *pool[T]) take(create func() (*T, error)) *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.idle); count > 0 {
		element := p.idle[count-1]
		p.idle = p.idle[:count-1]
		return element
	}
	if p.hasFailed {
		return nil
	}
	element, err := create()
	p.hasFailed = err != nil
	return element
}

func (p *pool[T]) put(element *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, element)
}

// pollable is a descriptor that the Go runtime polls.
type pollable struct {
	descriptor int
	connection syscall.RawConn
}

// newPollable takes the results of the call that opened a non-blocking descriptor.
func newPollable(descriptor int, err error) (*pollable, error) {
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "aio")
	if err := file.SetReadDeadline(time.Time{}); err != nil { // The runtime does not poll it.
		return nil, errors.Join(err, file.Close())
	}
	connection, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &pollable{descriptor: descriptor, connection: connection}, nil
}

// syncer is a kernel AIO context for one operation at a time, and the eventfd that signals its completion.
type syncer struct {
	context uintptr
	signal  *pollable
	// request points to block, and is the array that io_submit takes.
	request *controlBlock
	block   controlBlock
}

var (
	syncers pool[syncer]
	timers  pool[pollable]
)

func newSyncer() (*syncer, error) {
	signal, err := newPollable(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC))
	if err != nil {
		return nil, err
	}
	s := &syncer{signal: signal}
	s.request = &s.block
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno != 0 {
		return nil, errno
	}
	return s, nil
}

// SyncData is fdatasync: it makes the content and the length of file durable. file must stay open during the call.
func SyncData(file *os.File) error {
	defer runtime.KeepAlive(file)
	var err error
	isSubmitted := false
	// The kernel's workers serve every process in turn, which delays a sync that a
	// publish waits for. With several processors, a blocked thread costs little.
	if runtime.GOMAXPROCS(0) == 1 {
		if s := syncers.take(newSyncer); s != nil {
			isSubmitted, err = s.syncData(file)
		}
	}
	for !isSubmitted {
		err = unix.Fdatasync(int(file.Fd()))
		isSubmitted = !errors.Is(err, unix.EINTR)
	}
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}

// syncData has a kernel worker run the sync. It returns s to the pool unless the result is unknown.
func (s *syncer) syncData(file *os.File) (isSubmitted bool, err error) {
	s.block = controlBlock{command: commandSyncData, descriptor: uint32(file.Fd()), flags: flagSignalEventFile, eventFile: uint32(s.signal.descriptor)}
	var event completion
	var errno unix.Errno
	isFinished := func(uintptr) bool {
		var count uintptr
		if !isSubmitted { // The poller forgets the events before this call, and none after it.
			count, _, _ = unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.request)))
			isSubmitted = count == 1
			return !isSubmitted
		}
		var noWait unix.Timespec
		for errno = unix.EINTR; errno == unix.EINTR; {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		}
		return count != 0
	}
	err = s.signal.connection.Read(isFinished)
	switch {
	case !isSubmitted:
		syncers.put(s)
		return false, nil
	case err != nil:
		return true, err
	case errno != 0:
		return true, errno
	}
	syncers.put(s)
	if event.result < 0 {
		return true, unix.Errno(-event.result)
	}
	return true, nil
}

// Sleep is time.Sleep with one wake-up and a resolution of microseconds.
func Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	deadline := time.Now().Add(duration)
	timer := timers.take(func() (*pollable, error) {
		return newPollable(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
	})
	if timer != nil {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno == 0 {
			_ = timer.connection.Read(func(uintptr) bool { return !time.Now().Before(deadline) }) // time.Sleep covers a failure.
		}
		timers.put(timer)
	}
	time.Sleep(time.Until(deadline))
}
