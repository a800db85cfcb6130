package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const continuedFeedLog = "continuing the stored copy of a feed"

// publishLongHistory returns distinct messages, which fill several files of payloads, once the gateways have a checkpoint with some of them.
func (f *testFleet) publishLongHistory() (ids []message.ID) {
	for range 6 {
		ids = append(ids, f.publishMany(50, protocol.Publish{To: "class=robot", Size: 300})...)
		f.Run(6 * time.Second)
	}
	return ids
}

func TestLongHistoryIsDeliveredAfterAPowerCutWithoutCopyingItsFeed(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}, limits: smallCacheLimits})
	start := f.injectFault(scenario.ActionKill, robot1)
	ids := f.publishLongHistory()
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	f.cutPower(gateways...)()
	// Every payload is unreferenced after a restart. This outlasts the grace period.
	f.Run(3 * time.Minute)
	for _, name := range gateways {
		if f.countLogLines(name, continuedFeedLog) != 1 {
			t.Errorf("%s did not continue its stored feed", name)
		}
	}
	f.waitUntilRedundant(time.Minute)
	start()
	f.waitUntilComplete(2*time.Minute, ids...)
	f.requireLog(formatIDs(ids...), robot1)
}
