package systemtest

import (
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestUnmarkedInboxOfAnotherNodeConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"s00-robot", "s00-relay", "s00-gateway"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}})
			source, copier := f.listNodes(prefix)[0], f.listNodes(prefix)[1]
			f.injectFault(scenario.ActionKill, copier)
			missed := f.publishMessage(ledger.Publish{To: "name=" + copier})
			f.requireConfirmedWithin(settleTimeout, ledger.Publish{To: "name=" + source})
			requireNoError(t, f.RestartOnDisk(copier, f.copyUnmarkedDisk(source)))
			f.Run(settleTimeout)
			f.requirePeerState(missed, copier, ledger.PeerPending, ledger.ReasonNone)
			health := f.GetHealth(copier)
			if health.Ready || !strings.Contains(health.Problem, "data directory") || slices.Contains(f.listFiles(f.GetDisk(copier)), engine.OwnerFileName) {
				t.Fatalf("health is %+v, expected a node that is not ready and has not adopted the directory", health)
			}
			requireNoError(t, f.RestartOnDisk(copier, store.NewMemFS()))
			f.waitUntilComplete(settleTimeout, missed)
		})
	}
}
