package peer

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// brokerNiceness equals the niceness of the lab's gateways.
const brokerNiceness = -20

// raisePriorities applies brokerNiceness to the brokers, and to this process, which emulates the links as a gateway does.
// Processes that start before restorePriority is called inherit it. As in the lab, it has no effect without CAP_SYS_NICE.
func raisePriorities(brokers []*os.Process) (restorePriority func()) {
	originalNiceness, err := getNiceness(os.Getpid())
	if err != nil {
		return func() {}
	}
	for _, broker := range brokers {
		setProcessNiceness(broker.Pid, brokerNiceness)
	}
	setProcessNiceness(os.Getpid(), brokerNiceness)
	return func() { setProcessNiceness(os.Getpid(), originalNiceness) }
}

// setProcessNiceness repeats until no thread changes, because a new thread inherits the niceness of its creator.
func setProcessNiceness(pid, niceness int) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // A process that has ended has no threads.
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The kernel's names are numeric.
			if current, err := getNiceness(threadID); err == nil && current != niceness {
				hasChanged = unix.Setpriority(unix.PRIO_PROCESS, threadID, niceness) == nil || hasChanged
			}
		}
	}
}

// getNiceness converts the result of getpriority(2), which is 20 minus the niceness.
func getNiceness(threadID int) (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - priority, err
}
