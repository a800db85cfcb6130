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

// raisedIOPriority is IOPRIO_CLASS_RT. A real gateway does not share its disk with the devices.
const raisedIOPriority = 1 << 13

func setIOPriority(priority uintptr) {
	const whoThread = 1 // IOPRIO_WHO_PROCESS
	_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, whoThread, 0, priority)
}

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

// listProcessors returns the processors on which the lab may run.
func listProcessors() (processors []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	for processor := 0; len(processors) < allowed.Count(); processor++ {
		if allowed.IsSet(processor) {
			processors = append(processors, processor)
		}
	}
	return processors
}

func raiseOwnPriority() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, raisedNiceness)
		}
	}
}

// startScheduled starts command with the niceness and processors of p. The child
// inherits both from the calling thread, so its Go runtime sees them from the start.
func (p *process) startScheduled(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	niceness, ownNiceness := initialNiceness, getThreadNiceness()
	if p.isGateway {
		niceness = raisedNiceness
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
	defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, ownNiceness) }()
	var assigned, allowed unix.CPUSet
	if len(p.processors) > 0 && unix.SchedGetaffinity(0, &allowed) == nil {
		for _, processor := range p.processors {
			assigned.Set(processor)
		}
		_ = unix.SchedSetaffinity(0, &assigned)
		setIOPriority(raisedIOPriority)
		defer setIOPriority(0)
		defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
	}
	if err := command.Start(); err != nil {
		return err
	}
	if p.isGateway && !p.isDetached {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", command.Process.Pid), []byte(gatewayGroupNiceness), 0)
	}
	return nil
}
