package systemtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

// smallCacheLimits move every message to the disk after 2 s.
var smallCacheLimits = protocol.Limits{MessageCacheBytes: 1}

func (f *testFleet) listFilesContaining(name, part string) []string {
	return slices.DeleteFunc(f.listFiles(f.GetDisk(name)), func(fileName string) bool { return !strings.Contains(fileName, part) })
}

// In memory, each of these messages takes over 1 KiB, so the limit would refuse the 900th.
func TestMemoryLimitAdmitsMoreMessagesThanFitInMemory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: slices.Repeat([]string{"{gateway: 3, robot: 1}"}, 6), limits: protocol.Limits{MaxMessageMemoryBytes: 1 << 20}})
	start := f.injectFault(scenario.ActionKill, "s05-robot-0000")
	var ids []message.ID
	for range 15 {
		ids = append(ids, f.publishMany(100, protocol.Publish{To: "class=robot", Priority: message.Normal, Size: 16})...)
		f.Run(time.Second)
	}
	f.requirePeerState(ids[0], "s05-robot-0000", protocol.PeerPending, protocol.ReasonNone)
	start()
	f.waitUntilComplete(time.Minute, ids[0], ids[len(ids)-1])
	f.requireLog(formatIDs(ids...), "s05-robot-0000")
}

func TestReturningRobotGetsEveryMessageDespiteUnreadablePages(t *testing.T) {
	t.Parallel()
	const relay = "s00-relay-0000"
	for name, test := range map[string]struct{ filePart, expectedLog string }{
		"relay":  {"feed-", "copying the feeds again"},
		"leader": {"history-", "reopening the ledger"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}, limits: smallCacheLimits})
			f.pinRelay(robot1, relay)
			start := f.injectFault(scenario.ActionKill, robot1)
			var ids []message.ID
			for range 3 {
				ids = append(ids, f.publishMany(60, protocol.Publish{})...)
				f.Run(6 * time.Second)
			}
			damaged := relay
			if name == "leader" {
				damaged = f.findLeader("s00")
			}
			for _, fileName := range f.listFilesContaining(damaged, test.filePart) {
				f.GetDisk(damaged).SetUnreadable(fileName, 1024)
			}
			start()
			f.waitUntilComplete(time.Minute, ids[len(ids)-1])
			f.waitUntilComplete(time.Minute, ids...)
			f.requireLog(formatIDs(ids...), robot1)
			if f.countLogLines(damaged, test.expectedLog) == 0 {
				t.Errorf("%s did not log %q", damaged, test.expectedLog)
			}
			f.waitUntilRedundant(time.Minute)
		})
	}
}

func TestColdStartDoesNotSendAnUnchangedFeedAgain(t *testing.T) {
	t.Parallel()
	const messageCount, remoteRobot = 200, "s01-robot-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 3, relay: 1, robot: 1}"}, limits: smallCacheLimits})
	start := f.injectFault(scenario.ActionKill, remoteRobot)
	template := protocol.Publish{To: "class=robot", Priority: message.Normal, Size: 16}
	ids := f.publishMany(messageCount, template)
	f.Run(settleTimeout)
	f.cutPower(f.listNodes("s00")...)()
	f.waitUntilComplete(time.Minute, f.publishMessage(protocol.Publish{Sender: "s00/probes", To: "site=s01,class!=robot"}))
	for _, name := range f.listNodes("s01") {
		if f.countLogLines(name, "copying a feed from its start") > 0 {
			t.Errorf("%s has copied the whole feed again", name)
		}
	}
	start()
	ids = append(ids, f.publishMessage(template))
	f.waitUntilComplete(2*time.Minute, ids[messageCount])
	f.requireLog(formatIDs(ids...), remoteRobot)
}

func TestRelayDropsAFeedThatTheRestoredLedgerDoesNotContinue(t *testing.T) {
	t.Parallel()
	const remoteRobot = "s01-robot-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 3, robot: 1}"}, limits: smallCacheLimits})
	start := f.injectFault(scenario.ActionKill, remoteRobot)
	template := protocol.Publish{To: "class=robot"}
	var ids []message.ID
	for range 2 {
		ids = append(ids, f.publishMany(50, template)...)
		f.Run(settleTimeout)
	}
	backups := map[string]*store.MemFS{}
	for _, name := range f.listNodes("s00") {
		backups[name] = f.GetDisk(name).Clone()
	}
	f.publishMany(3, template)
	f.Run(time.Second)
	restart := f.cutPower(f.listNodes("s00")...)
	for name, backup := range backups {
		f.SetDisk(name, backup)
	}
	restart()
	f.Run(settleTimeout)
	f.recoverSite("s00") // The feed of s01 has halted the ledger.
	ids = append(ids, f.publishMany(5, template)...)
	f.Run(settleTimeout)
	start()
	f.waitUntilComplete(time.Minute, ids...)
	f.requireLog(formatIDs(ids...), remoteRobot)
}

func TestRestartedRelaysIndexALongFeedWhileItChanges(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{
		sites: []string{"{gateway: 3, relay: 1, robot: 3}"}, robotClass: fastRobotClass, limits: protocol.Limits{MessageCacheBytes: 256 << 10, History: time.Second},
	})
	start := f.injectFault(scenario.ActionKill, robot1)
	template := protocol.Publish{To: "name=" + robot1, Size: 16}
	ids := f.publishMany(9000, template)
	f.publishMany(500, protocol.Publish{Sender: "s00/brief", To: "name=" + robot2, Size: 16, Retention: time.Second})
	f.cutPower(excludeNames(f.listNodes(""), f.listNodes("s00-robot")...)...)()
	start()
	ids = append(ids, f.publishMany(500, template)...)
	f.waitUntilComplete(2*time.Minute, ids[len(ids)-1])
	f.requireLog(formatIDs(ids...), robot1)
}
