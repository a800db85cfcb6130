package systemtest

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

const remoteRetention = 20 * time.Second

func TestWipedRobotIsReadyWhenTheRetentionOfAnUnreachableSiteEnds(t *testing.T) {
	t.Parallel()
	f := restartWithoutWAN(t, ledger.Publish{Retention: remoteRetention}, 0, "s00-gateway-0000", "s00-relay-0000")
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
	f.publishMessage(ledger.Publish{Sender: "s01/orders", Retention: remoteRetention, Size: 1 << 20})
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
	id := f.publishMessage(ledger.Publish{Sender: "s01/orders"})
	f.Run(time.Second)
	if len(f.listDurableMessages(robot1)) != 1 {
		t.Fatal("the message has not reached the robot")
	}
	isConfirmed := f.getPeer(id, robot1).State == ledger.PeerDelivered
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.cutPower(f.listNodes("s00")...)()
	f.injectFault(scenario.ActionWipe, robot1)()
	f.Run(2 * settleTimeout)
	var symptom error
	if isConfirmed && f.GetHealth(robot1).Ready {
		symptom = errors.New("the robot is ready without a retained safety message that it has confirmed")
	}
	knownbug.ExpectFailure(t, "K9", symptom)
}
