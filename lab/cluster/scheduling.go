package cluster

// minCrowdedProcessCount is the number of processes from which the lab keeps gateways and its own client from
// queueing for processors. A real gateway has its own; here each broadcast wakes hundreds of devices at once.
const minCrowdedProcessCount = 150

func (c *Cluster) isCrowded() bool { return len(c.processes) >= minCrowdedProcessCount }

// assignProcessors divides the processors among the gateways, which share them with all devices. Gateways wake
// each other, so Linux would otherwise run all of them on one processor (journal/crowded-machines.md).
func (c *Cluster) assignProcessors() {
	var gateways []*process
	for _, candidate := range c.processes {
		if candidate.isGateway {
			gateways = append(gateways, candidate)
		}
	}
	processors := listProcessors()
	if !c.isCrowded() || len(gateways) == 0 || len(processors) == 0 {
		return
	}
	share := max(len(processors)/len(gateways), 1)
	for index, gateway := range gateways {
		first := index * share
		// A site's first gateways are its voters. Those without a processor of their own double up from the end.
		if first >= len(processors) {
			first = len(processors) - 1 - first%len(processors)
		}
		gateway.processors = processors[first : first+share]
	}
}

// PrioritizeClient lets this process run ahead of the devices of a crowded machine, as a client on another machine would.
func (c *Cluster) PrioritizeClient() {
	if c.isCrowded() {
		raiseOwnPriority()
	}
}
