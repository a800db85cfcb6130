package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestReturningDeviceGetsGapNoticesForPurgedMessages(t *testing.T) {
	t.Parallel()
	const relay = "s00-relay-0000"
	tests := map[string]func(*testFleet){
		"relays keep running": func(*testFleet) {},
		"its relay restarts":  func(f *testFleet) { f.injectFault(scenario.ActionKill, relay)() },
		"its relay is wiped":  func(f *testFleet) { f.injectFault(scenario.ActionWipe, relay)() },
		"every relay restarts": func(f *testFleet) {
			f.cutPower(excludeNames(f.listNodes(""), f.listNodes("s00-robot")...)...)()
		},
	}
	for name, restartRelays := range tests {
		for _, sender := range []message.Sender{defaultSender, "s01/orders"} {
			t.Run(name+" "+sender.Site(), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{
					sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, limits: protocol.Limits{History: time.Second},
				})
				retained, brief := protocol.Publish{Sender: sender}, protocol.Publish{Sender: sender, Retention: 2 * time.Second}
				first := f.requireConfirmedWithin(time.Second, brief)
				start := f.injectFault(scenario.ActionKill, robot1)
				ids := slices.Concat([]message.ID{first}, f.publishMany(3, brief), f.publishMany(1, retained), f.publishMany(2, brief))
				brief.To = "name=" + robot2
				last := f.publishMessage(brief)
				f.waitUntil(time.Minute, "the messages are purged", func() bool {
					err := f.callLedger(sender.Site(), protocol.Request{Operation: &protocol.StatusQuery{ID: last}}).Err
					return err != nil && err.Code == protocol.Gone
				})
				f.Run(time.Second)
				restartRelays(f)
				start()
				f.pinRelay(robot1, relay)
				next := f.requireConfirmedWithin(settleTimeout, retained)
				f.requirePeerState(ids[4], robot1, protocol.PeerDelivered, protocol.ReasonNone)
				f.requireLog([]string{
					first.String(), formatGap(2, 4, inbox.GapExpired), ids[4].String(), formatGap(6, 7, inbox.GapExpired), next.String(),
				}, robot1)
				f.requireLog(formatIDs(append(ids, next)...), robot3)
			})
		}
	}
}

func TestForcedRecoveryKeepsAcceptedMessages(t *testing.T) {
	t.Parallel()
	for _, survivorRole := range []string{"leader", "follower"} {
		t.Run(survivorRole, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
			gateways, survivor := f.listNodes("s00-gateway"), f.findLeader("s00")
			if survivorRole == "follower" {
				survivor = excludeNames(gateways, survivor)[0]
			}
			const remoteRobot = "s01-robot-0000"
			resume := f.injectFault(scenario.ActionPause, robot1, remoteRobot)
			ids := []message.ID{f.publishMessage(protocol.Publish{To: "class=robot", Subject: "z00"}), f.publishMessage(protocol.Publish{To: "class=robot", Size: 100_000})}
			f.waitUntilDelivered(settleTimeout, ids[1], robot2)
			f.injectFault(scenario.ActionWipe, excludeNames(gateways, survivor)...)
			if response := f.tryCall(survivor, "s00", protocol.Request{Operation: &protocol.StatusQuery{ID: ids[0]}}, 3*time.Second); response != nil {
				t.Fatalf("a ledger without a quorum answered %+v", response)
			}
			f.mustCall("s00", protocol.Request{Operation: newRecovery()})
			f.requirePeerState(ids[1], robot2, protocol.PeerDelivered, protocol.ReasonNone)
			f.requirePeerState(ids[1], robot1, protocol.PeerPending, protocol.ReasonNone)
			closure := f.publishMessage(protocol.Publish{To: "class=robot", Require: "site=s00", Subject: "z00", Retention: time.Hour})
			if closure.Serial.Epoch <= ids[1].Serial.Epoch {
				t.Errorf("%s is not in a later epoch than %s", closure, ids[1])
			}
			resume()
			ids = append(ids, closure)
			f.waitUntilComplete(settleTimeout, ids...)
			f.waitUntilDelivered(settleTimeout, closure, f.listNodes("s01-robot")...)
			f.requireLog(formatIDs(ids...), robot1, robot2, remoteRobot, "s01-robot-0001")
			if clearance := f.getClearance(closure); clearance.Clear {
				t.Errorf("clearance is %+v before the positions were sent again", clearance)
			}
			f.resumeSite("s00")
			f.waitUntil(settleTimeout, "the zone is clear", func() bool { return f.getClearance(closure).Clear })
		})
	}
}

func TestWipedRobotIsReadyOnlyWithEveryRetainedSafetyMessage(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testFleet){
		"relays keep running":    func(*testFleet) {},
		"relays restart with it": func(f *testFleet) { f.cutPower(f.listNodes("s00-gateway")...)() },
	}
	for name, restartRelays := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
			ids := f.publishMany(100, protocol.Publish{})
			closure := f.publishMessage(protocol.Publish{Size: 100_000, Subject: "z00"})
			ids = append(ids, closure, f.publishMessage(protocol.Publish{Sender: "s01/orders", Size: 300_000}))
			f.waitUntilComplete(2*settleTimeout, ids...)
			incarnation := f.getMember("s00", robot1).Incarnation
			f.injectFault(scenario.ActionWipe, robot1)()
			restartRelays(f)
			f.waitUntil(settleTimeout, "the new start is registered", func() bool { return f.getMember("s00", robot1).Incarnation > incarnation })
			f.waitUntil(2*settleTimeout, "the robot is ready", func() bool {
				if f.getClearance(closure).Clear && !slices.Contains(f.listDurableMessages(robot1), closure.String()) {
					t.Fatalf("t=%v: the zone is clear, but the registered robot lacks the closure", f.Now())
				}
				return f.GetHealth(robot1).Ready
			})
			if durable := f.listDurableMessages(robot1); len(durable) != len(ids) {
				t.Errorf("the robot is ready with %d of %d retained safety messages", len(durable), len(ids))
			}
			f.waitUntil(settleTimeout, "the zone is clear", func() bool { return f.getClearance(closure).Clear })
		})
	}
}

func TestIsolatedRelayCannotKeepItsDevicesFresh(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower", "relay"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}})
			leader := f.findLeader("s00")
			followers := excludeNames(f.listNodes("s00-gateway"), leader)
			relay := map[string]string{"leader": leader, "follower": followers[0], "relay": "s00-relay-0000"}[role]
			f.pinRelay(robot1, relay)
			closure := f.requireConfirmedWithin(time.Second, protocol.Publish{Subject: "z00"})
			isolatedNodes := []string{robot1, relay}
			f.cutPaths(isolatedNodes, excludeNames(f.listNodes(""), isolatedNodes...))
			f.faultCounts[relay]++
			f.Run(pollInterval) // Datagrams that are already on their path arrive.
			cutAt := f.Now()
			reopening := f.publishMessage(protocol.Publish{Subject: "z00"})
			if response := f.tryCall(relay, "s00", protocol.Request{Operation: &protocol.ClearanceQuery{ID: closure, Zone: "z00"}}, time.Second); response != nil && response.Err == nil {
				t.Errorf("the isolated relay answered %+v for a superseded closure", response.Clearance)
			}
			for f.Now() < cutAt+settleTimeout {
				f.Run(pollInterval)
				for _, name := range isolatedNodes {
					if health := f.GetHealth(name); health.Staleness < f.Now()-cutAt {
						t.Fatalf("%s reports %+v, %v after it lost the ledger", name, health, f.Now()-cutAt)
					}
				}
			}
			if staleness := f.GetHealth(robot2).Staleness; staleness > time.Second {
				t.Errorf("a robot on the side of the quorum has staleness %v", staleness)
			}
			f.SetFilter(nil)
			f.waitUntil(settleTimeout, "the robot is fresh", func() bool { return f.GetHealth(robot1).Staleness < time.Second })
			f.requireLog(formatIDs(closure, reopening), robot1)
		})
	}
}

func TestDiskAndMemoryStayFlat(t *testing.T) {
	const period, sampleInterval = 90 * time.Second, 10 * time.Second
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass, limits: protocol.Limits{History: 2 * time.Second}, discardsLog: true})
	// A dead target keeps every message pending until it expires.
	f.injectFault(scenario.ActionKill, robot2, robot3)
	gateway := f.selectGateway("s00")
	measurePeaks := func() map[string]int64 {
		peaks := map[string]int64{}
		for range period / sampleInterval {
			template := protocol.Publish{Size: 12_000, Retention: 2 * time.Second, Priority: message.Normal}
			f.runTraffic(&traffic{template: template, gateway: gateway, interval: 40 * time.Millisecond, receivers: []string{robot1}}, sampleInterval)
			f.DiscardHandoffs()
			for name, value := range map[string]int64{
				"heap bytes": measureHeap(), "gateway disk bytes": f.GetDisk(gateway).Size(), "robot disk bytes": f.GetDisk(robot1).Size(),
				"ledger messages": int64(f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.MessageCount),
			} {
				peaks[name] = max(peaks[name], value)
			}
		}
		return peaks
	}
	// Whatever is never reclaimed doubles from the second period to the fourth.
	_, second, _, fourth := measurePeaks(), measurePeaks(), measurePeaks(), measurePeaks()
	t.Logf("peaks in the second period: %v; in the fourth: %v", second, fourth)
	for name, earlier := range second {
		if fourth[name] > earlier*4/3 {
			t.Errorf("%s grew from %d to %d", name, earlier, fourth[name])
		}
	}
}
