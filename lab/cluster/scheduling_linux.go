package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// raisedNiceness needs CAP_SYS_NICE. The lab works without it, so errors of scheduling calls are ignored.
const raisedNiceness = -20

// gatewayGroupNiceness weighs a gateway's session against that of all devices. At 0, devices on its processor starve.
const gatewayGroupNiceness = "5"

// initialNiceness is what devices get, also after raiseOwnPriority.
var initialNiceness = getThreadNiceness()

func getThreadNiceness() int {
	const offset = 20 // The system call returns offset - niceness.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return offset - priority
}

func raiseOwnPriority() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, raisedNiceness)
		}
	}
}

// listAllowedCores returns the CPU affinity of the calling thread.
func listAllowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // The set stays empty on a machine with more cores than it can hold.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setThreadCores(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}

// startScheduled starts command with the niceness and the cores of p, which all threads of the child inherit from the calling thread.
func (p *process) startScheduled(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	niceness, ownNiceness := initialNiceness, getThreadNiceness()
	if p.isGateway {
		niceness = raisedNiceness
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
	defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, ownNiceness) }()
	if p.cores != nil {
		ownCores := listAllowedCores()
		if err := setThreadCores(p.cores); err != nil {
			return fmt.Errorf("set the CPU affinity to %v: %w", p.cores, err)
		}
		defer func() { _ = setThreadCores(ownCores) }()
	}
	if err := command.Start(); err != nil {
		return err
	}
	if p.isGateway && !p.isDetached {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", command.Process.Pid), []byte(gatewayGroupNiceness), 0)
	}
	return nil
}
