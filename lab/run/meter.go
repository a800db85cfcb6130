package run

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/lab/report"
)

// machineReading has the kernel's counters of this machine at one instant.
type machineReading struct {
	procfs.CPUTimes
	scheduledCPU, driverCPU          time.Duration
	droppedDatagrams, availableBytes uint64
}

func readMachine() machineReading {
	return machineReading{procfs.ReadCPUTimes(), readScheduledCPU(), procfs.ReadOwnCPU(), procfs.ReadUDPBufferDrops(), procfs.ReadAvailableBytes()}
}

// readScheduledCPU returns the time that the scheduler has charged to all tasks of the root cgroup, or 0 without cgroups.
func readScheduledCPU() time.Duration {
	for _, source := range []struct {
		path, format string
		unit         time.Duration
	}{
		{"/sys/fs/cgroup/cpuacct/cpuacct.usage", "%d", time.Nanosecond},
		{"/sys/fs/cgroup/cpu.stat", "usage_usec %d", time.Microsecond},
	} {
		var count int64
		content, _ := os.ReadFile(source.path) // A machine has at most one of the files.
		if _, err := fmt.Sscanf(string(content), source.format, &count); err == nil {
			return time.Duration(count) * source.unit
		}
	}
	return 0
}

// computeBusyTime returns the larger of two lower bounds. The kernel's idle time overlaps the time that it charges
// to tasks that wake often, and the scheduler's sum omits interrupts and the tasks outside a container.
func (r machineReading) computeBusyTime(earlier machineReading) time.Duration {
	return max(r.ComputeBusyTime(earlier.CPUTimes), r.scheduledCPU-earlier.scheduledCPU)
}

func roundSeconds(duration time.Duration) float64 { return duration.Round(time.Millisecond).Seconds() }

// describeLoad summarizes readings, which are one second apart. The nodes used nodeCPU between the first and the last.
func describeLoad(readings []machineReading, nodeCPU time.Duration) report.Machine {
	first, last := readings[0], readings[len(readings)-1]
	computeShare := func(duration time.Duration) float64 {
		return math.Round(1000*float64(duration)/float64(max(1, last.ComputeCapacity(first.CPUTimes)))) / 1000
	}
	driverCPU := last.driverCPU - first.driverCPU
	busyTime := max(last.computeBusyTime(first), nodeCPU+driverCPU)
	machine := report.Machine{
		CoreCount: last.CoreCount, Load: computeShare(busyTime), Steal: computeShare(last.Steal - first.Steal),
		IOWait:  computeShare(max(0, last.IOWait-first.IOWait)), // The kernel's count can decrease.
		BusyCPU: roundSeconds(busyTime), NodeCPU: roundSeconds(nodeCPU), DriverCPU: roundSeconds(driverCPU),
		DroppedDatagrams: last.droppedDatagrams - first.droppedDatagrams, MinAvailableBytes: first.availableBytes,
	}
	for index, reading := range readings[1:] {
		previous := readings[index]
		capacity := max(1, reading.ComputeCapacity(previous.CPUTimes))
		machine.LoadPercent = append(machine.LoadPercent, int(100*reading.computeBusyTime(previous)/capacity))
		machine.StealPercent = append(machine.StealPercent, int(100*(reading.Steal-previous.Steal)/capacity))
		machine.MinAvailableBytes = min(machine.MinAvailableBytes, reading.availableBytes)
	}
	return machine
}
