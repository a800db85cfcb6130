package systemtest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (f *testFleet) wipeVoters(site string) {
	voters := f.listNodes(site + "-gateway")
	restart := f.cutPower(voters...)
	for _, name := range voters {
		f.SetDisk(name, store.NewMemFS())
	}
	restart()
}

func TestBackupRestoresASiteWhoseDisksAreLost(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass, limits: smallCacheLimits, hasZoneState: true})
	returnRobot := f.injectFault(scenario.ActionKill, robot3)
	ids := f.publishMany(200, protocol.Publish{Priority: message.Normal, Size: 100})
	keyed := protocol.Publish{Priority: message.Bulk, IdempotencyKey: "map", Payload: f.generatePayload(3*export.MaxPartBytes + 1)}
	ids = append(ids, f.publishMessage(keyed))
	closure := &protocol.CloseZone{Zone: "z00", Holder: "door", Payload: protocol.ZonePayload{ContentType: "text/plain", Data: []byte("closed")}}
	closureID := f.mustCall("s00", protocol.Request{Operation: closure}).ClosureID
	f.waitUntilDelivered(time.Minute, ids[len(ids)-1], robot1, robot2)
	f.Run(settleTimeout)
	describe := func() string {
		return f.describeMessage(ids[0]) + f.describeMessage(ids[len(ids)-1]) + strings.Join(slices.Collect(strings.Lines(f.describeAuditLog("s00", "s00-gateway-0001")))[:10], "")
	}
	expected, backup := describe(), f.writeBackup("s00")
	lost := f.publishMessage(protocol.Publish{Sender: "s00/later", Size: 10})
	f.wipeVoters("s00")
	f.restoreBackup("s00", backup)

	if difference := cmp.Diff(expected, describe()); difference != "" {
		t.Fatalf("the restored ledger differs (-expected +actual):\n%s", difference)
	}
	if err := f.callLedger("s00", protocol.Request{Operation: &protocol.StatusQuery{ID: lost}}).Err; err == nil {
		t.Errorf("%s, which follows the backup, has a status", lost)
	}
	if status := f.mustCall("s00", protocol.Request{Operation: f.buildPublish(keyed)}).Status; !status.Replayed {
		t.Errorf("the idempotency key was forgotten: the message is now %s", status.ID)
	}
	holders := f.mustCall("s00", protocol.Request{Operation: &protocol.ZonesQuery{}}).Zones.Zones[0].Holders
	if phase := f.getPhase("s00"); phase.Phase != protocol.PhaseHeld || phase.RemainingWait == 0 || len(holders) != 1 || holders[0].ClosureID != closureID {
		t.Errorf("the phase is %+v and the holders are %+v, expected a hold with a wait, and closure %s", phase, holders, closureID)
	}
	// Only the backup has the payloads that this robot lacks.
	returnRobot()
	f.waitUntilComplete(time.Minute, ids...)
	f.resumeSite("s00")
	f.waitUntilReady(robot1, robot2, robot3)
}

func TestBackupTakesTheAuditEventsThatTheLeaderHasLostFromAnotherVoter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	for range 3 {
		f.publishMany(30, protocol.Publish{Priority: message.Normal, Size: 10})
		f.Run(6 * time.Second)
	}
	countEvents := func() int {
		summary, err := export.Summarize(bytes.NewReader(f.writeBackup("s00")))
		requireNoError(t, err)
		return summary.AuditEventCount
	}
	expected, leader := countEvents(), f.findLeader("s00")
	file, err := f.GetDisk(leader).Open(f.listFilesContaining(leader, "~audit-0")[0])
	requireNoError(t, err)
	size, err := file.Size()
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), size/2)
	requireNoError(t, err)
	if actual := countEvents(); actual != expected {
		t.Fatalf("the backup has %d audit events, expected %d", actual, expected)
	}
}

func TestBackupHasThePayloadOfAMessageThatExpiresMeanwhile(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	id := f.publishMessage(protocol.Publish{To: "name=s00-gateway-0000", Size: 100_000})
	session, isExpired := f.openMigration(f.selectGateway("s00"), "s00"), false
	sendStep := session.SendStep
	session.SendStep = func(step *protocol.Transfer) (*protocol.TransferResult, error) {
		if step.Action == protocol.TransferReadPayloads && !isExpired {
			isExpired = f.mustCall("s00", protocol.Request{Operation: &protocol.Expire{ID: id}}).Status.Expired
			// A relay deletes a payload a minute after its last reference.
			f.Run(90 * time.Second)
		}
		return sendStep(step)
	}
	var backup bytes.Buffer
	_, err := session.WriteBackup(f.findLeader("s00"), f.listNodes("s00-gateway"), &backup)
	requireNoError(t, err)
	summary, err := export.Summarize(&backup)
	requireNoError(t, err)
	if !isExpired || summary.PayloadBytes < 100_000 || len(summary.ListLackedPayloads()) > 0 {
		t.Fatalf("the backup has %d bytes of payloads, and lacks %v", summary.PayloadBytes, summary.ListLackedPayloads())
	}
}

func TestBackupOfAnotherSiteOrFleetIsRefused(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	var foreign bytes.Buffer
	writer := export.NewWriter(&foreign)
	for record, err := range export.ReadRecords(bytes.NewReader(f.writeBackup("s00"))) {
		requireNoError(t, err)
		if site, isSite := record.(*export.Site); isSite {
			site.Roster.Members[0].PublicKey[0]++
		}
		writer.WriteRecord(record)
	}
	requireNoError(t, writer.Finish())
	for expected, backup := range map[string][]byte{"is of site s01": f.writeBackup("s01"), "another fleet": foreign.Bytes()} {
		_, err := f.openMigration("s00-gateway-0000", "s00").PrepareRestore(f.listNodes("s00-gateway"), bytes.NewReader(backup))
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

// The restored ledger uses the sequences again that the robots have resolved in the lost history.
func TestRobotsThatAreAheadOfABackupGetEachLaterMessage(t *testing.T) {
	t.Parallel()
	for _, wipedCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d wiped voters", wipedCount), func(t *testing.T) {
			t.Parallel()
			checkRestoreBehindRobots(t, wipedCount)
		})
	}
}

func checkRestoreBehindRobots(t *testing.T, wipedCount int) {
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass, hasZoneState: true})
	robots, template := []string{robot1, robot2, robot3}, protocol.Publish{Priority: message.Safety, Size: 100}
	ids := f.publishMany(2, template)
	backup := f.writeBackup("s00")
	ids = append(ids, f.publishMany(5, template)...)
	f.waitUntilComplete(time.Minute, ids...)
	for range 3 {
		f.toggleZone(func() { f.Run(time.Second) })
	}
	returnRobot := f.injectFault(scenario.ActionKill, robot3)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")[:wipedCount]...)()
	f.Run(settleTimeout)
	f.restoreBackup("s00", backup)

	later := f.publishMany(2, template)
	if later[0].Serial.Sequence != ids[2].Serial.Sequence {
		t.Fatalf("the first message after the restore is %s, expected the sequence of the lost %s", later[0], ids[2])
	}
	f.waitUntilDelivered(time.Minute, later[1], robot1, robot2)
	for _, id := range later {
		f.requirePeerState(id, robot3, protocol.PeerPending, 0)
	}
	returnRobot()
	f.waitUntilComplete(time.Minute, slices.Concat(ids[:2], later)...)
	f.resumeSite("s00")
	f.waitUntilReady(robots...)
	var expected []string
	for _, id := range slices.Concat(ids, later) {
		expected = append(expected, id.String())
	}
	f.requireLog(expected, robots...)
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	for _, robot := range robots {
		f.waitUntil(settleTimeout, robot+" has the closure", func() bool { return slices.Contains(f.readDeviceZones(robot).State.Closed, "z00") })
	}
}

// The robot's claims of the second history must not confirm a message that the second history lacks.
func TestNewerBackupAfterAnOlderOneConfirmsNoMessageThatARobotLacks(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass, hasZoneState: true})
	template := protocol.Publish{Priority: message.Safety, Size: 100}
	f.waitUntilComplete(time.Minute, f.publishMessage(template))
	olderBackup := f.writeBackup("s00")
	returnRobot := f.injectFault(scenario.ActionKill, robot3)
	missed := f.publishMany(2, template)
	newerBackup := f.writeBackup("s00")

	f.wipeVoters("s00")
	f.restoreBackup("s00", olderBackup)
	returnRobot()
	f.waitUntilComplete(time.Minute, f.publishMany(4, template)...)
	f.wipeVoters("s00")
	f.restoreBackup("s00", newerBackup)
	// Without a fleet directory, nothing but the robots shows that the history's number has been used.
	f.waitUntilPhase("s00", protocol.PhaseHalted)
	f.recoverSite("s00")

	last := f.publishMessage(template)
	f.waitUntilComplete(time.Minute, last)
	f.resumeSite("s00")
	f.waitUntilReady(robot1, robot2, robot3)
	for _, id := range missed {
		isHandedOver := slices.Contains(f.readApplicationLog(robot3), id.String())
		if state := f.getPeer(id, robot3).State; (state == protocol.PeerDelivered) != isHandedOver {
			t.Errorf("%s is %v for %s, whose application got %v", id, state, robot3, f.readApplicationLog(robot3))
		}
	}
}

func TestRestoreKeepsTheTruncationOfTheAuditLog(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{limits: protocol.Limits{MaxAuditBytes: 64 << 10}})
	isTruncated := func() bool {
		f.Run(2 * settleTimeout)
		return f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.AuditUsage.IsTruncated
	}
	f.waitUntil(time.Hour, "max_audit_size deletes events", func() bool {
		f.publishMany(200, protocol.Publish{Size: 10})
		return isTruncated()
	})
	backup := f.writeBackup("s00")
	f.wipeVoters("s00")
	if f.restoreBackup("s00", backup); !isTruncated() {
		t.Error("the restored site does not report the truncation")
	}
}
