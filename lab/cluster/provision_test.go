package cluster

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The loss of a dedicated voter moves no device, so it would not test the failover that these scenarios measure.
func TestScenariosOfARelayLossSelectOnlyGatewaysThatServeDevices(t *testing.T) {
	const seedCount = 8
	for _, path := range []string{"../../scenarios/targets/relay-loss.yaml", "../sim/testdata/two-paused-relays.yaml"} {
		spec, err := scenario.Load(path)
		testcheck.RequireNoError(t, err)
		placements := make([]emulator.Placement, len(spec.Nodes))
		for index := range placements {
			placements[index].Address = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(defaultBasePort+index))
		}
		generated, err := fleet.Generate(DescribeFleet(spec, placements), rand.Reader)
		testcheck.RequireNoError(t, err)
		relays := roster.ListRelays(spec.Sites[0].Name, generated.Rosters)
		for spec.Seed = range seedCount {
			for _, fault := range spec.BuildPlan().Faults {
				for _, index := range fault.Nodes {
					name := spec.Nodes[index].Name
					if slices.ContainsFunc(relays, func(relay wire.RelayAddress) bool { return relay.Name == name && relay.Weight == 1 }) {
						t.Errorf("%s with seed %d: the fault at %v selects the dedicated voter %s", path, spec.Seed, fault.At, name)
					}
				}
			}
		}
	}
}
