package cluster

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// placeOnMachines gives each node a machine and a port. Every machine computes the same result.
func (m *Machines) placeOnMachines(spec *scenario.Scenario) ([]emulator.Placement, error) {
	addresses, err := m.parseAddresses()
	if err != nil {
		return nil, err
	}
	basePort := cmp.Or(m.BasePort, defaultBasePort)
	placements, nodeCounts := make([]emulator.Placement, len(spec.Nodes)), make([]int, len(addresses))
	for index, machine := range m.AssignMachines(spec).NodeMachines {
		port := basePort + nodeCounts[machine]
		if port < 1 || port > math.MaxUint16 {
			return nil, fmt.Errorf("--base-port %d gives %s the port %d, which must be from 1 to 65535", basePort, spec.Nodes[index].Name, port)
		}
		nodeCounts[machine]++
		placements[index] = emulator.Placement{Address: netip.AddrPortFrom(addresses[machine], uint16(port)), Machine: machine}
	}
	return placements, nil
}

// restorePlacements returns the placements of an earlier start of the same fleet.
func restorePlacements(spec *scenario.Scenario, manifest *Manifest) ([]emulator.Placement, error) {
	if !slices.EqualFunc(spec.Nodes, manifest.Nodes, func(a scenario.Node, b Node) bool { return a.Name == b.Name }) {
		return nil, fmt.Errorf("cannot resume: the scenario's %d nodes are not the cluster's %d nodes", len(spec.Nodes), len(manifest.Nodes))
	}
	placements := make([]emulator.Placement, len(manifest.Nodes))
	for index, node := range manifest.Nodes {
		address, err := netip.ParseAddrPort(node.UDP)
		if err != nil {
			return nil, fmt.Errorf("udp %q of %s: %w", node.UDP, node.Name, err)
		}
		placements[index] = emulator.Placement{Address: address, Machine: node.Machine}
	}
	return placements, nil
}
