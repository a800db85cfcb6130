package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/lab/scenario"
)

// deletePayloadStores empties the payload stores of dead nodes.
func (f *testFleet) deletePayloadStores(names ...string) {
	f.t.Helper()
	for _, name := range names {
		for _, fileName := range f.listFiles(f.GetDisk(name)) {
			if payload.IsStoreFile(fileName) {
				requireNoError(f.t, f.GetDisk(name).Remove(fileName))
			}
		}
	}
}

func TestDownloadedSnapshotKeepsTheInlinePayloadsOfTheReplacedLog(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 3, scanner: 1}"}, limits: protocol.Limits{MessageCacheBytes: 1 << 20}})
	gateways := f.listNodes("s00-gateway")
	holder := excludeNames(gateways, f.findLeader("s00"))[1] // With this seed, the follower that gets entries at once.
	others := excludeNames(gateways, holder)
	requireDelivery := f.publishToStoppedSite(5, 12_000)
	// The holder has acknowledged the entries, and its payload store has not written them yet.
	f.Run(10 * time.Millisecond)
	startHolder := f.cutPower(holder)
	f.publishMany(100, protocol.Publish{Sender: "s00/notices", To: "site=s00", Priority: message.Normal, Payload: slices.Repeat([]byte{1}, 12_000)})
	f.Run(time.Second)
	startOthers := f.injectFault(scenario.ActionKill, others...)
	f.deletePayloadStores(others...)
	startOthers()
	startHolder()
	requireDelivery()
}
