package cluster

import (
	"cmp"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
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
	var gatewayWork, deviceWork, clientWork []workload
	for rank, site := range loads.listSitesByLoad() {
		clientWork = append(clientWork, workload{site: site, load: loads.clients[site], partCount: 1, maxPartCount: 1})
		isSplit := rank < m.SplitSiteCount || m.SplitSiteCount == 0 && m.GatewayMachineCount > 0
		gateways := workload{site: site, load: loads.gateways[site], partCount: 1, maxPartCount: loads.gatewayCounts[site]}
		gateways.leaderLoad = loads.clients[site] * int64(leaderCostPerPublish)
		if !isSplit || m.GatewayMachineCount == 0 {
			combined := gateways
			combined.load += loads.devices[site]
			if !isSplit {
				combined.maxPartCount = 1
			}
			deviceWork = append(deviceWork, combined)
			continue
		}
		if m.SpreadGateways {
			gateways.partCount = min(gateways.maxPartCount, m.GatewayMachineCount)
		}
		devices := workload{site: site, load: remoteDeviceFactor * loads.devices[site], partCount: 1, maxPartCount: spec.Sites[site].NodeCount - loads.gatewayCounts[site]}
		gatewayWork, deviceWork = append(gatewayWork, gateways), append(deviceWork, devices)
	}
	firstDeviceMachine := m.GatewayMachineCount + m.ClientMachineCount
	devicePool := machinePool{first: firstDeviceMachine, count: m.GetCount() - firstDeviceMachine}
	deviceMachines := devicePool.assignWorkloads(deviceWork)
	gatewayMachines := machinePool{count: m.GatewayMachineCount}.assignWorkloads(gatewayWork)
	for site, machines := range deviceMachines {
		if gatewayMachines[site] == nil && m.SpreadGateways {
			gatewayMachines[site] = devicePool.listMachinesFrom(machines[0])
		} else if gatewayMachines[site] == nil {
			gatewayMachines[site] = machines
		}
	}
	clientMachines := gatewayMachines
	if m.ClientMachineCount > 0 {
		clientMachines = machinePool{first: m.GatewayMachineCount, count: m.ClientMachineCount}.assignWorkloads(clientWork)
	}

	var assignment Assignment
	for site := range spec.Sites {
		assignment.ClientMachines = append(assignment.ClientMachines, clientMachines[site][0])
		assignment.NodeMachines = append(assignment.NodeMachines, assignNodes(spec.ListSiteNodes(site), gatewayMachines[site], deviceMachines[site])...)
	}
	return assignment
}

// assignNodes distributes the nodes of one site round-robin, so that each machine gets an equal share of every
// zone. If the gateways have the same machines as the devices, each device follows its primary relay instead.
func assignNodes(nodes []scenario.Node, gatewayMachines, deviceMachines []int) (nodeMachines []int) {
	nodeMachines = make([]int, len(nodes))
	var devices []int
	for index, node := range nodes {
		if node.IsGateway() {
			nodeMachines[index] = gatewayMachines[(index-len(devices))%len(gatewayMachines)]
		} else {
			devices = append(devices, index)
		}
	}
	slices.SortStableFunc(devices, func(a, b int) int {
		return cmp.Or(cmp.Compare(nodes[a].Class.Name, nodes[b].Class.Name), cmp.Compare(nodes[a].ZoneIndex, nodes[b].ZoneIndex))
	})
	for rank, index := range devices {
		nodeMachines[index] = deviceMachines[rank%len(deviceMachines)]
	}
	if len(deviceMachines) > 1 && slices.Equal(gatewayMachines, deviceMachines) {
		moveToPrimaryRelays(nodes, nodeMachines)
	}
	return nodeMachines
}

// moveToPrimaryRelays puts each device on the machine of the gateway that it prefers, which keeps most datagrams off the real network.
// A dedicated voter serves no device, but its machine keeps its share of them, and takes those for which another has no room.
func moveToPrimaryRelays(nodes []scenario.Node, nodeMachines []int) {
	site, relayMachines := &roster.Roster{Site: nodes[0].Site}, map[string]int{}
	var equalRelays []wire.RelayAddress
	for index, node := range nodes {
		if node.IsGateway() {
			site.Members = append(site.Members, roster.Member{Name: node.Name, Role: identity.Gateway, BytesPerSecond: node.Class.BytesPerSecond})
			equalRelays, relayMachines[node.Name] = append(equalRelays, wire.RelayAddress{Name: node.Name, Weight: 1}), nodeMachines[index]
		}
	}
	freeCounts := map[int]int{}
	for _, node := range nodes {
		if !node.IsGateway() {
			freeCounts[relayMachines[uplink.Rank(node.Name, equalRelays)[0].Name]]++
		}
	}
	site.Voters = fleet.SelectVoters(site, nil)
	relays := roster.ListRelays(site.Site, []*roster.Roster{site})
	isAssigned := make([]bool, len(nodes))
	for rank := range relays {
		for index, node := range nodes {
			if node.IsGateway() || isAssigned[index] {
				continue
			}
			if machine := relayMachines[uplink.Rank(node.Name, relays)[rank].Name]; freeCounts[machine] > 0 {
				nodeMachines[index], isAssigned[index] = machine, true
				freeCounts[machine]--
			}
		}
	}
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

// workload is what one site needs of a pool. Its maxPartCount equal units form partCount parts, each for another machine.
type workload struct {
	site                    int
	load                    int64
	partCount, maxPartCount int
	// leaderLoad is added to the first part, which has the first leader of the ledger and by default the client.
	leaderLoad int64
}

// computePartLoad returns the load of the part with the given index. The first is the largest.
func (w workload) computePartLoad(index int) int64 {
	unitCount := max(1, w.maxPartCount)
	load := w.load / int64(unitCount) * int64((unitCount-index+w.partCount-1)/w.partCount)
	if index == 0 {
		load += w.leaderLoad
	}
	return load
}

// A further split must lower the highest load by 1/minGainDivisor. Each one adds real hops, and a machine whose stalls delay the site.
const minGainDivisor = 10

// assignWorkloads returns the machines of each site. It repeatedly splits the workload with the
// largest parts further, and keeps the assignment whose busiest machine has the least load.
func (p machinePool) assignWorkloads(workloads []workload) (best map[int][]int) {
	bestLoad, totalLoad := int64(math.MaxInt64), int64(0)
	for _, work := range workloads {
		totalLoad += work.load
	}
	for {
		slices.SortStableFunc(workloads, func(a, b workload) int { return cmp.Compare(b.computePartLoad(0), a.computePartLoad(0)) })
		if siteMachines, maxLoad := p.assignParts(workloads); maxLoad < bestLoad-bestLoad/minGainDivisor {
			best, bestLoad = siteMachines, maxLoad
		}
		index := slices.IndexFunc(workloads, func(work workload) bool {
			// Parts below 3/4 of a machine's mean load stay whole. Small parts would get uneven shares of each zone.
			return work.partCount < min(work.maxPartCount, p.count) && 4*work.computePartLoad(0) > 3*totalLoad/int64(p.count)
		})
		if index < 0 {
			return best
		}
		workloads[index].partCount++
	}
}

// assignParts puts the parts of each workload, in order, on the least loaded machines.
func (p machinePool) assignParts(workloads []workload) (siteMachines map[int][]int, maxLoad int64) {
	siteMachines, machineLoads := map[int][]int{}, make([]int64, p.first+p.count)
	for _, work := range workloads {
		machines := p.listMachinesFrom(p.first)
		slices.SortStableFunc(machines, func(a, b int) int { return cmp.Compare(machineLoads[a], machineLoads[b]) })
		siteMachines[work.site] = machines[:work.partCount]
		for index, machine := range siteMachines[work.site] {
			machineLoads[machine] += work.computePartLoad(index)
			maxLoad = max(maxLoad, machineLoads[machine])
		}
	}
	return siteMachines, maxLoad
}
