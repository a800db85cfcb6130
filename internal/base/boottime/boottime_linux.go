package boottime

import (
	"syscall"
	"unsafe"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// clockID is CLOCK_BOOTTIME, which package syscall does not define.
const clockID = 7

// Now returns CLOCK_BOOTTIME, which all processes of one machine can compare until it reboots.
// It panics if the kernel refuses the call, because a clock that stands still makes every age too low.
func Now() monotonic.Time {
	var reading syscall.Timespec
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic("read CLOCK_BOOTTIME: " + errno.Error())
	}
	return monotonic.Time(reading.Nano())
}
