package systemtest

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestReceiptAfterAFailedSyncAndARestartSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	earlier := f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	f.GetDisk(robot1).SetSyncError(syscall.EIO)
	id := f.publishMessage(protocol.Publish{})
	f.Run(time.Second)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	requireNoError(t, f.RestartOnDisk(robot1, f.GetDisk(robot1).Clone()))
	f.waitUntilDelivered(settleTimeout, id, robot1)
	f.cutPower(robot1)
	if durable := f.listDurableMessages(robot1); !slices.Equal(durable, formatIDs(earlier, id)) {
		t.Fatalf("the disk holds %v, expected %s and %s", durable, earlier, id)
	}
}

var nodeOfEachRole = []string{robot1, "s00-relay-0000", "s00-gateway-0002"}

func TestEveryRoleStartsOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}})
	for _, name := range nodeOfEachRole {
		disk := f.GetDisk(name).Clone()
		disk.SetReadOnly(true)
		requireNoError(t, f.RestartOnDisk(name, disk))
		id := f.publishMessage(protocol.Publish{To: "site=s00"})
		f.Run(3 * time.Second)
		f.requirePeerState(id, name, protocol.PeerPending, protocol.ReasonNone)
		if problem := f.GetHealth(name).Problem; !strings.Contains(problem, "disk") {
			t.Errorf("the problem of %s is %q, expected the disk", name, problem)
		}
		disk.SetReadOnly(false)
		f.waitUntilComplete(settleTimeout, id)
	}
}

func TestEveryRoleStartsWithAnUnreadableSectorInEachFile(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}, manualApplications: nodeOfEachRole})
	ids := f.publishMany(10, protocol.Publish{To: "site=s00"})
	f.Run(settleTimeout)
	for _, name := range nodeOfEachRole {
		disk := f.GetDisk(name).Clone()
		if strings.Contains(name, "gateway") {
			storetest.WriteFile(t, voterrecord.SelectFiles(disk, "s00"), "raft.snapshot", make([]byte, 1024))
		}
		for _, fileName := range f.listFiles(disk) {
			disk.SetUnreadable(fileName, 0)
		}
		requireNoError(t, f.RestartOnDisk(name, disk))
		f.waitUntilReady(name)
		f.waitUntilDurable(name, ids...)
	}
}

func TestMessageAcceptedAfterFailedSyncsOfTheRaftLogSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	gateways, leader := f.listNodes("s00-gateway"), f.findLeader("s00")
	f.injectFault(scenario.ActionIsolate, f.listNodes("s00-robot")...)
	for _, name := range gateways {
		f.GetDisk(name).SetSyncError(syscall.EIO)
	}
	f.tryCall(leader, "s00", protocol.Request{Operation: f.buildPublish(protocol.Publish{})}, 20*time.Millisecond)
	// The restarted voters read the frames of the failed syncs from the page cache.
	for _, name := range gateways {
		requireNoError(t, f.RestartOnDisk(name, f.GetDisk(name).Clone()))
	}
	id := f.publishMessage(protocol.Publish{})
	if id.Serial.Sequence != 2 {
		t.Fatalf("the next message is %s, expected it to follow the one whose sync failed", id)
	}
	f.cutPower(gateways...)()
	if status := f.getStatus(id); status.Digest != f.digests[id.String()] {
		t.Fatalf("status is %+v, expected that of the accepted message", status)
	}
}
