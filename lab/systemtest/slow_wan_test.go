package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestNormalPayloadsCrossAWANOfOneMegabitAtHalfItsRate(t *testing.T) {
	t.Parallel()
	const messageCount, size, bytesPerSecond = 6, 500_000, 125_000
	const timeout = 2 * messageCount * size / bytesPerSecond * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}", "{gateway: 3}"}, wanRate: "1Mbit"})
	template := ledger.Publish{Sender: "s01/maps", To: "site=s00,class=scanner", Priority: message.Normal, Size: size}
	f.publishMany(messageCount-1, template)
	id := f.publishMessage(template)
	f.Run(timeout)
	var symptom error
	if f.getStatus(id).Outcome == ledger.OutcomePending {
		symptom = fmt.Errorf("the last message is pending after %s", timeout)
	}
	knownbug.ExpectFailure(t, "RELAYS-3", symptom)
}
