package systemtest

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	goldenScanner = "s00-scanner-0000"
	// fillerSender publishes enough bytes for three snapshots, after which the start of the log is deleted.
	fillerSender = message.Sender("s00/filler")
	// goldenGapCount is the purged message, and the expired one and the v2 one of each round.
	goldenGapCount = 5
	// goldenCheckpointWait exceeds the interval between two checkpoints of a feed.
	goldenCheckpointWait = 130 * time.Second
	withheldSender       = message.Sender("s01/withheld")
)

// goldenRounds names the two runs of every operation. The first ends up in the ledger's snapshot, and the second in its log.
var goldenRounds = []string{"snapshot", "log"}

func buildGoldenClosure(round string) protocol.Publish {
	return protocol.Publish{
		To: "site=s00,class!=gateway", Require: "name=" + robot2, Subject: "z00", IdempotencyKey: round,
		ContentType: "application/json", Payload: []byte(`{"closed": "` + round + `"}`),
	}
}

// runGoldenHistory leaves every kind of record on the disks.
func (f *testFleet) runGoldenHistory(authority fleet.Authority) {
	f.loseFirstHistory()
	f.injectFault(scenario.ActionKill, robot3)
	f.publishMessage(protocol.Publish{Retention: time.Second, Size: 10})
	f.Run(2 * time.Minute)
	f.runGoldenRound(goldenRounds[0])
	f.changeStandingState(goldenRounds[0], authority)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0003"}})
	for index := range goldenFillerCount {
		// The distinct payloads fill a segment, which then gets an index.
		payload := append(make([]byte, protocol.MaxInlinePayload-1), byte(index))
		f.publishMessage(protocol.Publish{Sender: fillerSender, To: "name=s00-gateway-0000", Priority: message.Normal, Payload: payload})
	}
	f.Run(goldenCheckpointWait)
	f.runGoldenRound(goldenRounds[1])
	f.changeStandingState(goldenRounds[1], authority)
	f.publishGoldenMap("map@0", generateGoldenMap())
	f.Run(settleTimeout)
	f.withholdClaimsAndResult()
}

// loseFirstHistory leaves a superseded log on one voter, and the revocation of a lost history on the relays that knew it.
func (f *testFleet) loseFirstHistory() {
	backup, oldDisk := f.writeBackup("s00"), f.GetDisk(goldenVoter0).Crash(nil)
	f.mustCall("s00", protocol.Request{Operation: &protocol.RevokeToken{ID: "lost", NotAfter: 1 << 32}})
	f.Run(time.Second)
	restartWitnesses := f.cutPower(append(f.listNodes("s01-gateway"), "s00-relay-0000")...)
	restart := f.cutPower(f.listNodes("s00-gateway")...)
	f.SetDisk(goldenVoter0, oldDisk)
	f.SetDisk(goldenVoter1, store.NewMemFS())
	f.SetDisk(goldenVoter2, store.NewMemFS())
	restart()
	f.Run(settleTimeout)
	f.restoreBackup("s00", backup)
	restartWitnesses()
	f.Run(settleTimeout)
	f.resumeSite("s00")
}

// generateGoldenMap returns the same incompressible bytes in every release.
func generateGoldenMap() []byte {
	data := make([]byte, mapBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data) // Read never fails.
	return data
}

func (f *testFleet) publishGoldenMap(subject string, data []byte) {
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s00/maps", To: "name=" + robot2, Priority: message.Bulk, Subject: subject, Payload: data}))
}

// changeStandingState runs the operations that the releases without histories lack.
func (f *testFleet) changeStandingState(round string, authority fleet.Authority) {
	var site *roster.Roster
	f.Enter(goldenVoter0, func(_ monotonic.Time, target *engine.Engine) { site = roster.FindSite("s00", target.GetRosters()) })
	issuer, err := (&fleet.Issuer{Authority: authority}).Delegate(f.t.TempDir(), site, time.Duration(len(round))*1000*time.Hour)
	requireNoError(f.t, err)
	settings, joined, digest := site.Settings, "joined-"+round, roster.TokenDigest{round[0]}
	settings.TimeZone = "Europe/Amsterdam"
	artifacts, name := newArtifactFleet(f), artifact.Name("s00/"+round)
	buildVersion := func(version string, size int) *protocol.StoreVersion {
		stored := artifacts.buildVersion(version, size)
		stored.Artifact = name
		return stored
	}
	for _, operation := range []protocol.Operation{
		&protocol.SetSettings{Settings: settings},
		&protocol.CloseZone{Zone: "z00", Holder: "door-" + round, Reason: round, Payload: protocol.ZonePayload{ContentType: "text/plain", Data: bytes.Repeat([]byte(round), 100)}},
		&protocol.SetIssuer{Encoded: issuer.Append(nil)},
		&protocol.RecordToken{Token: roster.Token{
			ID: "join-" + round, Name: round, Digest: digest, NotAfter: 1 << 32, Actions: []string{"enroll"}, Sites: []string{"s00"}, Class: "robot", MaxUseCount: 2,
		}},
		&protocol.Join{Token: digest, Name: joined, Class: "robot", PublicKey: identity.PublicKey{round[0], 2}},
		&protocol.BindMachine{Name: joined, Machine: identity.FormatMachineID(uint64(round[0]))},
		buildVersion("v1", 1<<15), buildVersion("v2", 100),
		&protocol.Assign{Artifact: name, ID: "all", Version: "v1", To: allRobots},
		&protocol.StartRollout{Artifact: name, Version: "v2", Terms: protocol.RolloutTerms{To: allRobots, Waves: []string{"name=" + robot2}, AssignmentID: "all", Soak: 10 * time.Hour}},
	} {
		f.mustCall("s00", protocol.Request{Caller: "operator", Nonce: f.random.Uint64(), Operation: operation})
		f.Run(time.Second)
	}
	f.mustCall("s01", protocol.Request{Caller: "operator", Operation: &protocol.Park{Name: "s01-robot-0000", Reason: round}})
	failed := receipt.Result{ID: f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s00/results", To: "name=" + robot2, Size: 10}), Code: "E1", Detail: round}
	requireNoError(f.t, f.reportResult(robot2, failed))
	f.waitForResult(robot2, failed)
}

// withholdClaimsAndResult cuts the WAN, so that only the disks of s00 have the receipts of withheldSender, and only that of robot2 a result.
func (f *testFleet) withholdClaimsAndResult() {
	startRobot := f.injectFault(scenario.ActionKill, robot2)
	var ids []message.ID
	for range 10 {
		for _, format := range []message.Format{message.FormatV1, message.FormatV2} {
			ids = append(ids, f.publishMessage(protocol.Publish{Sender: withheldSender, To: "name=" + robot2, MinFormat: format, Size: 10}))
		}
	}
	f.Run(time.Second)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	startRobot()
	f.Run(settleTimeout)
	requireNoError(f.t, f.reportResult(robot2, buildWithheldResult(ids[0])))
	f.Run(settleTimeout)
}

func buildWithheldResult(id message.ID) receipt.Result {
	return receipt.Result{ID: id, Code: "E2", Detail: "withheld"}
}

func (f *testFleet) runGoldenRound(round string) {
	closure := f.requireConfirmedWithin(settleTimeout, buildGoldenClosure(round))
	f.waitUntilDelivered(settleTimeout, closure, robot1)
	f.Enter(robot1, func(now monotonic.Time, target *engine.Engine) {
		if round == goldenRounds[0] {
			target.Inbox().Commit(now, inbox.Cursor{closure.Sender: {{Epoch: closure.Serial.Epoch, First: 1, Last: closure.Serial.Sequence}}}, []byte("state"), nil)
		}
	})
	f.publishMessage(protocol.Publish{
		To: "class!=gateway", Priority: message.Bulk, Threshold: protocol.Threshold{PartsPerMillion: 500_000}, Payload: bytes.Repeat([]byte(round), 30_000),
	})
	f.publishMessage(protocol.Publish{
		To: "site=s00,class!=gateway", Priority: message.Normal, Threshold: protocol.Threshold{Count: 1},
		Attributes: []message.Attribute{{Key: "round", Value: round}}, Payload: bytes.Repeat([]byte(round), 1000),
	})
	f.publishMessage(protocol.Publish{Sender: "s01/orders", To: "class=robot", Size: 10})
	expired := f.publishMessage(protocol.Publish{Size: 10})
	f.Run(2 * time.Second)
	for _, request := range []protocol.Request{
		{Operation: &protocol.Expire{ID: expired}},
		{Operation: &protocol.DeclareZones{Zones: []string{round}}},
		{Operation: &protocol.SetPositions{Positions: map[string][]string{robot2: {"z00", round}}}},
		{Operation: &protocol.Immobilize{Name: robot3, Reason: round, Duration: time.Hour}},
		{Operation: &protocol.SetLabels{Name: robot2, Set: map[string]string{round: "set"}}},
		{Operation: &protocol.Enroll{Name: round, Class: "door", PublicKey: identity.PublicKey{round[0]}, Labels: map[string]string{"round": round}, Zones: []string{round}}},
		{Operation: &protocol.Remove{Name: round}},
		{Operation: &protocol.RevokeToken{ID: round, NotAfter: 1 << 32}},
		{Operation: &protocol.SetVoters{Names: f.listNodes("s00-gateway")}},
		{Operation: &protocol.AddSite{Roster: &roster.Roster{
			Site: "site-" + round, Version: 1, Voters: []roster.Voter{{Site: "site-" + round}},
			Members: []roster.Member{{
				Name: "gateway-" + round, Class: "gateway", Role: identity.Gateway, PublicKey: identity.PublicKey{round[0], 1},
				Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, round[0]}), 7400), BytesPerSecond: 1 << 20,
			}},
		}}},
		{Operation: &protocol.ClearanceQuery{ID: closure, Zone: "z00"}},
	} {
		request.Caller, request.Nonce = "operator", f.random.Uint64()
		f.mustCall("s00", request)
	}
}
