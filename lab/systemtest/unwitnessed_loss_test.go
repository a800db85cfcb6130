package systemtest

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRestoredVolumesWithoutAWitnessCountAsLostHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	voters, volumes := f.listNodes("s00-gateway"), map[string]*store.MemFS{}
	for _, name := range voters {
		volumes[name] = f.GetDisk(name).Clone()
	}
	f.requireConfirmedWithin(settleTimeout, ledger.Publish{Subject: "z00"})
	f.injectFault(scenario.ActionKill, f.listNodes("s00-robot")...)
	restart := f.injectFault(scenario.ActionKill, voters...)
	for _, name := range voters {
		f.SetDisk(name, volumes[name])
	}
	restart()
	f.Run(settleTimeout)
	var symptom error
	if f.countLogLines(f.findLeader("s00"), "has lost committed history") == 0 {
		symptom = errors.New("the ledger has lost a closure, and has not declared a loss of history")
	}
	knownbug.ExpectFailure(t, "K6", symptom)
}
