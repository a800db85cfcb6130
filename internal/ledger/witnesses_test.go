package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func cloneDisk(node *testNode) *store.MemFS { return node.disk.Clone() }
func keepDisk(*testNode) *store.MemFS       { return nil }

var witnessReports = map[string]func(*testCluster, lostHistory){
	"feed":  func(c *testCluster, lost lostHistory) { c.mustCall(&protocol.Request{Operation: &lost.feed}) },
	"claim": func(c *testCluster, lost lostHistory) { c.confirmDelivery(lost.lastID, ledgertest.Robot1) },
	"position": func(c *testCluster, lost lostHistory) {
		c.callLeader(&protocol.Request{Operation: &protocol.PositionWitness{Member: ledgertest.Robot1, Positions: []message.ID{lost.lastID}}})
	},
	"registration": func(c *testCluster, lost lostHistory) {
		c.callLeader(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Scanner, Nonce: 2, Resolved: []message.ID{lost.lastID}}})
	},
}

func TestEvidenceOfARollbackHaltsBeforeAnyClearance(t *testing.T) {
	for name, report := range witnessReports {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, protocol.Limits{})
			lost := c.restartFromDisks(cloneDisk)
			// The rolled-back ledger has no robot in this zone.
			read := c.waitForLeader().submitRequest(&protocol.Request{Operation: c.publishClosure("empty")})
			c.runFor(core.WitnessTimeout / 2)
			report(c, lost)
			c.runFor(core.WitnessTimeout)
			ledgertest.ExpectEqual(t, "read before the evidence", protocol.CauseHalted, read.getLast().Clearance.Cause)
			c.restartAll(time.Second)
			ledgertest.ExpectEqual(t, "phase after a cold start", protocol.PhaseHalted, c.getPhase().Phase)

			c.recoverSite(c.nodes...)
			c.resumeSite(allRobotNames...)
			c.restartAll(time.Second)
			report(c, lost)
			c.runFor(core.WitnessTimeout)
			ledgertest.ExpectEqual(t, "phase after the same evidence in the next history", protocol.PhaseServing, c.getPhase().Phase)
		})
	}
}

func TestWhatTheLedgerHasOrAHoldHasCoveredIsNoEvidence(t *testing.T) {
	for name, report := range witnessReports {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, protocol.Limits{})
			kept := c.restartFromDisks(keepDisk)
			c.restartAll(time.Second)
			report(c, kept)
			c.runFor(time.Second)
			ledgertest.ExpectEqual(t, "phase after two cold starts", protocol.PhaseServing, c.getPhase().Phase)
			report(c, c.restartFromDisks(createEmptyDisk))
			c.runFor(time.Second)
			ledgertest.ExpectEqual(t, "phase after a recovery from empty disks", protocol.PhaseHeld, c.getPhase().Phase)
		})
	}
}

func TestLacksMessage(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	first := c.publishClosure("z0").ID
	c.restartAll(time.Second)
	emptyEpoch := c.getHealth().Epoch
	c.restartAll(time.Second)
	second := c.publishClosure("z0").ID
	c.restartAll(time.Second)
	s := c.waitForLeader().replica.state
	for name, test := range map[string]struct {
		serial    message.Serial
		isLacking bool
	}{
		"the first message":                    {first.Serial, false},
		"the second message":                   {second.Serial, false},
		"a gap in an epoch without messages":   {message.Serial{Epoch: emptyEpoch, Sequence: 1}, false},
		"a gap before the second message":      {message.Serial{Epoch: second.Serial.Epoch, Sequence: 1}, false},
		"a lower history":                      {message.Serial{Epoch: history.Number(1).BaseEpoch() - 1, Sequence: 9}, false},
		"a sequence that a later epoch reused": {message.Serial{Epoch: first.Serial.Epoch, Sequence: 2}, true},
		"a sequence beyond the last":           {message.Serial{Epoch: second.Serial.Epoch, Sequence: 3}, true},
		"a lost election":                      {message.Serial{Epoch: first.Serial.Epoch + 1, Sequence: 1}, true},
		"a lost cold start":                    {message.Serial{Epoch: s.Epoch + 1<<20, Sequence: 1}, true},
		"a higher history":                     {message.Serial{Epoch: history.Number(2).BaseEpoch() + 1, Sequence: 1}, true},
		"an impossible epoch":                  {message.Serial{Epoch: math.MaxUint64, Sequence: 1}, false},
		"an impossible sequence":               {message.Serial{Epoch: first.Serial.Epoch, Sequence: math.MaxUint64}, false},
	} {
		ledgertest.ExpectEqual(t, name, test.isLacking, s.LacksMessage(message.ID{Sender: first.Sender, Serial: test.serial}))
	}
	ledgertest.ExpectEqual(t, "an unknown sender", true, s.LacksMessage(message.ID{Sender: "s00/lost", Serial: first.Serial}))
	ledgertest.ExpectEqual(t, "an impossible sender", false, s.LacksMessage(message.ID{Sender: "s00/\xff", Serial: first.Serial}))
	ledgertest.ExpectEqual(t, "a sender of another site", false, s.LacksMessage(message.ID{Sender: "s01/lost", Serial: first.Serial}))
}

func TestFaultyDeviceHaltsOnlyItsOwnSiteAndOnlyUntilItIsRemoved(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	invented := c.publishClosure("z0").ID
	invented.Serial.Epoch = history.MaxNumber.BaseEpoch() + 1
	claim := ledgertest.NewFact(invented, receipt.Delivered, 1, ledgertest.Robot0)
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s01", []receipt.Fact{claim}, true)
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "phase after the claim of another site's device", protocol.PhaseServing, c.getPhase().Phase)

	c.mergeFact(claim)
	if status := c.getPhase(); status.Phase != protocol.PhaseHalted || !strings.Contains(status.Reason, "s00-robot-0") || status.WitnessedHistory != history.MaxNumber {
		t.Fatalf("the status is %+v, expected a halt that names the device and its history", status)
	}
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}})
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "history of the recovery", 2, c.recoverSite(c.nodes...).History.Number)
	c.mergeFact(claim)
	ledgertest.ExpectEqual(t, "phase after the claim of the removed device", protocol.PhaseHeld, c.getPhase().Phase)
}

func TestInventedClaimOfOneDeviceHaltsNoSite(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	invented := c.publishClosure("z0").ID
	ledgertest.ExpectEqual(t, "phase before the claim", protocol.PhaseServing, c.getPhase().Phase)
	invented.Serial.Epoch = history.MaxNumber.BaseEpoch() + 1
	c.confirmDelivery(invented, ledgertest.Robot0)
	c.runFor(time.Second)
	var symptom error
	if status := c.getPhase(); status.Phase == protocol.PhaseHalted {
		symptom = fmt.Errorf("the site is halted: %s", status.Reason)
	}
	knownbug.ExpectFailure(t, "K26", symptom)
}

func TestRecoveryOfAHaltedLedgerExceedsTheWitnessedHistory(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id := c.publishClosure("z0").ID
	for member, number := range map[memberset.Index]history.Number{ledgertest.Robot0: 3, ledgertest.Robot1: 7} {
		id.Serial.Epoch = number.BaseEpoch() + 1
		c.confirmDelivery(id, member)
		c.runFor(time.Second)
	}
	ledgertest.ExpectEqual(t, "history of the recovery", 8, c.recoverSite(c.nodes...).History.Number)
}

func TestHaltedLedgerAcceptsOnlyRemovalsAndPublishesNoState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	closureID := c.closeZone("door", "")
	c.runFor(time.Second)
	published := c.findLatestMessage(stateSender, ledgertest.Robot1).GetID()
	c.confirmDelivery(message.ID{Sender: stateSender, Serial: message.Serial{Epoch: history.Number(2).BaseEpoch() + 1, Sequence: 1}}, ledgertest.Robot0)
	c.runFor(time.Second)
	for _, refused := range []*protocol.Request{
		{Operation: ledgertest.NewPublish("site=s00")}, {Operation: &protocol.CloseZone{Zone: "z1", Holder: "door"}}, newRelease("door", closureID, ""),
		ledgertest.NewReport("feed", ledgertest.GetInitialPositions()), {Operation: &protocol.Immobilize{Name: "s00-robot-0", Duration: time.Hour, Reason: "off"}},
		{Operation: &protocol.Enroll{Name: "s00-new", Class: "scanner"}}, c.newResume(allRobotNames...),
	} {
		ledgertest.ExpectError(t, c.callLeader(refused).getLast().Err, protocol.Halted, "site")
	}
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-3"}})
	c.mustCall(&protocol.Request{Operation: &protocol.RevokeToken{ID: "stolen"}})
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "latest state", published, c.findLatestMessage(stateSender, ledgertest.Robot1).GetID())
	ledgertest.ExpectEqual(t, "cause", protocol.CauseHalted, c.mustCall(&protocol.Request{Operation: zoneQuery}).Clearance.Cause)
	ledgertest.ExpectEqual(t, "leases are suspended", true, c.areLeasesSuspended())
}
