package daemon_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

func TestEmptiedDataDirectoryWithoutAWitnessClosesEveryZone(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := fleet.Gateway.Config()
	fleet.CloseZone("door", ledger.ZonePayload{})
	fleet.WaitUntil("a mark is saved", func() bool {
		content, _ := os.ReadFile(filepath.Join(filepath.Dir(node.RenewalPath), config.LedgerMarksFileName))
		marks, _ := ledger.DecodeMarks(content[min(len(message.Digest{}), len(content)):])
		return len(marks) > 0
	})
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	fleettest.RequireSuccess(t, os.RemoveAll(node.DataDirectory))

	gateway, err := relaydaemon.Start(node, daemon.Options{Logger: fleettest.NewLogger(t)})
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { fleettest.RequireSuccess(t, gateway.Close()) })
	fleet.WaitUntil("the holder recovery closes the zone", func() (isClosed bool) {
		fleettest.RequireSuccess(t, gateway.Call(fleet.Context, "s00", &ledger.Request{Operation: &ledger.ZonesQuery{}}, func(response *ledger.Response) bool {
			holders := response.Zones.Zones[0].Holders
			isClosed = len(holders) == 1 && holders[0].Name == ledger.RecoveryHolder
			return false
		}))
		return isClosed
	})
}
