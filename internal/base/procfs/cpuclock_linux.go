package procfs

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadProcessCPU returns the user and system time of the running process pid, or 0 and an error.
// It reads the clock of clock_getcpuclockid(3), since /proc rounds down to 10 ms.
func ReadProcessCPU(pid int) (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var reading unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration(reading.Nano()), nil
}
