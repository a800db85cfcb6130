package mqttbridge

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestOnlyTheApplicationsAckIsReportedAsApplied(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.waitForStatus("the bridge is ready", isReady)
	patch := make([]byte, 4<<20)
	_, _ = rand.Read(patch)
	first := f.Publish(protocol.Publish{Subject: "a/#+ $\uffff", ContentType: "application/json"}, []byte("{}"))
	second := f.Publish(protocol.Publish{}, patch)
	f.WaitUntilResolved(second)

	received := robot.receiveEntry(first)
	if properties := received.Properties; received.Topic != "kernwick/device/messages/s00/test/a%2F%23%2B%20%24%EF%BF%BF" || received.QoS != 1 ||
		string(received.Payload) != "{}" || properties.User.Get("sequence") != "1" || properties.ContentType != "application/json" {
		t.Errorf("received %s with %+v", received, properties)
	}
	// The broker has acknowledged each repetition. These payloads acknowledge nothing.
	robot.sendAck(second.String())
	robot.sendAck("done")
	robot.waitForStatus("the robot is stale", func(current *status) bool {
		return current.StalenessMilliseconds > 2500 && current.UncommittedCount == 2
	})
	robot.receiveEntry(first)
	if f.GetPeer(first).Applied || f.GetPeer(second).Applied {
		t.Fatal("a message is applied without its acknowledgement")
	}

	robot.sendAck(first.String() + "\r\n")
	if !bytes.Equal(robot.receiveEntry(second).Payload, patch) {
		t.Error("the patch differs")
	}
	robot.sendAck(second.String())
	f.WaitUntilApplied(first)
	f.WaitUntilApplied(second)
	robot.waitForStatus("the robot is fresh", func(current *status) bool { return current.StalenessMilliseconds < 2500 })
}

func TestBrokerModeWaitsForASubscriberAndNeverReportsApplied(t *testing.T) {
	f := startFixture(t, CommitOnBroker)
	f.config.TopicTemplate = "uagv/v2/acme/{node}/{subject}"
	released := f.Publish(protocol.Publish{Subject: "instantActions"}, []byte("{}"))
	// A bridge that has once seen a ready node without entries no longer reports the problem below.
	f.WaitUntil("the node has the message", func() bool { return f.node.CountUncommitted() == 1 })
	stop := f.startBridge()
	observer := f.connectConsumer("kernwick/device/status")
	observer.waitForStatus("the message waits", func(current *status) bool {
		return current.UncommittedCount == 1 && strings.Contains(current.Problem, "not yet forwarded")
	})
	f.connectConsumer("uagv/v2/acme/device/instantActions").receiveEntry(released)
	observer.waitForStatus("the bridge is ready", isReady)

	// A later acknowledgement, after a restart of the node, must not cover the released message.
	stop()
	f.stopNode()
	f.startNode()
	f.config.CommitMode = CommitOnAck
	robot := f.connectConsumer("uagv/#")
	f.startBridge()
	acknowledged := f.Publish(protocol.Publish{Subject: "order"}, []byte("{}"))
	robot.receiveEntry(acknowledged)
	robot.sendAck(acknowledged.String())
	f.WaitUntilApplied(acknowledged)
	if peer := f.GetPeer(released); peer.State != protocol.PeerDelivered || peer.Applied {
		t.Errorf("the released message has the state %+v", peer)
	}
}

func TestRestartsLoseAndReorderNothing(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot := f.connectConsumer("#")
	stopBridge := f.startBridge()
	restarts := []func(){
		func() {
			f.killBroker()
			f.startBroker("allow_anonymous true")
		},
		func() {
			stopBridge()
			robot.waitForStatus("the will arrives", isWill)
			f.connectConsumer("kernwick/device/status").waitForStatus("the will is retained", isWill)
			stopBridge = f.startBridge()
		},
		func() {
			f.stopNode()
			robot.waitForStatus("the will arrives", isWill)
			f.startNode()
		},
	}
	var ids []message.ID
	for range restarts {
		ids = append(ids, f.Publish(protocol.Publish{}, []byte("payload")))
	}
	for index, restart := range restarts {
		robot.receiveEntry(ids[index])
		restart()
		robot = f.connectConsumer("#")
		robot.receiveEntry(ids[index])
		robot.sendAck(ids[index].String())
		f.WaitUntilApplied(ids[index])
	}
	robot.waitForStatus("the bridge is ready", isReady)
}

func TestGapNoticeIsRetained(t *testing.T) {
	f := startFixture(t, CommitOnBroker)
	f.stopNode()
	expired := f.Publish(protocol.Publish{}, []byte("payload"))
	gateways, _ := f.ServeAPI()
	_, err := gateways.Expire(f.Context, expired.String())
	fleettest.RequireSuccess(t, err)
	f.startBridge()
	f.startNode()
	f.WaitUntil("the gap is released", func() bool {
		cursor, _ := f.node.Committed()
		return len(cursor.IDs()) > 0
	})
	received := f.connectConsumer("kernwick/device/gaps/s00/test").receiveEntry(expired)
	var notice local.Description
	if err := json.Unmarshal(received.Payload, &notice); err != nil || !notice.Gap || notice.LastSequence != 1 || notice.Reason != kernwick.GapExpired {
		t.Errorf("notice = %s (%v)", received.Payload, err)
	}
}

func TestPasswordIsCheckedAndNotLogged(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	passwordPath := filepath.Join(t.TempDir(), "passwords")
	fleettest.RequireSuccess(t, exec.Command(testtier.RequireProgram(t, "mosquitto_passwd"), "-b", "-c", passwordPath, "bridge", "correct").Run())
	f.killBroker()
	f.startBroker("password_file " + passwordPath)
	var log fleettest.Output
	f.config.Username, f.config.Password, f.config.Logger = "bridge", "mistyped", slog.New(slog.NewTextHandler(&log, nil))
	stop := f.startBridge()
	f.WaitUntil("the refusal is logged", func() bool { return len(log.GetLines("")) > 0 })
	stop()
	if line := log.GetLines("")[0]; !strings.Contains(strings.ToLower(line), "not authorized") || strings.Contains(line, "mistyped") {
		t.Errorf("log = %s", line)
	}
	f.config.Password = "correct"
	f.startBridge()
	f.connectConsumer("#").waitForStatus("the bridge is ready", isReady)
}

func TestBridgeEndsWhenAnotherProgramSubscribes(t *testing.T) {
	f := startFixture(t, CommitOnBroker)
	robot := f.connectConsumer("#")
	result := make(chan error, 1)
	f.RunInBackground(func(ctx context.Context) error {
		result <- Run(ctx, f.config)
		return nil
	})
	robot.receiveEntry(f.Publish(protocol.Publish{}, nil))
	_, err := f.node.Subscribe(kernwick.Cursor{})
	fleettest.RequireSuccess(t, err)
	if err := <-result; !errors.Is(err, kernwick.ErrReplaced) {
		t.Errorf("Run returned %v", err)
	}
}
