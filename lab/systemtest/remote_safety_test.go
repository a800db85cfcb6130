package systemtest

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

const remoteRetention = 20 * time.Second

func TestWipedRobotIsReadyWhenTheRetentionOfAnUnreachableSiteEnds(t *testing.T) {
	t.Parallel()
	f := restartWithoutWAN(t, protocol.Publish{Retention: remoteRetention}, 0, "s00-gateway-0000", "s00-relay-0000")
	f.Run(remoteRetention - time.Second)
	if f.GetHealth(robot1).Ready {
		t.Fatal("the robot is ready without a retained safety message")
	}
	f.waitUntilReady(robot1)
}

func TestInterruptedSafetyPayloadStopsARobotOnlyForItsRetention(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		return from.SiteIndex == to.SiteIndex || len(data) < 1000
	})
	f.publishMessage(protocol.Publish{Sender: "s01/orders", Retention: remoteRetention, Size: 1 << 20})
	f.Run(time.Second)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.Run(remoteRetention - 2*time.Second)
	if staleness := f.GetHealth(robot1).Staleness; staleness < remoteRetention/2 {
		t.Fatalf("staleness is %v without a retained safety message", staleness)
	}
	f.Run(settleTimeout)
	if staleness := f.GetHealth(robot1).Staleness; staleness > isolationLimit {
		t.Fatalf("staleness is %v after the retention", staleness)
	}
}

func TestWipedRobotIsNotReadyWithoutAConfirmedMessageThatNoRelayCouldStore(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
	for _, gateway := range f.listNodes("s00-gateway") {
		f.GetDisk(gateway).SetSyncError(syscall.EIO)
	}
	id := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
	f.Run(time.Second)
	if len(f.listDurableMessages(robot1)) != 1 {
		t.Fatal("the message has not reached the robot")
	}
	isConfirmed := f.getPeer(id, robot1).State == protocol.PeerDelivered
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.cutPower(f.listNodes("s00")...)()
	f.injectFault(scenario.ActionWipe, robot1)()
	f.Run(2 * settleTimeout)
	if isConfirmed && f.GetHealth(robot1).Ready {
		t.Error("the robot is ready without a retained safety message that it has confirmed")
	}
}

func TestRemoteReceiptIsReportedWhenOneDiskOfItsSiteRecovers(t *testing.T) {
	t.Parallel()
	for _, recovered := range []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"} {
		t.Run(recovered, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
			for _, gateway := range f.listNodes("s00-gateway") {
				f.GetDisk(gateway).SetSyncError(syscall.EIO)
			}
			id := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
			f.Run(settleTimeout)
			if count := f.getStatus(id).Targets.Delivered; count > 0 {
				t.Fatalf("%d targets are delivered, although no relay has stored the summary", count)
			}
			f.GetDisk(recovered).SetSyncError(nil)
			f.waitUntilComplete(isolationLimit, id)
		})
	}
}

// requireWipedRobotWaitsForOrigin restarts s00 without a path to s02, which has sent one safety message to robot1.
func (f *testFleet) requireWipedRobotWaitsForOrigin(t *testing.T, startGateways func()) {
	t.Helper()
	f.cutPaths(append(f.listNodes("s00"), f.listNodes("s01")...), f.listNodes("s02"))
	startRobots := f.injectFault(scenario.ActionWipe, f.listNodes("s00-robot")...)
	f.cutPower(f.listNodes("s01")...)()
	startGateways()
	f.Run(2 * settleTimeout)
	startRobots()
	f.waitUntilReady(robot2)
	f.Run(settleTimeout)
	if f.GetHealth(robot1).Ready {
		t.Fatal("the robot is ready without a retained safety message that it has confirmed")
	}
	f.Run(time.Minute)
	f.waitUntilReady(robot1)
}

func TestBorrowedVotersStoreTheSummaryOfAGatewayWithAFailingDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 2, robot: 3}", "{gateway: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	for _, gateway := range f.listNodes("s00-gateway") {
		f.GetDisk(gateway).SetSyncError(syscall.EIO)
	}
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{Sender: "s02/orders", To: "name=" + robot1, Retention: time.Minute})
	f.requireWipedRobotWaitsForOrigin(t, f.cutPower(f.listNodes("s00-gateway")...))
}

func TestFallbackGatewaysStoreTheSummaryOfASiteWithoutRelays(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.cutPaths(f.listNodes("s00"), f.listNodes("s02"))
	startGateways := f.cutPower(f.listNodes("s00-gateway")...)
	f.Run(settleTimeout)
	id := f.publishMessage(protocol.Publish{Sender: "s02/orders", To: "name=" + robot1, Retention: time.Minute})
	f.waitUntilDelivered(settleTimeout, id, robot1)
	f.requireWipedRobotWaitsForOrigin(t, startGateways)
}

func TestWipedRobotOfAnIsolatedSiteIsNotReadyWithoutAMessageFromAFallback(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
	startGateways := f.cutPower(f.listNodes("s00-gateway")...)
	f.Run(settleTimeout)
	f.waitUntilDelivered(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s01/orders", To: "name=" + robot1}), robot1)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, robot1)()
	startGateways()
	f.Run(2 * settleTimeout)
	var symptom error
	if f.GetHealth(robot1).Ready {
		symptom = errors.New("the robot is ready without a retained safety message that it has confirmed")
	}
	knownbug.ExpectFailure(t, "K9", symptom)
}

func TestSummaryCopyOfAFormerFallbackOmitsAnExpiredMessage(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 3}", "{gateway: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: []string{"s00-gateway-0000", "s01-gateway-0001", "s01-gateway-0002"}}})
	f.Run(settleTimeout)
	startGateway := f.cutPower(f.listNodes("s00-gateway")...)
	f.Run(settleTimeout)
	id := f.publishMessage(protocol.Publish{Sender: "s02/orders", To: "name=" + robot1, Retention: time.Hour})
	f.waitUntilDelivered(settleTimeout, id, robot1)
	startGateway()
	f.Run(90 * time.Second)
	f.cutPower(f.listNodes("s01")...)()
	f.Run(2 * settleTimeout)
	f.mustCall("s02", protocol.Request{Operation: &protocol.Expire{ID: id}})
	f.Run(settleTimeout)
	f.cutPaths(append(f.listNodes("s00"), f.listNodes("s01")...), f.listNodes("s02"))
	startRobot := f.injectFault(scenario.ActionWipe, robot1)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.Run(2 * settleTimeout)
	startRobot()
	f.waitUntilReady(robot1)
}
