package systemtest

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	goldenScanner = "s00-scanner-0000"
	// fillerSender publishes enough bytes for three snapshots, after which the start of the log is deleted.
	fillerSender = message.Sender("s00/filler")
	// goldenGapCount is the purged message, and the expired one and the v2 one of each round.
	goldenGapCount = 5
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
func (f *testFleet) runGoldenHistory() {
	f.injectFault(scenario.ActionKill, robot3)
	f.publishMessage(protocol.Publish{Retention: time.Second, Size: 10})
	f.Run(2 * time.Minute)
	f.runGoldenRound(goldenRounds[0])
	f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0003"}})
	f.publishMany(800, protocol.Publish{Sender: fillerSender, To: "name=s00-gateway-0000", Priority: message.Normal, Payload: make([]byte, protocol.MaxInlinePayload)})
	f.Run(time.Second)
	f.runGoldenRound(goldenRounds[1])
	f.Run(settleTimeout)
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
