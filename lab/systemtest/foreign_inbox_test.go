package systemtest

import (
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestUnmarkedInboxOfAnotherNodeConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"s00-robot", "s00-relay", "s00-gateway"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}})
			source, copier := f.listNodes(prefix)[0], f.listNodes(prefix)[1]
			f.injectFault(scenario.ActionKill, copier)
			missed := f.publishMessage(protocol.Publish{To: "name=" + copier})
			f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + source})
			requireNoError(t, f.RestartOnDisk(copier, f.copyUnmarkedDisk(source)))
			f.Run(settleTimeout)
			f.requirePeerState(missed, copier, protocol.PeerPending, protocol.ReasonNone)
			health := f.GetHealth(copier)
			if health.Ready || !strings.Contains(health.Problem, "data directory") || slices.Contains(f.listFiles(f.GetDisk(copier)), engine.OwnerFileName) {
				t.Fatalf("health is %+v, expected a node that is not ready and has not adopted the directory", health)
			}
			// The application has read the copied message, so its cursor is past the missed one.
			requireNoError(t, f.RestartOnDisk(copier, store.NewMemFS()))
			f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + copier})
			isHandedOver := slices.ContainsFunc(f.ListHandoffs(copier), func(handoff *checker.Handoff) bool { return handoff.ID == missed.String() })
			if targets := f.getStatus(missed).Targets; isHandedOver || targets.Delivered != 0 {
				t.Errorf("targets are %+v and handed over is %t, expected no receipt for a message that the cursor has passed", targets, isHandedOver)
			}
		})
	}
}

func TestUncommittedMessageProvesAnUnmarkedInboxForeign(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.injectFault(scenario.ActionKill, robot2)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + robot1})
	missed := f.publishMessage(protocol.Publish{To: "name=" + robot2})
	f.waitUntilDelivered(settleTimeout, f.publishMessage(protocol.Publish{}), robot1)
	// The last message targets both robots, and the application of robot2 commits the copied ones at once.
	requireNoError(t, f.RestartOnDisk(robot2, f.copyUnmarkedDisk(robot1)))
	f.Run(settleTimeout)
	f.requirePeerState(missed, robot2, protocol.PeerPending, protocol.ReasonNone)

	requireNoError(t, f.RestartOnDisk(robot1, f.copyUnmarkedDisk(robot1)))
	f.waitUntilReady(robot1)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + robot1})
}

func TestUnmarkedInboxConfirmsNothingThatAnotherNodeCommitted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.injectFault(scenario.ActionKill, robot2)
	missed, shared := f.publishMessage(protocol.Publish{To: "name=" + robot2}), f.publishMessage(protocol.Publish{})
	f.Run(settleTimeout)
	for _, disk := range []func() *store.MemFS{
		func() *store.MemFS { return f.copyUnmarkedDisk(robot1) },
		func() *store.MemFS { return f.GetDisk(robot2).Crash(nil) },
	} {
		requireNoError(t, f.RestartOnDisk(robot2, disk()))
		f.Run(settleTimeout)
		f.requirePeerState(missed, robot2, protocol.PeerPending, protocol.ReasonNone)
		f.requirePeerState(shared, robot2, protocol.PeerPending, protocol.ReasonNone)
		f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + robot2})
	}
}
