package systemtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRecoveryIsRefusedWhileARelayReachesTheQuorum(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
	majority := f.listNodes("s00-gateway")
	isolated := excludeNames(majority, f.findLeader("s00"))[0]
	f.cutPaths([]string{isolated}, excludeNames(majority, isolated))
	f.Run(settleTimeout)
	response := f.tryCall(isolated, "s00", ledger.Request{Operation: &ledger.Recover{}}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != ledger.Conflict {
		t.Errorf("the recovery on %s was answered with %+v, expected a conflict", isolated, response)
	}
}

func TestRecoveryIsRefusedWhileAnotherSurvivorHearsOfTheQuorum(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, relay: 2, robot: 3}"}})
	gateways := f.listNodes("s00-gateway")
	majority, called, witness := gateways[:3], gateways[3], gateways[4]
	isCut := func(from, to string) bool {
		return from == called && to != witness || from == witness && slices.Contains(majority, to)
	}
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return !isCut(from.Name, to.Name) && !isCut(to.Name, from.Name)
	})
	f.Run(settleTimeout)
	response := f.tryCall(called, "s00", ledger.Request{Operation: &ledger.Recover{}}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != ledger.Conflict {
		t.Errorf("the recovery on %s was answered with %+v, expected a conflict", called, response)
	}
}

func TestOldMajorityClearsNoZoneForARobotOfTheRecoveredLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, zoneCount: 2, hasZoneState: true})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths([]string{gateways[0], robot1}, gateways[1:])
	f.recoverAndRelease(gateways[0])
	for _, name := range gateways[1:] {
		f.mustCallGateway(gateways[0], &ledger.Remove{Name: name})
	}
	f.mustCallGateway(gateways[1], &ledger.SetPositions{Positions: map[string][]string{robot1: {"z01"}}, TTL: new(time.Minute)})
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	clearance := f.mustCallGateway(gateways[1], &ledger.ClearanceQuery{Zone: "z00"}).Clearance
	var symptom error
	if zones := f.readDeviceZones(robot1); clearance.Clear && zones.ValidFor > 0 && !slices.Contains(zones.State.Closed, "z00") {
		symptom = errors.New("the old majority clears z00, while a robot has a current state in which it is open")
	}
	knownbug.ExpectFailure(t, "K8", symptom)
}
