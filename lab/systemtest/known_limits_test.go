package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// expectFailureOnlyWithTrigger requires that the promise holds without the trigger of the bug id, so that the symptom has no other cause.
func expectFailureOnlyWithTrigger(t *testing.T, id string, findSymptom func(hasTrigger bool) error) {
	t.Helper()
	t.Parallel()
	if err := findSymptom(false); err != nil {
		t.Fatalf("without the trigger of %s: %v", id, err)
	}
	knownbug.ExpectFailure(t, id, findSymptom(true))
}

func TestCutOffGatewayGivesNoAnswerWithoutALaterClosure(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K8", func(isRecovered bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
		gateways := f.listNodes("s00-gateway")
		f.cutPaths(gateways[:1], f.listNodes(""))
		f.Run(3 * time.Second)
		if isRecovered {
			f.recoverThrough(gateways[0], "s00", charter.Request{})
		}
		f.closeZoneAs(gateways[1], "door")
		response := f.tryCall(gateways[0], "s00", protocol.Request{Operation: &protocol.ZonesQuery{}}, 2*settleTimeout)
		if response != nil && response.Err == nil && len(response.Zones.Zones[0].Holders) == 0 {
			return fmt.Errorf("%s answers that z00 has no holder", gateways[0])
		}
		return nil
	})
}

func TestRecoveredTailOfADeposedLeaderReachesItsTarget(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K15", func(isSequenceReused bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
		leader := f.findLeader("s00")
		followers := excludeNames(f.listNodes("s00-gateway"), leader)
		f.cutPaths([]string{leader}, f.listNodes(""))
		recovered := f.buildPublish(protocol.Publish{Priority: message.Normal})
		if response := f.tryCall(leader, "s00", protocol.Request{Operation: recovered}, 2*time.Second); response != nil && response.Err == nil {
			t.Fatalf("the cut-off leader has accepted %s", response.Status.ID)
		}
		if isSequenceReused {
			f.mustCallGateway(followers[0], f.buildPublish(protocol.Publish{Priority: message.Normal}))
			f.waitUntil(settleTimeout, "the robot has the message of the new leader", func() bool { return len(f.ListHandoffs(robot1)) > 0 })
		}
		f.injectFault(scenario.ActionKill, followers...)
		f.SetFilter(nil)
		f.recoverThrough(leader, "s00", charter.Request{})
		f.Run(15 * time.Second)
		if list := f.mustCallGateway(leader, &protocol.ListQuery{Sender: defaultSender}).List; len(list.Messages) != 1 {
			t.Fatalf("the recovered ledger has %d messages of %s, expected 1", len(list.Messages), defaultSender)
		}
		for _, handoff := range f.ListHandoffs(robot1) {
			if handoff.SHA256 == recovered.Digest.String() {
				return nil
			}
		}
		return fmt.Errorf("none of the %d entries of %s is the recovered message", len(f.ListHandoffs(robot1)), robot1)
	})
}

func TestLedgerServesWhileTwoOfThreeVotersRun(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K22", func(isRestarted bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
		gateways := f.listNodes("s00-gateway")
		f.injectFault(scenario.ActionKill, gateways[0])
		if isRestarted {
			f.injectFault(scenario.ActionKill, gateways[1])()
		}
		f.Run(2 * settleTimeout)
		response := f.tryCall(gateways[2], "s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}}, 2*settleTimeout)
		if response == nil || response.Err != nil {
			return fmt.Errorf("the response to a close is %+v", response)
		}
		return nil
	})
}

func TestPurgedSendersLeaveRoomForNewOnes(t *testing.T) {
	const maxSenderCount = 4096
	expectFailureOnlyWithTrigger(t, "K21", func(areNamesUnique bool) error {
		f := startFleet(t, fleetOptions{robotClass: fastRobotClass, limits: protocol.Limits{History: 2 * time.Second}, discardsLog: true})
		newOrder := func(number int) protocol.Publish {
			return protocol.Publish{Sender: message.Sender(fmt.Sprint("s00/order-", number)), To: "name=" + robot1, Size: 8, Retention: time.Second}
		}
		for number := range maxSenderCount {
			if !areNamesUnique {
				number %= 10
			}
			f.publishMessage(newOrder(number))
		}
		f.waitUntil(time.Minute, "every message is purged", func() bool {
			return len(f.mustCall("s00", protocol.Request{Operation: &protocol.ListQuery{}}).List.Messages) == 0
		})
		err := f.callLedger("s00", protocol.Request{Operation: f.buildPublish(newOrder(maxSenderCount))}).Err
		if err == nil {
			return nil
		} else if err.Code != protocol.NoCapacity {
			t.Fatal(err)
		}
		return err
	})
}

func TestEveryGatewayRefusesARevokedToken(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K25", func(isCutOff bool) error {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
		if isCutOff {
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		}
		f.mustCall("s00", protocol.Request{Operation: &protocol.RevokeToken{ID: "leaked"}})
		f.Run(5 * time.Second)
		unaware := slices.DeleteFunc(f.listNodes("s01-gateway"), func(gateway string) bool {
			return f.getGossipedRoster(gateway, "s00").IsTokenRevoked("leaked")
		})
		if len(unaware) > 0 {
			return fmt.Errorf("the gateways %v lack the revocation after 5 s", unaware)
		}
		return nil
	})
}
