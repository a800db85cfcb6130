package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestOperatorRecoversASiteWhoseGatewaysAreWiped(t *testing.T) {
	t.Parallel()
	running, api := startCluster(t, testScenario+"faults:\n  - {at: 0s, action: wipe, select: {class: gateway}}\n", Options{})
	var gateways []int
	for index, node := range running.Nodes {
		if node.API != "" {
			gateways = append(gateways, index)
		}
	}
	wipe := &scenario.Fault{Action: scenario.ActionWipe}
	ctx, stopWatching := context.WithTimeout(t.Context(), DefaultStartTimeout)
	defer stopWatching()
	requireSuccess(t, running.Apply(wipe, gateways))
	requireSuccess(t, running.Undo(wipe, gateways))
	recoveryCount := 0
	requireSuccess(t, running.WatchSite(ctx, running.Nodes[0].Site, func(time.Time) {
		recoveryCount++
		stopWatching()
	}))
	if recoveryCount != 1 {
		t.Fatalf("the operator reported %d recoveries, expected 1", recoveryCount)
	}
	waitUntil(t, "the site is held", func() bool {
		site, err := api.GetSite(t.Context(), running.Nodes[0].Site)
		return err == nil && site.Phase == client.PhaseHeld
	})
}
