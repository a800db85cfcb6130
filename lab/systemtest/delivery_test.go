package systemtest

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestPayloadsUpToTheLimitArriveIntact(t *testing.T) {
	t.Parallel()
	const maxPayloadBytes = 4 << 20
	f := startFleet(t, fleetOptions{limits: protocol.Limits{MaxPayloadBytes: maxPayloadBytes}})
	var ids []message.ID
	for _, size := range []uint32{65_535, 65_536, 65_537, maxPayloadBytes} {
		ids = append(ids, f.publishMessage(protocol.Publish{Size: size, Priority: message.Normal}))
	}
	detail := f.requirePublishError(protocol.Publish{Size: maxPayloadBytes + 1}, protocol.TooLarge)
	if !strings.Contains(detail, strconv.Itoa(maxPayloadBytes+1)) || !strings.Contains(detail, strconv.Itoa(maxPayloadBytes)) {
		t.Errorf("error %q does not name the size and the limit", detail)
	}
	ids = append(ids, f.publishMessage(protocol.Publish{}))
	if ids[4].Serial.Sequence != 5 {
		t.Errorf("the publish after the rejected one is %s, expected sequence 5", ids[4])
	}
	f.waitUntilComplete(time.Minute, ids...)
	f.requireLog(formatIDs(ids...), robot1, robot2, robot3)
}

func TestExpiredMessagesInFlightReleaseTheirCredit(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.Run(5 * time.Second)
	expired := f.publishMany(8, protocol.Publish{Size: 200_000, Retention: 20 * time.Second})
	f.Run(200 * time.Millisecond)
	// The paused robot consumes nothing, so the running transfers fill its window.
	resume := f.injectFault(scenario.ActionPause, robot1)
	f.Run(500 * time.Millisecond)
	heal := f.injectFault(scenario.ActionIsolate, robot1)
	resume()
	f.Run(21 * time.Second)
	heal()
	id := f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	for _, old := range expired {
		f.requirePeerState(old, robot1, protocol.PeerRefused, protocol.ReasonExpired)
	}
	f.requireLog([]string{formatGap(1, 8, inbox.GapExpired), id.String()}, robot1)
	f.requireLog(formatIDs(append(expired, id)...), robot2)
}

func TestDeliveredMeansDecodedAndNotApplied(t *testing.T) {
	t.Parallel()
	const cause = "waypoint 7 is outside the map"
	f := startFleet(t, fleetOptions{manualApplications: []string{robot2}, configure: func(config *engine.Config, _ *fleet.Authority) {
		isFailing := config.Credentials.Certificate.Name == robot1
		config.FindDecoder = func(string) func(*message.Header, io.Reader) error {
			return func(_ *message.Header, payload io.Reader) error {
				if _, err := io.Copy(io.Discard, payload); err != nil || !isFailing {
					return err
				}
				return errors.New(cause)
			}
		}
	}})
	for _, size := range []uint32{1024, 100_000} {
		id := f.publishMessage(protocol.Publish{Size: size, ContentType: "application/map"})
		f.waitUntilSettled(id)
		f.injectFault(scenario.ActionKill, robot1, robot2)()
		f.waitUntilReady(robot1, robot2)
		f.Run(5 * time.Second)
		if peer := f.getPeer(id, robot1); peer.Reason != protocol.ReasonVersion || !strings.Contains(peer.Detail, cause) || peer.LateReceipt {
			t.Errorf("the robot with a decoder error is %+v, expected refused (version) with detail %q", peer, cause)
		}
		if peer := f.getPeer(id, robot2); peer.State != protocol.PeerDelivered || peer.Applied {
			t.Errorf("the robot whose application never commits is %+v, expected delivered and not applied", peer)
		}
		if peer := f.getPeer(id, robot3); !peer.Applied {
			t.Errorf("the healthy robot is %+v, expected applied", peer)
		}
	}
	f.requireLog([]string{formatGap(1, 2, inbox.GapVersion)}, robot1)
}

func TestRemovedTargetStaysInTheDenominator(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	heal := f.injectFault(scenario.ActionIsolate, robot3)
	id := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.waitUntilDelivered(settleTimeout, id, robot1, robot2)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: robot3}})
	heal()
	f.Run(5 * time.Second)
	status := f.getStatus(id)
	if counts := status.Required; status.Outcome != protocol.OutcomeFailed || status.ThresholdCount != 3 || counts.Total != 3 || counts.Delivered != 2 {
		t.Errorf("outcome %v, threshold %d and counts %+v, expected failed with 2 of 3", status.Outcome, status.ThresholdCount, counts)
	}
	f.requirePeerState(id, robot3, protocol.PeerRefused, protocol.ReasonRemoved)
	f.requireLog(nil, robot3)
	if clearance := f.getClearance(id); clearance.Clear {
		t.Errorf("clearance is %+v with a removed robot in the zone", clearance)
	}
	f.requirePublishError(protocol.Publish{To: "site=s00,class=forklift"}, protocol.Invalid)
}

func TestMixedFormatsDeliverWhatEachPeerCanRepresent(t *testing.T) {
	t.Parallel()
	const v1Relay, scanner = "s00-v1relay-0000", "s00-scanner-0000"
	tests := map[string]func(*testFleet){
		"any route":                 func(*testFleet) {},
		"v2 peer behind a v1 relay": func(f *testFleet) { f.pinRelay(scanner, v1Relay) },
	}
	for name, prepare := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, v1relay: 3, relay: 2, scanner: 8, robot: 3}"}})
			prepare(f)
			compressible := []byte(strings.Repeat(`{"speed_limit":500}`, 200))
			first := f.publishMessage(protocol.Publish{To: "site=s00", Payload: compressible})
			second := f.publishMessage(protocol.Publish{To: "site=s00", Payload: compressible[1:], Attributes: []message.Attribute{{Key: "map", Value: "7"}}})
			third := f.publishMessage(protocol.Publish{To: "site=s00", Size: 50_000})
			f.waitUntilComplete(settleTimeout, first, third)
			f.waitUntilSettled(second)
			v1Peers := slices.Concat(f.listNodes("s00-robot"), f.listNodes("s00-v1relay"))
			for _, peer := range v1Peers {
				f.requirePeerState(second, peer, protocol.PeerRefused, protocol.ReasonVersion)
			}
			f.requireLog([]string{first.String(), formatGap(2, 2, inbox.GapVersion), third.String()}, v1Peers...)
			f.requireLog(formatIDs(first, second, third), excludeNames(f.listNodes(""), v1Peers...)...)
		})
	}
}

func TestClosurePromotesThePatchThatBlocksIt(t *testing.T) {
	t.Parallel()
	const patchBytes, robotBytesPerSecond = 500_000, 125_000
	f := startFleet(t, fleetOptions{})
	var competitors []message.ID
	for _, sender := range []message.Sender{"s00/maps", "s00/firmware", "s00/catalog"} {
		competitors = append(competitors, f.publishMessage(protocol.Publish{Sender: sender, To: "name=" + robot1, Size: 2 * patchBytes, Priority: message.Bulk}))
	}
	patch := f.publishMessage(protocol.Publish{To: "name=" + robot1, Size: patchBytes, Priority: message.Bulk})
	f.Run(500 * time.Millisecond)
	// Without promotion the patch gets at most a quarter of the link.
	deadline := f.Now() + 3*patchBytes*time.Second/(2*robotBytesPerSecond)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.waitUntilDelivered(500*time.Millisecond, closure, robot2, robot3)
	unrelated := f.requireConfirmedWithin(500*time.Millisecond, protocol.Publish{Sender: "s00/doors"})

	if blockedBy := f.getStatus(closure).BlockedBy; !slices.Equal(blockedBy, []message.ID{patch}) {
		t.Errorf("status has blocked_by %v, expected %s", blockedBy, patch)
	}
	if peer := f.getPeer(closure, robot1); peer.State != protocol.PeerPending || peer.BlockedBy == nil || *peer.BlockedBy != patch {
		t.Errorf("the target of the patch is %+v, expected pending and blocked by %s", peer, patch)
	}
	f.waitUntilComplete(deadline-f.Now(), closure)
	f.requireLog(formatIDs(unrelated, patch, closure), robot1)
	if blockedBy := f.getStatus(closure).BlockedBy; len(blockedBy) > 0 {
		t.Errorf("the complete closure has blocked_by %v", blockedBy)
	}
	f.waitUntilComplete(time.Minute, competitors...)
}
