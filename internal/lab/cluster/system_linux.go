package cluster

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps a node out of the terminal's process group, so that
// Ctrl-C reaches only the lab. A node that is not detached dies with the lab.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readProcessCPU returns the user and system time of a running process, or 0.
// It reads the clock of clock_getcpuclockid(3), since /proc rounds down to 10 ms.
func readProcessCPU(pid int) time.Duration {
	const schedulerClock = 2
	var reading unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

// syncFileSystem makes everything on the file system of directory durable.
func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Syncfs(int(file.Fd())); err != nil {
		return fmt.Errorf("sync the file system of %s: %w", directory, err)
	}
	return nil
}
