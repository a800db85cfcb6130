package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

func TestClearPeriodIsCommittedWithItsReceipts(t *testing.T) {
	t.Parallel()
	const syncTime = 100 * time.Millisecond
	f := startFleet(t, fleetOptions{
		hasZoneState: true, gatewayClass: "{formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 100ms}",
		robotClass: "{formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 5ms, fsync: 1ms}",
	})
	f.Run(5 * time.Second)
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	var confirmedAt, clearAt time.Duration
	leader := f.findLeader("s00")
	f.Enter(leader, func(now monotonic.Time, target *engine.Engine) {
		request := &protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z00", Watch: true}}
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(response *protocol.Response) {
			if response.Err == nil && response.Clearance.Clear && clearAt == 0 {
				clearAt = f.Now()
			}
		})
	})
	f.waitUntil(settleTimeout, "the zone is clear", func() bool {
		f.Enter(leader, func(now monotonic.Time, target *engine.Engine) {
			relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: &protocol.ListQuery{Sender: zonestate.GetStateSender("s00")}}, func(response *protocol.Response) {
				if latest := response.List.Messages[0]; latest.Targets.Pending == 0 && confirmedAt == 0 {
					confirmedAt = f.Now()
				}
			})
		})
		return clearAt != 0 && confirmedAt != 0
	})
	if delay := clearAt - confirmedAt; delay > syncTime/2 {
		t.Errorf("the zone is clear %v after the commit of the receipts, expected no further sync of %v", delay, syncTime)
	}
}
