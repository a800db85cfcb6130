package systemtest

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRejectedPublishesDoNotFillTheDisks(t *testing.T) {
	t.Parallel()
	const maxRetainedBytes, size = 8 << 20, 1 << 20
	for name, selector := range map[string]string{"beyond the capacity": firstRobots, "without a target": "name=absent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{limits: protocol.Limits{MaxRetainedBytes: maxRetainedBytes}})
			first := protocol.Publish{Sender: "s00/maps", Priority: message.Bulk, Payload: f.generatePayload(size), IdempotencyKey: "first"}
			firstID := f.publishMessage(first)
			for range 60 {
				f.callLedger("s00", protocol.Request{Operation: f.buildPublish(protocol.Publish{Sender: "s00/maps", To: selector, Priority: message.Bulk, Size: size})})
			}
			for _, gateway := range f.listNodes("s00-gateway") {
				// The calling gateway also has up to two segments of garbage.
				if usedBytes := f.GetDisk(gateway).Size(); usedBytes > maxRetainedBytes+32<<20 {
					t.Errorf("%s uses %d bytes with a capacity of %d", gateway, usedBytes, maxRetainedBytes)
				}
			}
			if replayedID := f.publishMessage(first); replayedID != firstID {
				t.Errorf("the replay returned %s, expected %s", replayedID, firstID)
			}
			f.publishMessage(protocol.Publish{Size: 20_000})
		})
	}
}

func TestVoterWithAFullDiskDeletesOnlyExpiredPayloads(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, gateways := startTwoSites(t, "{gateway: 3}")
			full := excludeNames(gateways, f.findLeader("s00"))[1]
			requireDelivery := f.publishToStoppedSite(1, 1<<20)
			f.publishMany(50, protocol.Publish{Sender: "s00/maps", To: "site=s01,class=gateway", Priority: message.Bulk, Size: 1 << 20, Retention: 10 * time.Second})
			f.Run(time.Second)
			initialBytes := f.GetDisk(full).Size()
			freeSpace := f.injectFault(scenario.ActionDiskFull, full)
			if isRestarted {
				f.injectFault(scenario.ActionKill, full)()
			}
			f.waitUntil(longOutage, "the voter has deleted a segment", func() bool { return f.GetDisk(full).Size() < initialBytes-16<<20 })
			f.Run(settleTimeout)
			others := excludeNames(gateways, full)
			startOthers := f.injectFault(scenario.ActionKill, others...)
			f.deletePayloadStores(others...)
			freeSpace()
			startOthers()
			requireDelivery()
		})
	}
}

func TestSnapshotPrecedesTheBacklogOfPayloads(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{
		sites: []string{"{gateway: 3, robot: 1}"}, limits: protocol.Limits{MessageCacheBytes: 1 << 20},
		gatewayClass: "{formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 200us, fsync: 1ms}",
	})
	followers := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))
	resume := f.injectFault(scenario.ActionPause, followers[0])
	f.publishMany(60, protocol.Publish{Sender: "s00/maps", Priority: message.Normal, Size: 1 << 20})
	f.publishMany(100, protocol.Publish{Sender: "s00/maps", Priority: message.Normal, Size: 12_000})
	resume()
	f.Run(2 * time.Second)
	f.injectFault(scenario.ActionKill, followers[1])
	startedAt := f.Now()
	f.publishMessage(protocol.Publish{})
	if elapsed := f.Now() - startedAt; elapsed > isolationLimit {
		t.Errorf("a safety publish took %v, expected at most %v", elapsed, isolationLimit)
	}
}

func TestLeaderResignsWhileOnlyItsPayloadStoreIsFull(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	fillPayloadStore := func(name string) {
		f.fillPayloadStore(name)
		f.publishMessage(protocol.Publish{})
		f.Run(isolationLimit)
	}
	full := f.findLeader("s00")
	if fillPayloadStore(full); f.findLeader("s00") == full {
		t.Fatalf("%s still leads with a full payload store", full)
	}
	// Without a better voter, one keeps leading.
	for _, other := range excludeNames(f.listNodes("s00-gateway"), full) {
		fillPayloadStore(other)
	}
	epoch := f.publishMessage(protocol.Publish{}).Serial.Epoch
	f.Run(time.Minute)
	if id := f.requireConfirmedWithin(isolationLimit, protocol.Publish{}); id.Serial.Epoch != epoch {
		t.Errorf("the epoch changed from %d to %d while every payload store was full", epoch, id.Serial.Epoch)
	}
}

func TestHealthReportsAFullPayloadStore(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	full := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[0]
	expectFailedVoters := func(expected ...string) {
		t.Helper()
		f.publishMessage(protocol.Publish{})
		f.Run(5 * time.Second)
		var actual []string
		for _, voter := range f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters {
			if voter.StorageFailed {
				actual = append(actual, voter.Name)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("StorageFailed is set for %v, expected %v", actual, expected)
		}
	}
	f.fillPayloadStore(full)
	expectFailedVoters(full)
	f.GetDisk(full).SetHook(nil)
	f.GetDisk(full).SetWriteError(nil)
	expectFailedVoters()
}

// fillPayloadStore fails the node's writes of payloads, and no others.
func (f *testFleet) fillPayloadStore(name string) {
	disk := f.GetDisk(name)
	disk.SetHook(func(_ store.Operation, fileName string) {
		disk.SetWriteError(nil)
		if payload.IsStoreFile(fileName) {
			disk.SetWriteError(syscall.ENOSPC)
		}
	})
}
