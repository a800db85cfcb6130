package run

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/lab/report"
)

// machineReading has the kernel's counters of this machine at one instant.
type machineReading struct {
	procfs.CPUTimes
	driverCPU                        time.Duration
	droppedDatagrams, availableBytes uint64
}

func readMachine() machineReading {
	return machineReading{procfs.ReadCPUTimes(), procfs.ReadOwnCPU(), procfs.ReadUDPBufferDrops(), procfs.ReadAvailableBytes()}
}

func roundSeconds(duration time.Duration) float64 { return duration.Round(time.Millisecond).Seconds() }

// describeLoad summarizes readings, which are one second apart.
func describeLoad(readings []machineReading) report.Machine {
	first, last := readings[0], readings[len(readings)-1]
	computeShare := func(duration time.Duration) float64 {
		return math.Round(1000*float64(duration)/float64(max(1, last.ComputeCapacity(first.CPUTimes)))) / 1000
	}
	busyTime := last.ComputeBusyTime(first.CPUTimes)
	machine := report.Machine{
		CoreCount: last.CoreCount, Load: computeShare(busyTime), Steal: computeShare(last.Steal - first.Steal),
		IOWait:  computeShare(max(0, last.IOWait-first.IOWait)), // The kernel's count can decrease.
		BusyCPU: roundSeconds(busyTime), DriverCPU: roundSeconds(last.driverCPU - first.driverCPU),
		DroppedDatagrams: last.droppedDatagrams - first.droppedDatagrams, MinAvailableBytes: first.availableBytes,
	}
	for index, reading := range readings[1:] {
		previous := readings[index].CPUTimes
		machine.LoadPercent = append(machine.LoadPercent, int(100*reading.ComputeBusyTime(previous)/max(1, reading.ComputeCapacity(previous))))
		machine.MinAvailableBytes = min(machine.MinAvailableBytes, reading.availableBytes)
	}
	return machine
}
