package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/link"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyBesideItsOriginalConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, sender := range []message.Sender{"s00/closures", "s01/closures"} {
		t.Run(sender.Site(), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
			f.Run(5 * time.Second)
			// The original still polls, so it is detected, but it can store nothing.
			f.injectFault(scenario.ActionDiskFull, robot1)
			cloneName := f.StartClone(robot1)
			var ids []message.ID
			for range 60 {
				ids = append(ids, f.publishMessage(protocol.Publish{Sender: sender}))
				f.Run(200 * time.Millisecond)
			}
			if len(f.ListHandoffs(cloneName))+len(f.listDurableMessages(cloneName)) == 0 {
				t.Fatal("the copy has no message")
			}
			for _, id := range ids {
				if !slices.Contains(f.listDurableMessages(robot1), id.String()) {
					f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
				}
			}
		})
	}
}

func TestDuplicateThatRefusesAClosureBlocksFromAnotherZone(t *testing.T) {
	t.Parallel()
	for _, overlap := range []time.Duration{0, 5 * time.Second} {
		t.Run(overlap.String(), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, zoneCount: 2, manualApplications: []string{robot1}})
			f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{robot1: {"z01"}}}})
			f.Run(5 * time.Second)
			cloneName := f.StartClone(robot1)
			f.Run(overlap)
			closure := f.publishMessage(protocol.Publish{Subject: "z00", MinFormat: message.FormatV2})
			for step := range 1500 {
				if step == 500 {
					f.injectFault(scenario.ActionKill, cloneName)
				}
				f.Run(10 * time.Millisecond)
				if f.getClearance(closure).Clear {
					t.Fatalf("t=%v: z00 is clear although %s has refused the closure", f.Now(), robot1)
				}
			}
		})
	}
}

func TestRobotThatRestartsWithoutItsLedgerConfirmsOnceThatReturns(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	restartGateways := f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")...)
	f.injectFault(scenario.ActionKill, robot1)()
	f.Run(settleTimeout)
	id := f.publishMessage(protocol.Publish{Sender: "s01/closures"})
	f.waitUntilDelivered(settleTimeout, id, robot2, robot3)
	f.waitUntilDurable(robot1, id)
	f.Run(settleTimeout)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	restartGateways()
	f.waitUntilDelivered(settleTimeout, id, robot1)
}

// The copy replaces the original's only link, and no new one opens, so the original is heard only on the replaced link.
func TestCopyConfirmsNothingWhileItsDisplacedOriginalStillSends(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}"}, manualApplications: []string{robot1}})
	f.Run(5 * time.Second)
	f.injectFault(scenario.ActionDiskFull, robot1)
	original, redialAt := &f.scenario.Nodes[slices.Index(f.listNodes(""), robot1)], f.Now()+2200*time.Millisecond
	f.SetFilter(func(from, _ *scenario.Node, data []byte) bool {
		return from.Index != original.Index || !link.IsHandshake(data) || f.Now() >= redialAt
	})
	cloneName := f.StartClone(robot1)
	id := f.publishMessage(protocol.Publish{})
	f.waitUntilCopyHasMessage(cloneName)
	f.Run(settleTimeout)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
}

func TestCopyBesideARunningRelayOrScannerConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"s00-scanner-0000", "s00-relay-0000", "s00-gateway-0003"} {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4, relay: 1, scanner: 1}"}})
		f.Run(5 * time.Second)
		f.injectFault(scenario.ActionDiskFull, name)
		cloneName := f.StartClone(name)
		id := f.publishMessage(protocol.Publish{To: "name=" + name})
		f.waitUntilCopyHasMessage(cloneName)
		f.Run(settleTimeout)
		if status := f.getStatus(id); status.Outcome != protocol.OutcomePending {
			t.Errorf("the message to %s is %s, although only its copy has it", name, status.Outcome)
		}
	}
}

func TestRobotThatRestartsAtOnceConfirmsWithinTheIsolationLimit(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	for offset := time.Duration(0); offset < time.Second; offset += 130 * time.Millisecond {
		f.Run(5*time.Second + offset)
		f.injectFault(scenario.ActionKill, robot1)()
		f.waitUntilDelivered(isolationLimit-400*time.Millisecond, f.publishMessage(protocol.Publish{}), robot1)
	}
}

func TestTwoCopiesBesideTheirOriginalAreADuplicateAsSoonAsOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.Run(5 * time.Second)
	f.StartClone(robot1)
	f.Run(time.Second)
	f.StartClone(robot1)
	f.waitUntil(3*time.Second, "the duplicate is listed", func() bool {
		return len(f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Duplicates) > 0
	})
}

func TestCopyThatRegistersWithANewLeaderConfirmsNothing(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
		f.Run(5 * time.Second)
		f.injectFault(scenario.ActionDiskFull, robot1)
		id := f.publishMessage(protocol.Publish{})
		f.injectFault(scenario.ActionKill, f.findLeader("s00"))
		f.Run(delay)
		f.waitUntilCopyHasMessage(f.StartClone(robot1))
		f.Run(settleTimeout)
		f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	}
}

// The second copy's registration waits at the former leader, so it reaches the new one before any report of the original.
func TestLeaderChangeDoesNotRestartTheDetectionOfTwoCopies(t *testing.T) {
	t.Parallel()
	for delay := 500 * time.Millisecond; delay <= time.Second; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{})
			f.Run(5 * time.Second)
			deadline := f.Now() + 4*time.Second
			f.StartClone(robot1)
			f.Run(time.Second)
			f.StartClone(robot1)
			f.Run(delay)
			f.injectFault(scenario.ActionDiskFull, f.findLeader("s00"))
			f.publishMessage(protocol.Publish{})
			f.waitUntil(deadline-f.Now(), "the duplicate is listed", func() bool {
				return len(f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Duplicates) > 0
			})
		})
	}
}
