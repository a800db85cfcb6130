package systemtest

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestBurstAboveTheLinkRateDrainsAtThatRate(t *testing.T) {
	t.Parallel()
	const messageCount, size, bytesPerSecond = 3000, 4000, 500_000
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, scanner: 1}", "{gateway: 3}"}})
	f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: bytesPerSecond}, "s00-gateway-0000")
	template, leader := protocol.Publish{Sender: "s01/maps", To: "site=s00,class=scanner", Priority: message.Bulk, Size: size}, f.findLeader("s01")
	for range messageCount {
		f.startPublish(leader, template)
		f.Run(time.Millisecond)
	}
	f.waitUntilComplete(messageCount*size/bytesPerSecond*time.Second*3/2, f.publishMessage(template))
}

func TestLargeNormalPayloadsCrossASlowWANAtItsRate(t *testing.T) {
	t.Parallel()
	const messageCount, size, bytesPerSecond = 4, 4_000_000, 625_000
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}"}, wanRate: "5Mbit"})
	template := protocol.Publish{Sender: "s01/maps", To: "site=s00,class=scanner", Priority: message.Normal, Size: size}
	f.publishMany(messageCount-1, template)
	f.waitUntilComplete(messageCount*size/bytesPerSecond*time.Second*3/2, f.publishMessage(template))
}

// cutOffDuringTransfers isolates site s01 once s00 has the records of count messages, and none of their payloads.
func (f *testFleet) cutOffDuringTransfers(count int, template protocol.Publish) {
	f.t.Helper()
	template.Sender, template.To, template.Priority = "s01/maps", "site=s00,class=scanner", message.Bulk
	unthrottle := f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 250_000}, f.listNodes("s00-gateway")...)
	f.publishMany(count, template)
	f.Run(500 * time.Millisecond)
	f.injectFault(scenario.ActionIsolate, f.listNodes("s01")...)
	unthrottle()
	f.Run(3 * time.Second)
}

func TestEqualPayloadOfACutOffSiteDoesNotBlockAnotherSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}", "{gateway: 3}"}})
	patch := f.generatePayload(1 << 20)
	f.cutOffDuringTransfers(1, protocol.Publish{Payload: patch})
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{Sender: "s02/maps", To: "site=s00,class=scanner", Priority: message.Bulk, Payload: patch})
}

func TestPullsFromACutOffSiteDoNotBlockAVoter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}"}})
	f.cutOffDuringTransfers(40, protocol.Publish{Size: 1 << 20})
	follower := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[0]
	restart := f.injectFault(scenario.ActionKill, follower)
	f.publishMany(50, protocol.Publish{To: "site=s01", Priority: message.Normal, Size: 100_000})
	restart()
	f.Run(time.Second)
	f.waitUntilRedundant(settleTimeout)
}

func TestLostPayloadsDoNotBlockTheRepairOfOthers(t *testing.T) {
	t.Parallel()
	const count, size = 40, 20_000
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 3}"}})
	gateways, template := f.listNodes("s00-gateway"), protocol.Publish{To: "site=s01", Priority: message.Normal, Size: size}
	f.injectFault(scenario.ActionKill, f.listNodes("s01")...)
	f.publishMany(count, template)
	restart := f.injectFault(scenario.ActionKill, gateways...)
	f.deletePayloadStores(gateways...)
	restart()
	f.publishMany(count, template)
	f.Run(time.Second)
	f.injectFault(scenario.ActionWipe, gateways[2])()
	f.Run(settleTimeout)
	if missingBytes := f.listVoterHealth()[2].MissingBytes; missingBytes != count*size {
		t.Errorf("the wiped voter lacks %d bytes, expected only the %d lost ones", missingBytes, count*size)
	}
}

func TestDamagedBlocksAreRepairedWithoutAStallForEach(t *testing.T) {
	t.Parallel()
	const gateway, blockBytes, blockCount = "s00-gateway-0000", 64 << 10, 16
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, scanner: 1}", "{gateway: 3}"}})
	template := protocol.Publish{Sender: "s01/maps", To: "name=" + gateway, Priority: message.Normal, Payload: f.generatePayload(blockCount * blockBytes)}
	f.requireConfirmedWithin(settleTimeout, template)
	f.Run(2 * time.Second)
	f.injectFault(scenario.ActionKill, gateway)() // That empties its cache.
	f.Run(5 * time.Second)
	for block := range blockCount {
		storetest.FlipBit(t, store.WithPrefix(f.GetDisk(gateway), "payload"), template.Payload[block*blockBytes:][:16])
	}
	template.To = "site=s00,class=scanner"
	f.requireConfirmedWithin(2*isolationLimit, template)
}

func TestVoterReportsPayloadBytesThatBecomeUnreadable(t *testing.T) {
	t.Parallel()
	const gateway = "s00-gateway-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, scanner: 1}"}})
	startScanner := f.injectFault(scenario.ActionKill, "s00-scanner-0000")
	ids := f.publishMany(1, protocol.Publish{To: "class=scanner", Priority: message.Normal, Size: 1 << 20})
	f.Run(2 * time.Second)
	f.injectFault(scenario.ActionKill, gateway)() // That empties its cache.
	f.Run(5 * time.Second)
	f.waitUntilRedundant(settleTimeout)
	f.GetDisk(gateway).SetReadError(syscall.EIO)
	startScanner()
	f.Run(5 * time.Second)
	if voter := f.listVoterHealth()[0]; voter.MissingBytes == 0 || !voter.Recovering {
		t.Errorf("voter = %+v, expected that it lacks the unreadable bytes", voter)
	}
	f.GetDisk(gateway).SetReadError(nil)
	f.waitUntilComplete(settleTimeout, ids...)
	f.waitUntilRedundant(settleTimeout)
	if missingBytes := f.listVoterHealth()[0].MissingBytes; missingBytes != 0 {
		t.Errorf("the voter lacks %d bytes after the reads have recovered", missingBytes)
	}
}
