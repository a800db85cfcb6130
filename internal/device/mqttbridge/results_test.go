package mqttbridge

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestResultFreesAMessageAndReachesThePublisher(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot, failed, later := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil), f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	robot.receiveEntry(failed)
	robot.sendAck(fmt.Sprintf(`{"id": %q, "status": "succeeded", "code": "E0"}`, failed))
	robot.sendAck(fmt.Sprintf(`{"id": %q, "status": "failed", "code": "with space"}`, failed))
	robot.sendAck(fmt.Sprintf(`{"id": %q, "status": "failed", "code": "E17", "detail": "no room"}`, failed))
	robot.sendAck(robot.receiveEntry(later).Properties.User.Get("id"))
	f.WaitUntilApplied(later)
	f.WaitUntil("the ledger has the result", func() bool { return f.GetPeer(failed).Result != nil })
	if peer := f.GetPeer(failed); *peer.Result != (protocol.PeerResult{Code: "E17", Detail: "no room"}) || peer.Applied {
		t.Errorf("the failed message has the state %+v with the result %+v", peer, peer.Result)
	}
}
