package udp

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerFile is a timerfd. Unlike the timeout of a system call, it is exempt from the thread's timer slack.
type timerFile struct {
	descriptor int
	// armedDeadline is when the timer expires, or zero if it is disarmed.
	armedDeadline time.Time
}

func openTimerFile() (timerFile, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return timerFile{descriptor: descriptor}, err
}

// setDeadline makes the descriptor readable from deadline on, or never if that is zero.
func (t *timerFile) setDeadline(deadline time.Time) {
	if deadline.Equal(t.armedDeadline) {
		return
	}
	t.armedDeadline = deadline
	var setting unix.ItimerSpec
	if !deadline.IsZero() {
		// The lower limit keeps the timer armed, and the upper one keeps the seconds within 32 bits.
		setting.Value = unix.NsecToTimespec(int64(min(max(time.Until(deadline), 1), math.MaxInt32*time.Second)))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (t *timerFile) close() error { return unix.Close(t.descriptor) }
