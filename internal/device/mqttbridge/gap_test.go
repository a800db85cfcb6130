package mqttbridge

import (
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestAcknowledgedGapNoticeUnblocksLaterMessages(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.stopNode()
	expired := f.Publish(ledger.Publish{}, []byte("payload"))
	gateways, _ := f.ServeAPI()
	_, err := gateways.Expire(f.Context, expired.String())
	fleettest.RequireSuccess(t, err)
	later := f.Publish(ledger.Publish{}, []byte("payload"))
	robot := f.connectConsumer("#")
	f.startBridge()
	f.startNode()
	if topic := robot.receiveEntry(expired).Topic; topic != "kernwick/device/gaps/s00/test" {
		t.Fatalf("the expired message has the topic %s", topic)
	}
	robot.sendAck(expired.String())
	robot.receiveEntry(later)
}
