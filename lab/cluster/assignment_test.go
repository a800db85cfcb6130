package cluster

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/lab/scenario"
)

// skewedScenario has four sites of equal size, and most traffic in the first.
const skewedScenario = `
duration: 10s
classes:
  gateway: {formats: [1], rate: 1Gbit, buffer: 1MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB}
sites:
  - {count: 4, zones: 4, nodes: {gateway: 3, robot: 100}}
traffic:
  - {name: closures, senders: 4, rate: 100, size: 1KiB, scope: zone, classes: [robot], skew: 1.2}
`

// countByMachine counts the matching nodes on each machine.
func countByMachine(spec *scenario.Scenario, assignment Assignment, matches func(node *scenario.Node) bool) map[int]int {
	counts := map[int]int{}
	for index, machine := range assignment.NodeMachines {
		if matches(&spec.Nodes[index]) {
			counts[machine]++
		}
	}
	return counts
}

func TestBusySiteGetsMoreMachines(t *testing.T) {
	spec := parseScenario(t, skewedScenario)
	machines := Machines{Addresses: make([]string, 10), GatewayMachineCount: 3, ClientMachineCount: 1}
	assignment := machines.AssignMachines(spec)
	for index, machine := range assignment.NodeMachines {
		if node := &spec.Nodes[index]; machine == 3 || node.IsGateway() != (machine < 3) {
			t.Errorf("%s is on machine %d, expected gateways on 0 to 2 and devices on 4 to 9", node.Name, machine)
		}
	}
	if expected := []int{3, 3, 3, 3}; !slices.Equal(assignment.ClientMachines, expected) {
		t.Errorf("the clients are on the machines %v, expected %v", assignment.ClientMachines, expected)
	}
	for site, expected := range []int{2 + 3, 1 + 1, 1 + 1, 1 + 1} {
		if counts := countByMachine(spec, assignment, func(node *scenario.Node) bool { return node.SiteIndex == site }); len(counts) != expected {
			t.Errorf("site %d has the node counts %v, expected %d machines", site, counts, expected)
		}
	}
	for zone := range spec.Sites[0].Zones {
		counts := slices.Sorted(maps.Values(countByMachine(spec, assignment, func(node *scenario.Node) bool {
			return node.SiteIndex == 0 && node.ZoneIndex == zone && node.IsRobot()
		})))
		if expected := []int{8, 8, 9}; !slices.Equal(counts, expected) {
			t.Errorf("the machines have %v robots of zone %d, expected %v", counts, zone, expected)
		}
	}
}

func TestOnlyTheBusiestSitesAreSplit(t *testing.T) {
	spec := parseScenario(t, skewedScenario)
	machines := Machines{Addresses: make([]string, 7), GatewayMachineCount: 2, SplitSiteCount: 1}
	assignment := machines.AssignMachines(spec)
	for site, expected := range [][]int{{0, 1, 4, 5}, {2}, {3}, {6}} {
		counts := countByMachine(spec, assignment, func(node *scenario.Node) bool { return node.SiteIndex == site })
		if actual := slices.Sorted(maps.Keys(counts)); !slices.Equal(actual, expected) {
			t.Errorf("site %d is on the machines %v, expected %v", site, actual, expected)
		}
	}
}

func TestDevicesOfASplitSiteRunBesideTheirPrimaryRelay(t *testing.T) {
	spec := parseScenario(t, skewedScenario)
	machines := Machines{Addresses: make([]string, 6), SplitSiteCount: 1}
	assignment := machines.AssignMachines(spec)
	if counts := countByMachine(spec, assignment, func(node *scenario.Node) bool { return node.SiteIndex == 0 && node.IsGateway() }); len(counts) != 3 {
		t.Errorf("site 0 has the gateway counts %v, expected 3 machines", counts)
	}
	var relays []wire.RelayAddress
	for _, gateway := range spec.Nodes[:3] {
		relays = append(relays, wire.RelayAddress{Name: gateway.Name, Weight: 100})
	}
	indexes := spec.IndexNodesByName()
	for _, robot := range spec.ListSiteNodes(0)[3:] {
		primary := uplink.Rank(robot.Name, relays)[0].Name
		if actual, expected := assignment.NodeMachines[robot.Index], assignment.NodeMachines[indexes[primary]]; actual != expected {
			t.Errorf("%s is on machine %d, expected machine %d with %s", robot.Name, actual, expected, primary)
		}
	}
}

func TestSpreadGatewaysUseEveryGatewayMachine(t *testing.T) {
	spec := parseScenario(t, skewedScenario)
	machines := Machines{Addresses: make([]string, 4), GatewayMachineCount: 3, SpreadGateways: true}
	assignment := machines.AssignMachines(spec)
	if expected := []int{0, 1, 2, 2}; !slices.Equal(assignment.ClientMachines, expected) {
		t.Errorf("the first gateways and the clients are on the machines %v, expected %v", assignment.ClientMachines, expected)
	}
	for site := range spec.Sites {
		counts := countByMachine(spec, assignment, func(node *scenario.Node) bool { return node.SiteIndex == site && node.IsGateway() })
		if expected := map[int]int{0: 1, 1: 1, 2: 1}; !maps.Equal(counts, expected) {
			t.Errorf("site %d has the gateway counts %v, expected %v", site, counts, expected)
		}
	}
}

func TestDevicesFollowTheGatewaysThatServeThem(t *testing.T) {
	spec := parseScenario(t, strings.Replace(skewedScenario, "count: 4, zones: 4, nodes: {gateway: 3, robot: 100}", "nodes: {gateway: 8, robot: 600}", 1))
	machines := assignNodes(spec.Nodes, []int{0, 1, 2, 3}, []int{0, 1, 2, 3})
	// The first three of eight gateways are dedicated voters.
	var relays []wire.RelayAddress
	for _, gateway := range spec.Nodes[3:8] {
		relays = append(relays, wire.RelayAddress{Name: gateway.Name, Weight: 1})
	}
	indexes, remoteCount, robotCounts := spec.IndexNodesByName(), 0, make([]int, 4)
	for _, robot := range spec.Nodes[8:] {
		robotCounts[machines[robot.Index]]++
		if machines[robot.Index] != machines[indexes[uplink.Rank(robot.Name, relays)[0].Name]] {
			remoteCount++
		}
	}
	// One machine has two of the five serving gateways, so 15% of the robots cannot run beside theirs.
	if remoteCount > 120 || slices.Max(robotCounts) > 175 {
		t.Errorf("%d robots are not beside their primary relay, and the machines have %v, expected at most 120 and 175 each", remoteCount, robotCounts)
	}
}
