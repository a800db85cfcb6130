package cluster

// minOversubscribedProcessCount is the number of processes from which the lab's own client would queue for processors behind the devices.
const minOversubscribedProcessCount = 150

// PrioritizeClient lets this process run ahead of the devices of a crowded machine, as a client on another machine would.
func (c *Cluster) PrioritizeClient() {
	if len(c.processes) >= minOversubscribedProcessCount {
		raiseOwnPriority()
	}
}
