package cluster

import (
	"cmp"
	"math"
	"slices"

	"github.com/kernwick/kernwick/lab/scenario"
)

// Assignment says which machine runs each part of a scenario.
type Assignment struct {
	// NodeMachines is by node.
	NodeMachines []int
	// ClientMachines is by site. That machine drives the site's senders, moves and removals.
	ClientMachines []int
}

// AssignMachines divides the scenario by expected load. Every machine computes the same result.
func (m *Machines) AssignMachines(spec *scenario.Scenario) Assignment {
	loads := estimateSiteLoads(spec)
	firstDeviceMachine := m.GatewayMachineCount + m.ClientMachineCount
	isSeparate := m.GatewayMachineCount > 0
	devicePool := machinePool{first: firstDeviceMachine, count: m.GetCount() - firstDeviceMachine}
	deviceMachines := devicePool.assignSites(loads.devices, func(site, partCount int) int {
		if !isSeparate {
			return 1
		}
		return min(partCount, spec.Sites[site].NodeCount-loads.gatewayCounts[site])
	})
	gatewayMachines := slices.Clone(deviceMachines)
	if isSeparate {
		gatewayMachines = machinePool{count: m.GatewayMachineCount}.assignSites(loads.gateways, func(site, partCount int) int {
			if m.SpreadGateways {
				return loads.gatewayCounts[site]
			}
			return min(partCount, loads.gatewayCounts[site])
		})
	} else if m.SpreadGateways {
		for site, machines := range deviceMachines {
			gatewayMachines[site] = devicePool.listMachinesFrom(machines[0])
		}
	}
	clientMachines := gatewayMachines
	if m.ClientMachineCount > 0 {
		clientPool := machinePool{first: m.GatewayMachineCount, count: m.ClientMachineCount}
		clientMachines = clientPool.assignSites(loads.clients, func(int, int) int { return 1 })
	}

	var assignment Assignment
	for site := range spec.Sites {
		assignment.ClientMachines = append(assignment.ClientMachines, clientMachines[site][0])
		assignment.NodeMachines = append(assignment.NodeMachines, assignNodes(spec.ListSiteNodes(site), gatewayMachines[site], deviceMachines[site])...)
	}
	return assignment
}

// assignNodes distributes the nodes of one site round-robin. Each machine gets an equal
// share of the robots of every zone, and so of the load on the radio.
func assignNodes(nodes []scenario.Node, gatewayMachines, deviceMachines []int) (nodeMachines []int) {
	type group struct {
		class *scenario.Class
		zone  int
	}
	assignedCounts := map[group]int{}
	for _, node := range nodes {
		key, machines := group{node.Class, node.ZoneIndex}, deviceMachines
		if node.IsGateway() {
			key.zone, machines = 0, gatewayMachines
		}
		nodeMachines = append(nodeMachines, machines[(max(0, key.zone)+assignedCounts[key])%len(machines)])
		assignedCounts[key]++
	}
	return nodeMachines
}

// machinePool is a range of machines of equal size.
type machinePool struct{ first, count int }

// listMachinesFrom returns the pool's machines in cyclic order, beginning with start.
func (p machinePool) listMachinesFrom(start int) []int {
	machines := make([]int, p.count)
	for index := range machines {
		machines[index] = p.first + (start-p.first+index)%p.count
	}
	return machines
}

// maxPartLoad is the load, relative to the mean of the pool's machines, above which a site is split.
const maxPartLoad = 1.1

// assignSites returns the machines of each site. It splits sites into equal parts, and puts the largest parts first on the
// least loaded machines. adjustPartCount receives the number of parts that a site's load needs, and returns the number to use.
func (p machinePool) assignSites(siteLoads []int64, adjustPartCount func(site, partCount int) int) [][]int {
	totalLoad := int64(1)
	for _, load := range siteLoads {
		totalLoad += load
	}
	order, partCounts := make([]int, len(siteLoads)), make([]int, len(siteLoads))
	for site, load := range siteLoads {
		neededCount := int(math.Ceil(float64(load) * float64(p.count) / (maxPartLoad * float64(totalLoad))))
		order[site], partCounts[site] = site, min(max(1, adjustPartCount(site, neededCount)), p.count)
	}
	computePartLoad := func(site int) int64 { return siteLoads[site] / int64(partCounts[site]) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(computePartLoad(b), computePartLoad(a)) })

	siteMachines, machineLoads := make([][]int, len(siteLoads)), make([]int64, p.first+p.count)
	for _, site := range order {
		machines := p.listMachinesFrom(p.first)
		slices.SortStableFunc(machines, func(a, b int) int { return cmp.Compare(machineLoads[a], machineLoads[b]) })
		siteMachines[site] = machines[:partCounts[site]]
		for _, machine := range siteMachines[site] {
			machineLoads[machine] += computePartLoad(site)
		}
	}
	return siteMachines
}
