package systemtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/scenario"
)

func startZonesOnlyFleet(t *testing.T) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}"}, hasZoneState: true})
	f.reportPositions("s00")
	settings := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Settings
	settings.Classes = map[string]roster.ClassSettings{"robot": {ZoneState: true, ZonesOnly: true}}
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	f.toggleZone(func() {})
	f.Run(3 * time.Second)
	return f
}

// deliverOrders makes robot1 attach again if isDiskFull.
func (f *testFleet) deliverOrders(isDiskFull bool) {
	freeDisk := func() {}
	if isDiskFull {
		freeDisk = f.injectFault(scenario.ActionDiskFull, robot1)
	}
	orders := f.publishMany(3, protocol.Publish{Priority: message.Normal, Size: 8 << 10})
	f.Run(2 * time.Second)
	freeDisk()
	f.waitUntilComplete(time.Minute, orders...)
}

func (f *testFleet) findStopDuringLongTransfer() error {
	// The robot needs 16 s for this message.
	f.publishMessage(protocol.Publish{Sender: "s00/rules", Size: 2 << 20})
	for deadline := f.Now() + 10*time.Second; f.Now() < deadline; f.Run(100 * time.Millisecond) {
		if !f.mayMove(robot1, true) {
			return fmt.Errorf("%s stops while it fetches a safety message that is no zone state", robot1)
		}
	}
	return nil
}

func TestZonesOnlyRobotMovesAfterItsDiskWasFull(t *testing.T) {
	t.Parallel()
	f := startZonesOnlyFleet(t)
	f.deliverOrders(true)
	f.Run(3 * time.Second)
	f.requireMotion(time.Second)
	requireNoError(t, f.findStopDuringLongTransfer())
}

func TestZonesOnlyRobotMovesJustAfterItsDiskWasFull(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "zones-04", func(wasDiskFull bool) error {
		f := startZonesOnlyFleet(t)
		f.deliverOrders(wasDiskFull)
		return f.findStopDuringLongTransfer()
	})
}

func TestLastSeenTimeOutlastsTheLeader(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "dashboard-07", func(isLeaderKilled bool) error {
		f := startFleet(t, fleetOptions{})
		f.Run(5 * time.Second)
		f.injectFault(scenario.ActionPause, robot1)
		f.Run(settleTimeout)
		if isLeaderKilled {
			f.injectFault(scenario.ActionKill, f.findLeader("s00"))
		}
		f.Run(settleTimeout)
		query := &protocol.MembersQuery{Selector: "name=" + robot1}
		if f.mustCall("s00", protocol.Request{Operation: query}).Members.Members[0].LastSeenAt.IsZero() {
			return errors.New("the paused robot has no LastSeenAt")
		}
		return nil
	})
}

func TestReplacementOfAVoterIsNoPossibleFork(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4, robot: 3}"}, hasZoneState: true})
	f.reportPositions("s00")
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	f.Run(5 * time.Second)
	gateways := f.listNodes("s00-gateway")
	// The denial needs a new leader that has heard neither every voter nor the robots yet.
	for range 8 {
		leaving := f.findLeader("s00")
		f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: excludeNames(gateways, leaving)}})
		for deadline := f.Now() + 3*time.Second; f.Now() < deadline; f.Run(pollInterval) {
			if f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z00"}}).Clearance.Cause == protocol.CausePossibleFork {
				t.Fatalf("the zone has the cause possible_fork while the voter %s is replaced", leaving)
			}
		}
	}
}

func TestRestartedRobotConfirmsAnotherSitesMessageWithoutItsOwnLedger(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J55", func(isRestarted bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}", "{gateway: 3}"}})
		gateways := f.listNodes("s00-gateway")
		f.pinRelay(robot1, gateways[0])
		f.injectFault(scenario.ActionKill, gateways[1:]...)
		if isRestarted {
			f.injectFault(scenario.ActionKill, robot1)()
		}
		f.Run(settleTimeout)
		id := f.publishMessage(protocol.Publish{Sender: "s01/orders", To: "site=s00,name=" + robot1})
		f.Run(settleTimeout)
		if status := f.getStatus(id); status.Targets.Delivered == 0 {
			return fmt.Errorf("%s has the targets %+v after %v", id, status.Targets, settleTimeout)
		}
		return nil
	})
}
