package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/lab/emulator"
)

// Usage is what this machine's nodes have used and counted, over all incarnations.
type Usage struct {
	// CPU is user plus system time. EmulatorCPU is the part of it that the link emulator's own code took.
	CPU, EmulatorCPU time.Duration
	// EmulatorWakeups counts the wake-ups of nodes that only the emulator needed. Their cost is in CPU, but not in EmulatorCPU.
	EmulatorWakeups uint64
	// MachineCPU is the busy time of the whole machine since it booted. Unlike CPU, it includes
	// the kernel workers that run the nodes' syncs, and also the lab and every other program.
	MachineCPU time.Duration
	// MaxRSSBytes is the peak resident memory of any node, by class. MaxPrivateBytes leaves out the
	// binary and other mapped files. The memory of a shared process is divided by its number of nodes.
	MaxRSSBytes, MaxPrivateBytes map[string]uint64
	// Counters is indexed as Nodes is. It is zero for the nodes of other machines.
	Counters []emulator.Counters
}

// GetUsage may be called at any time, also after Stop.
func (c *Cluster) GetUsage() Usage {
	usage := Usage{MaxRSSBytes: map[string]uint64{}, MaxPrivateBytes: map[string]uint64{}, Counters: make([]emulator.Counters, len(c.Nodes))}
	usage.MachineCPU = readMachineCPU()
	for _, measured := range c.processes {
		sample, class, nodeCount := measured.sampleUsage(), c.Nodes[measured.nodes[0]].Class, uint64(len(measured.nodes))
		usage.CPU += sample.cpu
		usage.MaxRSSBytes[class] = max(usage.MaxRSSBytes[class], sample.maxRSSBytes/nodeCount)
		usage.MaxPrivateBytes[class] = max(usage.MaxPrivateBytes[class], sample.maxPrivateBytes/nodeCount)
		for _, index := range measured.nodes {
			status := &c.state.Statuses[index]
			usage.EmulatorCPU += time.Duration(status.EmulatorNanoseconds.Load())
			usage.EmulatorWakeups += status.EmulatorWakeups.Load()
			usage.Counters[index] = status.GetCounters()
		}
	}
	return usage
}

type processUsage struct {
	cpu                          time.Duration
	maxRSSBytes, maxPrivateBytes uint64
}

func (p *process) sampleUsage() processUsage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return p.usage
	}
	p.usage.samplePeaks(p.running.child.Pid)
	sample := p.usage
	sample.cpu += readProcessCPU(p.running.child.Pid)
	return sample
}

// samplePeaks reads the kernel's high-water mark. That of wait4 is no use: it starts at the parent's.
func (u *processUsage) samplePeaks(pid int) {
	status := readProcessStatus(pid)
	readBytes := func(key string) uint64 {
		kibibytes, _ := strconv.ParseUint(strings.TrimSuffix(status[key], " kB"), 10, 64) // A process that has exited has none.
		return kibibytes << 10
	}
	peakBytes := readBytes("VmHWM")
	u.maxRSSBytes = max(u.maxRSSBytes, peakBytes)
	u.maxPrivateBytes = max(u.maxPrivateBytes, peakBytes-min(peakBytes, readBytes("RssFile")+readBytes("RssShmem")))
}

// readProcessStatus returns the fields of /proc/PID/status, or none if the process does not exist.
func readProcessStatus(pid int) map[string]string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	fields := map[string]string{}
	for line := range strings.Lines(string(content)) {
		key, value, _ := strings.Cut(line, ":")
		fields[key] = strings.TrimSpace(value)
	}
	return fields
}

// readMachineCPU sums the user, nice, system, irq and softirq columns of /proc/stat.
func readMachineCPU() time.Duration {
	const tickDuration = 10 * time.Millisecond
	content, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, ioWait, irq, softIRQ int64
	_, _ = fmt.Sscanf(string(content), "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ) // Start has checked /proc.
	return time.Duration(user+nice+system+irq+softIRQ) * tickDuration
}
