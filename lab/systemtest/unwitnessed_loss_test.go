package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Without a witness, rolled-back volumes are a power cut to the ledger, which must then serve unattended.
func TestRolledBackVolumesHaltTheLedgerOnceAWitnessReturns(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	voters, volumes := f.listNodes("s00-gateway"), map[string]*store.MemFS{}
	for _, name := range voters {
		volumes[name] = f.GetDisk(name).Clone()
	}
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Subject: "z00"})
	startRobots := f.injectFault(scenario.ActionKill, f.listNodes("s00-robot")...)
	restart := f.injectFault(scenario.ActionKill, voters...)
	for _, name := range voters {
		f.SetDisk(name, volumes[name])
	}
	restart()
	f.Run(settleTimeout)
	f.waitUntilPhase("s00", protocol.PhaseServing)
	startRobots()
	f.waitUntilPhase("s00", protocol.PhaseHalted)
}
