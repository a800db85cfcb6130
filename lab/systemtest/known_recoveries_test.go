package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRestoredOriginSendsNoEarlierVersion(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "lost-admission", func(isAssignmentLost bool) error {
		f := startMapFleet(t, fleetOptions{sites: twoArtifactSites})
		backup := f.writeBackup("s00")
		f.assignVersion("all", "v2", allRobots)
		f.waitUntilCurrent(settleTimeout, "v2", robot1, otherSiteRobot)
		if !isAssignmentLost {
			backup = f.writeBackup("s00")
		}
		f.wipeVoters("s00")
		f.restoreBackup("s00", backup)
		f.resumeSite("s00")
		f.Run(settleTimeout)
		if version := f.findLastHandedVersion(robot1); version != "v2" {
			return fmt.Errorf("%s gets %s after v2", robot1, version)
		}
		return nil
	})
}

func TestConcurrentStartsBeginOneHistory(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J38", func(isConcurrent bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
		gateways := f.listNodes("s00-gateway")
		f.injectFault(scenario.ActionWipe, gateways...)()
		f.Run(time.Second)
		for _, gateway := range gateways {
			f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
				request := &protocol.Request{Operation: &protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}}}
				relayrole.Engine{Engine: target}.Call(now, "s00", request, func(*protocol.Response) {})
			})
			if !isConcurrent {
				f.Run(time.Second)
			}
		}
		f.Run(settleTimeout)
		return f.checkSiteServes(gateways[0])
	})
}

// checkSiteServes returns an error unless a publish through gateway is accepted.
func (f *testFleet) checkSiteServes(gateway string) error {
	response := f.tryCall(gateway, "s00", protocol.Request{Operation: f.buildPublish(protocol.Publish{To: "class=gateway"})}, settleTimeout)
	if response == nil || response.Err != nil {
		return fmt.Errorf("the site accepts no publish, and its diagnosis is %+v", f.diagnoseSite(gateway, "s00"))
	}
	return nil
}

func TestPowerCutWhileAVoterJoinsNeedsNoRecovery(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J37", func(isJoining bool) error {
		for delay := time.Duration(0); delay < 30*time.Millisecond; delay += time.Millisecond {
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4}"}, discardsLog: true})
			gateways := f.listNodes("s00-gateway")
			f.Run(time.Second)
			if isJoining {
				voters := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters
				leaving := voters[slices.IndexFunc(voters, func(voter protocol.VoterHealth) bool { return voter.Name != f.findLeader("s00") })].Name
				f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: excludeNames(gateways, leaving)}})
			}
			f.Run(delay)
			f.cutPower(gateways...)()
			f.Run(settleTimeout)
			if err := f.checkSiteServes(gateways[0]); err != nil || !isJoining {
				return err
			}
		}
		return nil
	})
}

func TestFormerSoleVoterOnAnOldDiskStopsNoSite(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J40", func(isDiskOld bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
		gateways := f.listNodes("s00-gateway")
		restartOthers := f.injectFault(scenario.ActionWipe, gateways[1:]...)
		f.Run(settleTimeout)
		f.recoverAndResume(gateways[0])
		f.Run(settleTimeout)
		disk := f.GetDisk(gateways[0]).Crash(nil)
		restartOthers()
		f.changeVoters(time.Minute, "s00", gateways...)
		f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
		if !isDiskOld {
			disk = f.GetDisk(gateways[0]).Crash(nil)
		}
		requireNoError(t, f.RestartOnDisk(gateways[0], disk))
		f.Run(settleTimeout)
		return f.checkSiteServes(gateways[1])
	})
}
