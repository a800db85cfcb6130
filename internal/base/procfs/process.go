// Package procfs reads the state of processes and of the machine from Linux's /proc.
package procfs

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Memory is the resident memory of a process. The private figures leave out the binary and other mapped files.
type Memory struct {
	PeakBytes, PeakPrivateBytes, PrivateBytes uint64
}

// ReadMemory returns the memory of process pid, or zeros if it has exited.
func ReadMemory(pid int) Memory {
	fields := readFields(fmt.Sprintf("%d/status", pid))
	peakBytes := findBytes(fields, "VmHWM:")
	mappedBytes := findBytes(fields, "RssFile:") + findBytes(fields, "RssShmem:")
	return Memory{PeakBytes: peakBytes, PeakPrivateBytes: peakBytes - min(peakBytes, mappedBytes), PrivateBytes: findBytes(fields, "RssAnon:")}
}

// ReadOwnCPU returns the user and system time of this process, or 0 without /proc.
func ReadOwnCPU() time.Duration {
	const userTimeIndex, systemTimeIndex = 11, 12
	fields := readStat("self")
	return parseTicks(fields, userTimeIndex) + parseTicks(fields, systemTimeIndex)
}

// WaitUntilStopped returns once every thread of process pid has stopped. After SIGSTOP, the other threads keep running
// while the thread that receives the signal is in disk I/O. The error is os.ErrProcessDone if the process has exited.
func WaitUntilStopped(pid int, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		time.Sleep(stopPollInterval)
		if IsStopped(pid) {
			return nil
		} else if HasExited(pid) {
			return fmt.Errorf("wait for process %d to stop: %w", pid, os.ErrProcessDone)
		}
	}
	return fmt.Errorf("timeout of %s waiting for process %d to stop", timeout, pid)
}

// IsStopped reports whether a signal has stopped every thread of process pid.
func IsStopped(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		fields := readStat(fmt.Sprintf("%d/task/%s", pid, thread.Name()))
		return len(fields) == 0 || fields[0] != "T"
	})
}

// HasExited is also true for a process that its parent has not reaped yet.
func HasExited(pid int) bool {
	const threadCountIndex = 17
	fields := readStat(strconv.Itoa(pid))
	return len(fields) == 0 || fields[0] == "Z" && parseField(fields, threadCountIndex) == 1
}

// readStat returns the fields of /proc/TASK/stat that follow the command's name.
func readStat(task string) []string {
	content := readFile(task + "/stat")
	return strings.Fields(content[strings.LastIndex(content, ")")+1:])
}
