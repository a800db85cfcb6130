package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startFleetWithSlowSite returns a fleet in which s01 has timed out twice, and answers again.
func startFleetWithSlowSite(t *testing.T) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, robotClass: fastRobotClass})
	for range 2 {
		heal := f.Apply(scenario.Fault{Action: scenario.ActionPartitionSite}, "s01-robot-0000")
		f.publishMessage(protocol.Publish{Priority: message.Normal, To: remoteRobots})
		heal()
		f.Run(time.Second)
	}
	if !isAcceptedUnverified(f) {
		t.Fatal("a publish has waited for s01, expected that site to be skipped as slow")
	}
	return f
}

func isAcceptedUnverified(f *testFleet) bool {
	status := f.mustCall("s00", protocol.Request{Operation: f.buildPublish(protocol.Publish{Priority: message.Normal, To: remoteRobots})}).Status
	return slices.Contains(status.Unresolved.Unverified, "s01")
}

func TestSlowSiteIsAwaitedAgainAfterFiveSeconds(t *testing.T) {
	t.Parallel()
	f := startFleetWithSlowSite(t)
	f.Run(5 * time.Second)
	if isAcceptedUnverified(f) {
		t.Error("s01 is still unverified on acceptance 5 s after its last timeout")
	}
}

func TestSlowSiteIsAskedAboutAnUnknownName(t *testing.T) {
	t.Parallel()
	f := startFleetWithSlowSite(t)
	for _, to := range []string{"site=s01,zone=undeclared", "site=unknown"} {
		f.requirePublishError(protocol.Publish{Priority: message.Normal, To: to}, protocol.Invalid)
	}
}

func TestSlowSiteEvaluatesTheLabelsOfAResend(t *testing.T) {
	t.Parallel()
	f := startFleetWithSlowSite(t)
	missed := protocol.SiteTargets{Site: "s01", Targets: memberset.Of(f.getMember("s01", "s01-robot-0000").Index)}
	id := f.publishMessage(protocol.Publish{Priority: message.Normal, To: "team!=red", ResendOf: "original", Resolved: []protocol.SiteTargets{missed}})
	f.waitUntilDelivered(settleTimeout, id, "s01-robot-0000")
}
