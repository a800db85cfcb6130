package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRestartedRelaysDoNotFetchThePayloadsOnTheirDisks(t *testing.T) {
	t.Parallel()
	const messageCount, messageBytes = 600, 4096
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, slowrelay: 24}"}})
	relays := f.listNodes("s00-slowrelay")
	ids := f.publishMany(messageCount, protocol.Publish{To: "class=slowrelay", Size: messageBytes, Priority: message.Normal})
	f.waitUntilComplete(time.Minute, ids[messageCount-1])
	f.Run(5 * time.Second)
	// Some of these are the parents of others.
	restarted := relays[:16]
	restart := f.injectFault(scenario.ActionKill, restarted...)
	f.Run(3 * time.Second)
	receivedBytes := 0
	f.SetFilter(func(_, to *scenario.Node, data []byte) bool {
		if slices.Contains(restarted, to.Name) {
			receivedBytes += len(data)
		}
		return true
	})
	restart()
	f.Run(5 * time.Second)
	f.waitUntilReady(restarted...)
	if actual, limit := receivedBytes/len(restarted), messageCount*messageBytes/8; actual > limit {
		t.Errorf("a restarted relay received %d bytes, expected at most %d", actual, limit)
	}
}
