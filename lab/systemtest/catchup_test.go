package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRestartDuringTheRefetchAfterAWipeLosesNoReceipt(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 20 * time.Second} {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}})
		f.publishMany(3, protocol.Publish{Size: 1 << 20, Priority: message.Bulk})
		id := f.publishMessage(protocol.Publish{Size: 20_000, Subject: "z00", Priority: message.Normal})
		f.Run(time.Minute)
		f.injectFault(scenario.ActionWipe, f.listNodes("s00-robot")...)()
		f.Run(delay)
		f.injectFault(scenario.ActionKill, f.listNodes("s00-robot")...)()
		f.Run(2 * time.Minute)
		query := protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: "z00"}}
		if clearance := f.mustCall("s00", query).Clearance; clearance.Total != 2 || len(clearance.Blocking) > 0 {
			t.Errorf("with a restart %v after the wipe, clearance = %+v, expected 2 robots of which none blocks", delay, *clearance)
		}
	}
}
