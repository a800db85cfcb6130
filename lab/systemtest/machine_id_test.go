package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const originalMachineID, otherMachineID = 10, 20

// startFleetWithMachineIDs returns a fleet that is bound to originalMachineID, and in which each later start of robot1 has otherMachineID.
func startFleetWithMachineIDs(t *testing.T) *testFleet {
	machineID := uint64(originalMachineID)
	f := startFleet(t, fleetOptions{
		sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1},
		configure: func(config *engine.Config, _ *fleet.Authority) {
			config.Capabilities.MachineID = originalMachineID
			if config.Credentials.Certificate.Name == robot1 {
				config.Capabilities.MachineID = machineID
			}
		},
	})
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{robot1: {"z00"}, robot2: {"z00"}, robot3: {"z00"}}}})
	f.Run(5 * time.Second)
	f.mustCall("s00", protocol.Request{Operation: &protocol.BindSite{}})
	machineID = otherMachineID
	return f
}

func TestCopyOnAnotherMachineConfirmsNothingUntilAnOperatorBindsIt(t *testing.T) {
	t.Parallel()
	f := startFleetWithMachineIDs(t)
	f.injectFault(scenario.ActionPause, robot1)
	cloneName := f.StartClone(robot1)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	ids := []message.ID{closure, f.publishMessage(protocol.Publish{Sender: "s01/closures"})}
	f.waitUntilCopyHasMessage(cloneName)
	for range 2 {
		f.Run(2 * settleTimeout)
		for _, id := range ids {
			f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
		}
		if f.getClearance(closure).Clear {
			t.Fatalf("z00 is clear although only a copy of %s has the closure", robot1)
		}
		f.cutPower(f.listNodes("s00-gateway")...)()
	}
	f.Run(settleTimeout)
	f.mustCall("s00", protocol.Request{Operation: &protocol.BindMachine{Name: robot1, Machine: identity.FormatMachineID(otherMachineID)}})
	for _, id := range ids {
		f.waitUntilDelivered(settleTimeout, id, robot1)
	}
	f.waitUntil(settleTimeout, "z00 is clear", func() bool { return f.getClearance(closure).Clear })
}

func TestCopyOnAnotherMachineIsReportedOnlyWhileItRuns(t *testing.T) {
	t.Parallel()
	f := startFleetWithMachineIDs(t)
	getHealth := func() *protocol.Health {
		return f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health
	}
	rosterVersion, cloneName := getHealth().RosterVersion, f.StartClone(robot1)
	f.Run(time.Minute)
	if health := getHealth(); !slices.Contains(health.Duplicates, robot1) || health.RosterVersion != rosterVersion {
		t.Fatalf("the duplicates are %q at roster version %d, expected %s at %d", health.Duplicates, health.RosterVersion, robot1, rosterVersion)
	}
	f.injectFault(scenario.ActionKill, cloneName)
	f.waitUntilDelivered(settleTimeout, f.publishMessage(protocol.Publish{}), robot1)
	f.waitUntil(settleTimeout, "no duplicate is reported", func() bool { return len(getHealth().Duplicates) == 0 })
}

func TestCopyOfABoundRelayConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"s00-relay-0000", "s00-gateway-0003"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			machineID := uint64(originalMachineID)
			f := startFleet(t, fleetOptions{
				sites:     []string{"{gateway: 4, relay: 1, robot: 1}"},
				configure: func(config *engine.Config, _ *fleet.Authority) { config.Capabilities.MachineID = machineID },
			})
			f.Run(5 * time.Second)
			f.mustCall("s00", protocol.Request{Operation: &protocol.BindSite{}})
			machineID = otherMachineID
			f.injectFault(scenario.ActionDiskFull, name)
			resume := f.injectFault(scenario.ActionPause, name)
			cloneName := f.StartClone(name)
			id := f.publishMessage(protocol.Publish{To: "name=" + name})
			f.waitUntilCopyHasMessage(cloneName)
			f.Run(time.Second)
			resume()
			f.Run(settleTimeout)
			f.requirePeerState(id, name, protocol.PeerPending, protocol.ReasonNone)
		})
	}
}

func (f *testFleet) waitUntilCopyHasMessage(cloneName string) {
	f.t.Helper()
	f.waitUntil(settleTimeout, "the copy has a message", func() bool { return len(f.ListHandoffs(cloneName))+len(f.listDurableMessages(cloneName)) > 0 })
}

func TestCopyOnAnotherMachineRefusesNothing(t *testing.T) {
	t.Parallel()
	isCopy := false
	f := startFleet(t, fleetOptions{
		manualApplications: []string{robot1},
		configure: func(config *engine.Config, _ *fleet.Authority) {
			if config.Capabilities.MachineID = originalMachineID; isCopy {
				config.Capabilities.MachineID, config.Capabilities.ContentTypes = otherMachineID, []string{"image/png"}
			}
		},
	})
	f.Run(5 * time.Second)
	f.mustCall("s00", protocol.Request{Operation: &protocol.BindMachine{Name: robot1}})
	resume := f.injectFault(scenario.ActionPause, robot1)
	isCopy = true
	f.StartClone(robot1)
	id := f.publishMessage(protocol.Publish{})
	f.Run(settleTimeout)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	resume()
	f.waitUntilDelivered(settleTimeout, id, robot1)
}
