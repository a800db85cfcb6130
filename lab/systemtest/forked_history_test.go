package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestReceiptFromALostHistoryDoesNotConfirmTheRecoveredTail(t *testing.T) {
	t.Parallel()
	for _, areVotersExcluded := range []bool{true, false} {
		for _, lostCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("excluded=%t lost=%d", areVotersExcluded, lostCount), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{})
				first := f.requireConfirmedWithin(time.Second, protocol.Publish{})
				formerLeader := f.findLeader("s00")
				successors := excludeNames(f.listNodes("s00-gateway"), formerLeader)
				startRobot := f.injectFault(scenario.ActionKill, robot3)
				f.cutPaths([]string{formerLeader}, excludeNames(f.listNodes(""), formerLeader))
				f.faultCounts[formerLeader]++
				uncommitted := f.buildPublish(protocol.Publish{IdempotencyKey: "tail"})
				if response := f.tryCall(formerLeader, "s00", protocol.Request{Operation: uncommitted}, time.Second); response != nil && response.Err == nil {
					t.Fatalf("the isolated leader accepted %s", response.Status.ID)
				}
				lost := f.publishMany(lostCount, protocol.Publish{})
				f.waitUntilDelivered(settleTimeout, lost[lostCount-1], robot1, robot2)
				restartRobot := f.cutPower(robot2)
				startEmpty := f.injectFault(scenario.ActionWipe, successors...)
				f.SetFilter(nil)
				f.faultCounts[formerLeader]--
				if areVotersExcluded {
					f.Run(3 * time.Second)
					f.mustCall("s00", protocol.Request{Operation: newRecovery()})
				} else {
					startEmpty()
					f.recoverWipedSite("s00")
				}
				tail, next := f.publishMessage(*uncommitted), f.publishMessage(protocol.Publish{})
				if slices.Contains(lost, tail) || tail.Serial.Epoch != first.Serial.Epoch {
					t.Errorf("the recovered message has ID %s, expected the epoch of %s and none of %v", tail, first, lost)
				}
				startRobot()
				restartRobot()
				f.waitUntilComplete(settleTimeout, next)
				f.Run(settleTimeout)
				f.requirePeerState(tail, robot1, protocol.PeerPending, protocol.ReasonNone)
				f.requirePeerState(tail, robot2, protocol.PeerPending, protocol.ReasonNone)
				f.requirePeerState(tail, robot3, protocol.PeerDelivered, protocol.ReasonNone)
				f.requireLog(slices.Concat(formatIDs(first), formatIDs(lost...), []string{formatGap(2, 2, inbox.GapExpired), next.String()}), robot1, robot2)
				f.requireLog(formatIDs(first, tail, next), robot3)
			})
		}
	}
}

func TestLostMessagesOfALaterLeaderCauseNoGapForReceivedMessages(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	first := f.requireConfirmedWithin(time.Second, protocol.Publish{})
	formerLeader := f.findLeader("s00")
	restart := f.injectFault(scenario.ActionKill, formerLeader)
	lost := f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	f.injectFault(scenario.ActionWipe, excludeNames(f.listNodes("s00-gateway"), formerLeader)...)
	restart()
	f.Run(settleTimeout)
	f.mustCall("s00", protocol.Request{Operation: newRecovery()})
	next := f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	f.Run(time.Second)
	f.requireLog(formatIDs(first, lost, next), robot1, robot2, robot3)
}

func TestZoneStateFromALostHistoryIsNotCurrent(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	declareZoneState := func() {
		settings := roster.Settings{RobotClasses: []string{"robot"}, Classes: map[string]roster.ClassSettings{"robot": {ZoneState: true}}}
		f.mustCall("s00", protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	}
	isCurrent := func() bool { return f.readDeviceZones(robot1).ValidFor > 0 }
	declareZoneState()
	f.waitUntil(settleTimeout, "the robot is current", isCurrent)
	// Nothing keeps the roster with the declaration.
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverWipedSite("s00")
	f.resumeSite("s00")
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	f.requireStandstill(settleTimeout, true, robot1)
	declareZoneState()
	f.waitUntil(settleTimeout, "the robot is current", isCurrent)
	if zones := f.readDeviceZones(robot1); len(zones.State.Closed) == 0 {
		t.Errorf("the robot lacks the closure: %+v", zones)
	}
}

// recoverTailBehindWipedRobot1 returns a recovered message that precedes the cursor of robot1, whose application never got it.
func recoverTailBehindWipedRobot1(t *testing.T) (*testFleet, message.ID) {
	f := startFleet(t, fleetOptions{})
	f.requireConfirmedWithin(time.Second, protocol.Publish{})
	formerLeader := f.findLeader("s00")
	f.cutPaths([]string{formerLeader}, excludeNames(f.listNodes(""), formerLeader))
	f.faultCounts[formerLeader]++
	uncommitted := f.buildPublish(protocol.Publish{IdempotencyKey: "tail"})
	f.tryCall(formerLeader, "s00", protocol.Request{Operation: uncommitted}, time.Second)
	f.waitUntilDelivered(settleTimeout, f.publishMessage(protocol.Publish{}), robot1)
	startRobot := f.injectFault(scenario.ActionWipe, robot1)
	f.injectFault(scenario.ActionWipe, excludeNames(f.listNodes("s00-gateway"), formerLeader)...)()
	f.SetFilter(nil)
	f.faultCounts[formerLeader]--
	f.recoverWipedSite("s00")
	tail, next := f.publishMessage(*uncommitted), f.publishMessage(protocol.Publish{})
	startRobot()
	f.waitUntilComplete(settleTimeout, next)
	f.Run(settleTimeout)
	return f, tail
}

func TestWipedRobotWithACursorOfALostHistoryDoesNotConfirmTheRecoveredTail(t *testing.T) {
	t.Parallel()
	f, tail := recoverTailBehindWipedRobot1(t)
	f.requirePeerState(tail, robot1, protocol.PeerRefused, protocol.ReasonVersion)
}

func TestWipedRobotWithACursorOfALostHistoryGetsAGapNotice(t *testing.T) {
	t.Parallel()
	f, tail := recoverTailBehindWipedRobot1(t)
	if !slices.ContainsFunc(f.ListHandoffs(robot1), func(handoff *checker.Handoff) bool { return handoff.IsGap }) {
		t.Errorf("%s got no gap notice for %s", robot1, tail)
	}
}
