package systemtest

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/scenario"
	"github.com/kernwick/kernwick/lab/sim"
)

// A sync of these classes takes much longer than a round trip, so an early acknowledgement would be seen.
var (
	slowDiskRobotClass   = strings.Replace(defaultRobotClass, "fsync: 10ms", "fsync: 200ms", 1)
	slowDiskGatewayClass = strings.Replace(defaultGatewayClass, "fsync: 1ms", "fsync: 20ms", 1)
)

var diskFaults = []scenario.Action{scenario.ActionDiskFull, sim.ActionFailSync}

// findFile returns the name and the content of the first file that contains pattern, or "".
func findFile(t *testing.T, disk store.FS, pattern []byte) (string, []byte) {
	t.Helper()
	names, err := disk.List()
	requireNoError(t, err)
	for _, name := range names {
		if content := storetest.ReadFile(t, disk, name); bytes.Contains(content, pattern) {
			return name, content
		}
	}
	return "", nil
}

func TestDeliveredMessageSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: slowDiskRobotClass, manualApplications: []string{robot1}})
	var ids []message.ID
	for _, size := range []uint32{1024, 100_000} {
		for _, priority := range []message.Priority{message.Safety, message.Normal, message.Bulk} {
			ids = append(ids, f.publishMessage(protocol.Publish{Size: size, Priority: priority}))
			f.waitUntilDelivered(settleTimeout, ids[len(ids)-1], robot1)
			restart := f.cutPower(robot1)
			if durable := f.listDurableMessages(robot1); !slices.Equal(durable, formatIDs(ids...)) {
				t.Fatalf("the disk holds %v, expected %v", durable, ids)
			}
			restart()
		}
	}
}

func TestAcceptedMessageSurvivesPowerLossAndALostMachine(t *testing.T) {
	t.Parallel()
	tests := map[string]func(f *testFleet, leader string){
		"every gateway loses power": func(f *testFleet, _ string) { f.cutPower(f.listNodes("s00-gateway")...)() },
		"the leader is lost":        func(f *testFleet, leader string) { f.injectFault(scenario.ActionWipe, leader) },
		"both": func(f *testFleet, leader string) {
			restart := f.cutPower(f.listNodes("s00-gateway")...)
			f.SetDisk(leader, store.NewMemFS())
			restart()
			// An empty disk counts in no cold start.
			f.Run(settleTimeout)
			f.recoverSite("s00")
		},
	}
	for name, startFault := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, size := range []uint32{1024, 100_000} {
				f := startFleet(t, fleetOptions{gatewayClass: slowDiskGatewayClass})
				robots, leader := f.listNodes("s00-robot"), f.findLeader("s00")
				heal := f.injectFault(scenario.ActionIsolate, robots...)
				id := f.publishMessage(protocol.Publish{Size: size})
				startFault(f, leader)
				if status := f.getStatus(id); status.Targets.Pending != len(robots) || status.Digest != f.digests[id.String()] {
					t.Fatalf("status is %+v, expected the accepted message with %d pending targets", status, len(robots))
				}
				heal()
				f.waitUntilComplete(settleTimeout, id)
				f.requireLog(formatIDs(id), robots...)
			}
		})
	}
}

func TestApplicationCommitsEachMessageOnceAcrossCrashes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	ids := f.publishMany(10, protocol.Publish{})
	f.waitUntilComplete(settleTimeout, ids...)
	// The application's log is the state that the node stores with its cursor.
	var cursor inbox.Cursor
	var state []byte
	restart := func() {
		f.cutPower(robot1)()
		f.Enter(robot1, func(_ monotonic.Time, node *engine.Engine) {
			cursor, state = node.Inbox().GetCommitted()
			node.Inbox().Subscribe(cursor)
		})
		f.waitUntilReady(robot1)
	}
	readNext := func() (isFound bool) {
		f.Enter(robot1, func(_ monotonic.Time, node *engine.Engine) {
			var entry inbox.Entry
			entry, isFound = node.Inbox().Next()
			if isFound {
				cursor[defaultSender], state = cursor[defaultSender].Add(entry.GetRange()), append(state, entry.ID().String()+" "...)
			}
		})
		return isFound
	}
	commit := func() (isDurable *bool) {
		isDurable = new(bool)
		f.Enter(robot1, func(now monotonic.Time, node *engine.Engine) {
			node.Inbox().Commit(now, cursor, state, func(_ monotonic.Time, err error) { *isDurable = err == nil })
		})
		return isDurable
	}
	oldDisk := f.GetDisk(robot1).Crash(nil)
	for index := range ids {
		restart()
		readNext()
		restart() // Before the commit.
		readNext()
		commit()
		f.Run(100 * time.Millisecond)
		restart() // Before the commit is durable.
		readNext()
		isDurable := commit()
		f.waitUntil(settleTimeout, "the commit is durable", func() bool { return *isDurable })
		restart()
		if !slices.Equal(strings.Fields(string(state)), formatIDs(ids[:index+1]...)) {
			t.Fatalf("the committed log is %s, expected the first %d messages", state, index+1)
		}
	}
	// With an old or empty disk the relay sends everything again, and the application's own cursor excludes it.
	for _, disk := range []*store.MemFS{oldDisk, store.NewMemFS()} {
		start := f.injectFault(scenario.ActionKill, robot1)
		f.SetDisk(robot1, disk)
		start()
		f.Enter(robot1, func(_ monotonic.Time, node *engine.Engine) { node.Inbox().Subscribe(cursor) })
		f.waitUntilReady(robot1)
		if readNext() {
			t.Fatalf("a committed message was handed over again: %s", state)
		}
	}
}

func TestTornTailLosesNoAcknowledgedMessage(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	ids := f.publishMany(3, protocol.Publish{})
	f.waitUntilComplete(settleTimeout, ids...)
	payload := f.generatePayload(16)
	ids = append(ids, f.publishMessage(protocol.Publish{Payload: payload}))
	var fileName string
	var written []byte
	f.waitUntil(settleTimeout, "the last message is written", func() bool {
		fileName, written = findFile(t, f.GetDisk(robot1), payload)
		return fileName != ""
	})
	syncedDisk := f.GetDisk(robot1).Crash(nil)
	synced := storetest.ReadFile(t, syncedDisk, fileName)
	if bytes.Contains(synced, payload) {
		t.Fatal("the last message is already synced")
	}
	tailStart := 0
	for tailStart < len(synced) && synced[tailStart] == written[tailStart] {
		tailStart++
	}
	for end := tailStart; end <= bytes.Index(written, payload)+len(payload); end++ {
		for _, zeroCount := range []int{0, 4096} {
			start := f.injectFault(scenario.ActionKill, robot1)
			f.SetDisk(robot1, syncedDisk.Clone())
			storetest.WriteFile(t, f.GetDisk(robot1), fileName, slices.Concat(written[:end], make([]byte, zeroCount)))
			if durable := f.listDurableMessages(robot1); len(durable) < 3 || !slices.Equal(durable[:3], formatIDs(ids[:3]...)) {
				t.Fatalf("with %d bytes of the record and %d zeros, the disk holds %v", end-tailStart, zeroCount, durable)
			}
			start()
			f.waitUntilDurable(robot1, ids...)
		}
	}
	f.waitUntilComplete(settleTimeout, ids...)
	if f.countLogLines(robot1, "corrupt") > 0 {
		t.Error("a torn tail was reported as corruption")
	}
}

func TestFlippedBitIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"s00-gateway-0000", "s00-relay-0000"} {
		t.Run(relay, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}, manualApplications: []string{robot1}})
			startRobot2 := f.injectFault(scenario.ActionKill, robot2)
			payload := f.generatePayload(1024)
			ids := slices.Concat(f.publishMany(49, protocol.Publish{}), f.publishMany(1, protocol.Publish{Payload: payload}), f.publishMany(50, protocol.Publish{}))
			f.waitUntilDelivered(settleTimeout, ids[99], robot1)
			f.Run(5 * time.Second)
			corrupt := func(name string) {
				start := f.injectFault(scenario.ActionKill, name)
				for fileName := "any"; fileName != ""; fileName, _ = findFile(t, f.GetDisk(name), payload) {
					storetest.FlipBit(t, f.GetDisk(name), payload)
				}
				start()
				f.waitUntilReady(name)
			}
			corrupt(relay)
			startRobot2()
			f.pinRelay(robot2, relay)
			f.waitUntilComplete(settleTimeout, ids...)
			f.requireLog(formatIDs(ids...), robot2)
			corrupt(robot1)
			f.waitUntilDurable(robot1, ids...)
			for _, name := range []string{relay, robot1} {
				if f.countLogLines(name, "corrupt") == 0 {
					t.Errorf("%s did not report the corruption", name)
				}
			}
		})
	}
}

func TestRobotWithAFailingDiskStaysPendingAndRecovers(t *testing.T) {
	t.Parallel()
	for _, action := range diskFaults {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			const size = 4_000_000
			f := startFleet(t, fleetOptions{robotClass: fastRobotClass, manualApplications: []string{robot1}})
			earlier := f.requireConfirmedWithin(time.Second, protocol.Publish{})
			id := f.publishMessage(protocol.Publish{Size: size, Priority: message.Bulk})
			f.waitUntil(settleTimeout, "half of the payload has arrived", func() bool { return f.GetCounters(robot1).PayloadBytes > size/2 })
			repair := f.injectFault(action, robot1)
			for range 2 {
				f.Run(settleTimeout)
				f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
				if health := f.GetHealth(robot1); !strings.Contains(health.Problem, "disk") || !f.getMember("s00", robot1).StorageFailed {
					t.Errorf("t=%v: neither the robot (%+v) nor the ledger may hide the failing disk", f.Now(), health)
				}
				f.injectFault(scenario.ActionKill, robot1)()
			}
			if durable := f.listDurableMessages(robot1); !slices.Equal(durable, formatIDs(earlier)) {
				t.Errorf("the disk holds %v, expected %s", durable, earlier)
			}
			f.Run(time.Second)
			repair()
			f.waitUntilComplete(2*settleTimeout, id)
			if durable := f.listDurableMessages(robot1); !slices.Equal(durable, formatIDs(earlier, id)) {
				t.Errorf("the disk holds %v, expected %s and %s", durable, earlier, id)
			}
		})
	}
}

func TestLedgerWithFailingDisksAcceptsNothingAndRecovers(t *testing.T) {
	t.Parallel()
	for _, action := range diskFaults {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
			gateways := f.listNodes("s00-gateway")
			ids := []message.ID{f.requireConfirmedWithin(time.Second, protocol.Publish{})}
			repair := f.injectFault(action, gateways...)
			templates := []protocol.Publish{
				{Payload: f.generatePayload(4_000_000), IdempotencyKey: "patch"}, {Payload: f.generatePayload(1024), IdempotencyKey: "closure"},
			}
			for _, template := range templates {
				// The HTTP server turns a call without a response into an error.
				response := f.tryCall(gateways[0], "s00", protocol.Request{Operation: f.buildPublish(template)}, 5*time.Second)
				if response != nil && response.Err == nil {
					t.Fatalf("%s was accepted while no disk works", response.Status.ID)
				}
				f.injectFault(scenario.ActionKill, gateways[0])()
			}
			f.Run(time.Second)
			repair()
			f.Run(5 * time.Second)
			for _, template := range templates {
				ids = append(ids, f.publishMessage(template))
			}
			f.waitUntilComplete(2*settleTimeout, ids...)
			slices.SortFunc(ids, func(a, b message.ID) int { return a.Serial.Compare(b.Serial) })
			f.requireLog(formatIDs(ids...), robot1, robot2, robot3)
		})
	}
}
