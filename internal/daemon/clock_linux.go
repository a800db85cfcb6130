package daemon

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/monotonic"
)

// readClock reads CLOCK_BOOTTIME. Unlike the clock of package time it counts
// suspend, so a device that resumes knows that it is stale and that its leases have ended.
func readClock() monotonic.Time {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return monotonic.Time(now.Nano()) + clockOrigin
}
