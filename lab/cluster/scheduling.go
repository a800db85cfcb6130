package cluster

import "slices"

// minOversubscribedProcessCount is the number of processes from which the lab's own client would queue for processors behind the devices.
const minOversubscribedProcessCount = 150

// PrioritizeClient lets this process run ahead of the devices of a crowded machine, as a client on another machine would.
func (c *Cluster) PrioritizeClient() {
	if len(c.processes) >= minOversubscribedProcessCount {
		raiseOwnPriority()
	}
}

// assignCores gives the first gatewayCoreCount of cores to the gateways, and the others to the devices. With only one kind of process, it assigns none.
func assignCores(processes []*process, cores []int, gatewayCoreCount int) {
	hasGateway := slices.ContainsFunc(processes, func(p *process) bool { return p.isGateway })
	hasDevice := slices.ContainsFunc(processes, func(p *process) bool { return !p.isGateway })
	if gatewayCoreCount == 0 || !hasGateway || !hasDevice {
		return
	}
	for _, p := range processes {
		if p.isGateway {
			p.cores = cores[:gatewayCoreCount]
		} else {
			p.cores = cores[gatewayCoreCount:]
		}
	}
}
