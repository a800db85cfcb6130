package cluster

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// testScenario has the gateways at the indexes 0 to 2, and the robots at 3 to 6.
const testScenario = `
duration: 1s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 1MiB, fsync: 1ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 2ms, fsync: 2ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 4}}
`

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	spec, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestSitesAreBalancedOverMachines(t *testing.T) {
	spec := parseScenario(t, testScenario+"  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 20}}\n  - {count: 1, zones: 1, nodes: {gateway: 1}}\n")
	machines := Machines{Addresses: []string{"127.0.0.1", "127.0.0.2"}}
	if actual, expected := machines.AssignMachines(spec).ClientMachines, []int{1, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("the sites are on the machines %v, expected %v", actual, expected)
	}
	machines.SpreadGateways = true
	placements, err := machines.placeOnMachines(spec)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"127.0.0.2:7400", "127.0.0.1:7400", "127.0.0.2:7401", "127.0.0.2:7402"} {
		if actual := placements[index].Address.String(); actual != expected {
			t.Errorf("node %d is at %s, expected %s", index, actual, expected)
		}
	}
}

func TestClustersGetDisjointPorts(t *testing.T) {
	isUsed := map[netip.AddrPort]bool{}
	for range 10 {
		placements, locks, err := placeOnLoopback(200)
		if err != nil {
			t.Fatal(err)
		}
		defer closeFiles(locks)
		for _, placement := range placements {
			if isUsed[placement.Address] {
				t.Fatalf("two nodes have the address %s", placement.Address)
			}
			isUsed[placement.Address] = true
		}
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	directory := t.TempDir()
	shortSecret := filepath.Join(directory, "secret")
	if err := os.WriteFile(shortSecret, []byte("short"), 0o600); err != nil {
		t.Fatal(err)
	}
	addresses := []string{"127.0.0.1"}
	for expected, options := range map[string]Options{
		"--nodes-per-process -1": {NodesPerProcess: -1},
		"--machine-index 1":      {Machines: Machines{Index: 1}},
		"--gateway-machines 1":   {Machines: Machines{GatewayMachineCount: 1}},
		"--client-machines -1":   {Machines: Machines{ClientMachineCount: -1}},
		"--split-sites -2":       {Machines: Machines{SplitSiteCount: -2}},
		"needs --secret-file":    {Machines: Machines{Addresses: addresses}},
		`entry "gateway-a"`:      {Machines: Machines{Addresses: []string{"gateway-a"}, SecretFile: shortSecret}},
		"--base-port 65535":      {Machines: Machines{Addresses: addresses, SecretFile: shortSecret, BasePort: 65535}},
		"has 5 bytes":            {Machines: Machines{Addresses: addresses, SecretFile: shortSecret}},
		"holds no cluster":       {Resume: true},
	} {
		options.Directory = t.TempDir()
		if _, err := Start(t.Context(), parseScenario(t, testScenario), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestStartKeepsFilesThatAreNotACluster(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "nodes")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Start(t.Context(), parseScenario(t, testScenario), Options{Directory: directory})
	if _, statErr := os.Stat(path); statErr != nil || err == nil || !strings.Contains(err.Error(), "does not belong to a lab cluster") {
		t.Errorf("Start returned %v, and the file has the error %v", err, statErr)
	}
}
