package cluster

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/lab/emulator"
)

// Usage is what this machine's nodes have used and counted, over all incarnations.
type Usage struct {
	// CPU is user plus system time. EmulatorCPU is the part of it that the link emulator's own code took.
	CPU, EmulatorCPU time.Duration
	// GatewayCPU is the part of CPU that gateways took.
	GatewayCPU time.Duration
	// MaxRSSBytes is the peak resident memory of any node, by class. MaxPrivateBytes leaves out the
	// binary and other mapped files. The memory of a shared process is divided by its number of nodes.
	MaxRSSBytes, MaxPrivateBytes map[string]uint64
	// Counters is indexed as Nodes is. It is zero for the nodes of other machines.
	Counters []emulator.Counters
}

// GetUsage may be called at any time, also after Stop.
func (c *Cluster) GetUsage() Usage {
	usage := Usage{MaxRSSBytes: map[string]uint64{}, MaxPrivateBytes: map[string]uint64{}, Counters: make([]emulator.Counters, len(c.Nodes))}
	for _, measured := range c.processes {
		sample, class, nodeCount := measured.sampleUsage(), c.Nodes[measured.nodes[0]].Class, uint64(len(measured.nodes))
		usage.CPU += sample.cpu
		if measured.isGateway {
			usage.GatewayCPU += sample.cpu
		}
		usage.MaxRSSBytes[class] = max(usage.MaxRSSBytes[class], sample.maxRSSBytes/nodeCount)
		usage.MaxPrivateBytes[class] = max(usage.MaxPrivateBytes[class], sample.maxPrivateBytes/nodeCount)
		for _, index := range measured.nodes {
			status := &c.state.Statuses[index]
			usage.EmulatorCPU += time.Duration(status.EmulatorNanoseconds.Load())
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
	runningCPU, _ := procfs.ReadProcessCPU(p.running.child.Pid) // The result is 0 once the process has been reaped.
	sample.cpu += runningCPU
	return sample
}

// samplePeaks reads the kernel's high-water mark. That of wait4 is no use: it starts at the parent's.
func (u *processUsage) samplePeaks(pid int) {
	memory := procfs.ReadMemory(pid)
	u.maxRSSBytes, u.maxPrivateBytes = max(u.maxRSSBytes, memory.PeakBytes), max(u.maxPrivateBytes, memory.PeakPrivateBytes)
}
