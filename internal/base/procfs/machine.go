package procfs

import (
	"slices"
	"strings"
	"time"
)

// CPUTimes has the machine's CPU counters at one instant, each summed over all cores.
type CPUTimes struct {
	ReadAt              time.Time
	CoreCount           int
	Idle, IOWait, Steal time.Duration
}

// ReadCPUTimes returns zero counters without /proc.
func ReadCPUTimes() CPUTimes {
	const idleIndex, ioWaitIndex, stealIndex = 4, 5, 8
	content := readFile("stat")
	total, _, _ := strings.Cut(content, "\n")
	fields := strings.Fields(total)
	return CPUTimes{
		ReadAt: time.Now(), CoreCount: strings.Count(content, "\ncpu"),
		Idle: parseTicks(fields, idleIndex), IOWait: parseTicks(fields, ioWaitIndex), Steal: parseTicks(fields, stealIndex),
	}
}

// ComputeCapacity returns the time of all cores since earlier.
func (t CPUTimes) ComputeCapacity(earlier CPUTimes) time.Duration {
	return t.ReadAt.Sub(earlier.ReadAt) * time.Duration(t.CoreCount)
}

// ComputeBusyTime returns the time since earlier in which the cores were not idle. A tickless kernel measures
// idle time, but only samples user and system time at its ticks, which undercounts short wake-ups (journal/measurements/scale.md).
func (t CPUTimes) ComputeBusyTime(earlier CPUTimes) time.Duration {
	return max(0, t.ComputeCapacity(earlier)-(t.Idle+t.IOWait-earlier.Idle-earlier.IOWait))
}

// ReadAvailableBytes returns the kernel's estimate of the memory that is available without swapping.
func ReadAvailableBytes() uint64 { return findBytes(readFields("meminfo"), "MemAvailable:") }

// ReadUDPBufferDrops returns how many datagrams the kernel has dropped because a socket's buffer was full.
func ReadUDPBufferDrops() uint64 {
	// A line of names precedes the line of their values, and both start with the protocol.
	_, udp, _ := strings.Cut(readFile("net/snmp"), "Udp:")
	names, values, _ := strings.Cut(udp, "Udp:")
	return parseField(strings.Fields(values), slices.Index(strings.Fields(names), "RcvbufErrors"))
}
