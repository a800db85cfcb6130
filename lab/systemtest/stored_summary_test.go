package systemtest

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Release a102d81a stored the summaries that have retentions in a log of their own.
func TestSummariesInTheReleasedRetentionsLogKeepTheirEffect(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s01/orders", Retention: remoteRetention}))
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	restart := f.cutPower(f.listNodes("s00")...)
	for _, gateway := range f.listNodes("s00-gateway") {
		for _, name := range f.listFilesContaining(gateway, "safety-") {
			requireNoError(t, f.GetDisk(gateway).Rename(name, strings.Replace(name, "safety-", "retentions-", 1)))
		}
	}
	restart()
	f.injectFault(scenario.ActionWipe, robot1)()
	f.Run(remoteRetention - time.Second)
	if f.GetHealth(robot1).Ready {
		t.Fatal("the robot is ready without a retained safety message")
	}
	f.waitUntilReady(robot1)
}
