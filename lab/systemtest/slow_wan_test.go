package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestNormalPayloadsCrossAWANOfOneMegabitAtHalfItsRate(t *testing.T) {
	t.Parallel()
	const messageCount, size, bytesPerSecond = 6, 500_000, 125_000
	const timeout = 2 * messageCount * size / bytesPerSecond * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}"}, wanRate: "1Mbit"})
	template := protocol.Publish{Sender: "s01/maps", To: "site=s00,class=scanner", Priority: message.Normal, Size: size}
	f.publishMany(messageCount-1, template)
	id := f.publishMessage(template)
	f.Run(timeout)
	if f.getStatus(id).Outcome != protocol.OutcomeComplete {
		t.Errorf("the last message is not complete after %s", timeout)
	}
}

// One block for each of the 30 pulls takes 4 s, and the queue of the WAN makes every source look throttled.
func TestPullsOverASlowWANStayWithTheirSource(t *testing.T) {
	t.Parallel()
	const messageCount, size, bytesPerSecond = 30, 100_000, 125_000
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}"}, wanRate: "1Mbit"})
	template := protocol.Publish{Sender: "s01/maps", To: "site=s00,class=scanner", Priority: message.Bulk, Size: size}
	deadline := f.Now() + messageCount*size/bytesPerSecond*time.Second*3/2
	f.publishMany(messageCount-1, template)
	id := f.publishMessage(template)
	f.waitUntilComplete(deadline-f.Now(), id)
}
