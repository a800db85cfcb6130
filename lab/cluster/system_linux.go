package cluster

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// newAttributes keeps a node out of the terminal's process group, so that
// Ctrl-C reaches only the lab. A node that is not detached dies with the lab.
// A gateway gets a session, which Linux schedules as one group. Within the devices' group,
// each device that wakes would preempt it whatever its niceness (journal/measurements/crowded-machines.md).
func (p *process) newAttributes() *syscall.SysProcAttr {
	if p.isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setsid: p.isGateway, Setpgid: !p.isGateway, Pdeathsig: syscall.SIGKILL}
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
