package systemtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

const remoteZone, remoteRobots = "site=s01,class=robot,zone=z00", "site=s01,class=robot"

func TestPublishDoesNotWaitForACutOffSite(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*testFleet){
		"same leader": func(*testFleet) {},
		"new leader":  func(f *testFleet) { f.injectFault(scenario.ActionKill, f.findLeader("s00")) },
		"cold start":  func(f *testFleet) { f.cutPower(f.listNodes("s00-gateway")...)() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite, defaultSite}, zoneCount: 2, robotClass: fastRobotClass})
			heal := f.Apply(scenario.Fault{Action: scenario.ActionPartitionSite}, "s01-robot-0000")
			cutAt := f.Now()
			closures := f.publishMany(10, protocol.Publish{To: remoteZone, Size: 20_000})
			expiring := f.publishMessage(protocol.Publish{To: remoteRobots, Retention: time.Second})
			later := f.publishMessage(protocol.Publish{To: "class=robot"})
			f.waitUntilDelivered(time.Second, later, "s02-robot-0000", robot1)
			if f.Now()-cutAt > 600*time.Millisecond {
				t.Errorf("the other sites confirmed %v after the cut, expected one timeout for all publishes", f.Now()-cutAt)
			}
			positions := map[string][]string{"s01-robot-0000": {"z01"}, "s01-robot-0001": {"z00"}}
			f.mustCall("s01", protocol.Request{Operation: &protocol.SetPositions{Positions: positions}})
			disturb(f)
			f.Run(settleTimeout)
			if status := f.getStatus(closures[0]); status.Outcome != protocol.OutcomePending || !slices.Equal(status.Unresolved.Names, []string{"s01"}) {
				t.Fatalf("status is %+v, expected pending with s01 unresolved", status)
			}
			heal()
			f.waitUntilComplete(settleTimeout, append(slices.Clone(closures), later)...)
			tail := []string{formatGap(expiring.Serial.Sequence, expiring.Serial.Sequence, inbox.GapExpired), later.String()}
			f.requireLog(tail, "s01-robot-0000")
			f.requireLog(append(formatIDs(closures...), tail...), "s01-robot-0001")
		})
	}
}

func TestExpiryWithAnUnresolvedSiteReleasesLaterMessages(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	f.injectFault(scenario.ActionKill, f.listNodes("s01-gateway")[:2]...)
	closure := f.publishMessage(protocol.Publish{To: remoteZone, Retention: 5 * time.Second})
	byClass := f.publishMessage(protocol.Publish{To: remoteRobots})
	later := f.publishMessage(protocol.Publish{To: "name in (" + strings.Join(f.listNodes("s01-robot"), ",") + ")"})
	f.Run(4 * time.Second)
	f.requireLog(nil, f.listNodes("s01-robot")...)
	f.waitUntilComplete(settleTimeout, later)
	f.requireLog(formatIDs(byClass, later), f.listNodes("s01-robot")...)
	if status := f.getStatus(byClass); status.Outcome != protocol.OutcomePending || status.Targets.Pending != 0 {
		t.Errorf("status is %+v, expected no pending target, and the outcome pending until s01 verifies the targets", status)
	}
	if status := f.getStatus(closure); status.Outcome != protocol.OutcomeFailed || status.Cause != protocol.FailureExpiredUnresolved {
		t.Errorf("status is %+v, expected failed as expired_unresolved", status)
	}
	var states []string
	merge := audit.Merge{
		Voters: []string{f.findLeader("s00")}, Filter: audit.Filter{Kinds: []audit.Kind{audit.KindResolve}},
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return f.mustCall("s00", protocol.Request{Operation: &protocol.AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func(events []audit.Event) error {
			for _, event := range events {
				states = append(states, event.Site+" "+event.State)
			}
			return nil
		},
		HandleGap: func(audit.Gap) error { return nil },
	}
	requireNoError(t, merge.Run())
	if expected := []string{"s01 unresolved", " unverified", "s01 expired_unresolved"}; !slices.Equal(states, expected) {
		t.Errorf("the audit log has %q, expected %q", states, expected)
	}
}

// The targets were frozen after the acceptance, but long before the loss, so no other history can have frozen others.
func TestLateFrozenTargetsConfirmAfterARecoveryWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	restartRobots := f.injectFault(scenario.ActionKill, f.listNodes("s01-robot")...)
	heal := f.Apply(scenario.Fault{Action: scenario.ActionPartitionSite}, "s01-robot-0000")
	ids := f.publishMany(2, protocol.Publish{To: remoteZone})
	if len(f.getStatus(ids[0]).Unresolved.Names) == 0 {
		t.Fatal("the message is accepted without an unresolved site")
	}
	heal()
	f.waitUntil(settleTimeout, "the targets are frozen", func() bool { return f.getStatus(ids[1]).Targets.Total == 3 })
	f.Run(100 * time.Millisecond)
	gateways := f.listNodes("s00-gateway")
	restartGateways := f.cutPower(gateways[1:]...)
	f.injectFault(scenario.ActionWipe, gateways[0])()
	restartGateways()
	f.Run(3 * time.Second)
	f.recoverSite("s00")
	restartRobots()
	f.waitUntilComplete(settleTimeout, ids...)
	f.requireLog(formatIDs(ids...), f.listNodes("s01-robot")...)
}

// The silent site may have enrolled any number of matching members, so the denominator is unknown.
func TestPercentageNamesTheSilentSiteThatKeepsItFromCompleting(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	f.injectFault(scenario.ActionPause, f.listNodes("s01")...)
	id := f.publishMessage(protocol.Publish{To: "class=robot", Threshold: protocol.Threshold{PartsPerMillion: 500_000}, Retention: 5 * time.Second})
	for _, expected := range []protocol.Status{{Outcome: protocol.OutcomePending}, {Outcome: protocol.OutcomeFailed, Cause: protocol.FailureExpiredUnresolved}} {
		f.Run(3 * time.Second)
		status := f.getStatus(id)
		if status.Required.Delivered != status.ThresholdCount || status.Outcome != expected.Outcome || status.Cause != expected.Cause ||
			!slices.Equal(status.Unresolved.Unverified, []string{"s01"}) {
			t.Errorf("status is %+v, expected enough receipts, s01 unverified, and the outcome %s (%s)", status, expected.Outcome, expected.Cause)
		}
	}
}
