package mqttbridge

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestBridgeForwardsWithoutReadAccessToItsOwnTopics(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	path := filepath.Join(t.TempDir(), "acl")
	rules := "topic write #\ntopic read kernwick/device/ack\ntopic read kernwick/device/messages/#\n"
	fleettest.RequireSuccess(t, os.WriteFile(path, []byte(rules), 0o600))
	f.killBroker()
	f.startBroker("allow_anonymous true\nacl_file " + path)
	robot, id := f.connectConsumer("kernwick/device/messages/#"), f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	robot.consumeThrough(storedCursors{}, id)
	f.WaitUntilApplied(id)
}
