package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"
	_ "time/tzdata" // The windows must not depend on the files of this machine.

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	otherSiteRobot2 = "s01-robot-0001"
	rolloutSoak     = 20 * time.Second
)

// rolloutFleet has two sites whose robots had v1, and a rollout of v2 to them.
type rolloutFleet struct {
	*artifactFleet
	id protocol.RolloutID
}

func newRolloutFleet(t *testing.T) *rolloutFleet {
	t.Helper()
	return &rolloutFleet{artifactFleet: startMapFleet(t, fleetOptions{sites: twoArtifactSites})}
}

func buildRollout(terms protocol.RolloutTerms) *protocol.StartRollout {
	terms.To, terms.AssignmentID = allRobots, "all"
	return &protocol.StartRollout{Artifact: mapArtifact, Version: "v2", Terms: terms}
}

func (f *rolloutFleet) startRollout(terms protocol.RolloutTerms) {
	f.t.Helper()
	f.id = protocol.RolloutID{Artifact: mapArtifact, Start: f.callOrigin(buildRollout(terms)).Artifacts[0].Rollouts[0].Rollout.Start}
}

func (f *rolloutFleet) changeRollout(action protocol.RolloutAction) {
	f.t.Helper()
	f.callOrigin(&protocol.ChangeRollout{ID: f.id, Action: action})
}

func (f *rolloutFleet) getRollout() protocol.RolloutDescription {
	f.t.Helper()
	return f.callOrigin(&protocol.ArtifactsQuery{Artifact: mapArtifact}).Artifacts[0].Rollouts[0]
}

// waitUntilRollout waits for a state and a wave, such as "running 2", which "soaking" follows during a soak.
func (f *rolloutFleet) waitUntilRollout(timeout time.Duration, expected string) {
	f.t.Helper()
	for deadline := f.Now() + timeout; ; f.Run(50 * time.Millisecond) {
		description := f.getRollout()
		actual := fmt.Sprint(description.Rollout.State, " ", description.Rollout.StartedCount)
		if description.Rollout.RemainingSoak != nil {
			actual += " soaking"
		}
		if actual == expected {
			return
		} else if f.Now() >= deadline {
			f.t.Fatalf("t=%v: after %v, the rollout is %q, expected %q: %+v", f.Now(), timeout, actual, expected, description)
		}
	}
}

// reportFailure has the application of robot report that it could not install its last version.
func (f *rolloutFleet) reportFailure(robot string) {
	f.t.Helper()
	f.Run(200 * time.Millisecond)
	for _, handoff := range slices.Backward(f.ListHandoffs(robot)) {
		if id, err := message.ParseID(handoff.ID); err == nil && artifact.IsSender(id.Sender) {
			requireNoError(f.t, f.reportResult(robot, receipt.Result{ID: id, Code: "E17", Detail: "no such aisle"}))
			return
		}
	}
	f.t.Fatalf("%s has got no version", robot)
}

func TestRolloutSoaksEachWaveThroughALeaderLossAndAPowerCut(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	returnRobot := f.injectFault(scenario.ActionKill, robot3)
	f.startRollout(protocol.RolloutTerms{Waves: []string{"name=" + otherSiteRobot, "site=s00"}, Soak: rolloutSoak})
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	soakEndsAt := f.Now() + rolloutSoak
	f.waitUntilCurrent(0, "v2", otherSiteRobot)
	restart := f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	f.Run(5 * time.Second)
	restart()
	f.Run(soakEndsAt - f.Now() - time.Second)
	f.waitUntilCurrent(0, "v1", robot1, robot2, otherSiteRobot2)

	f.waitUntilRollout(settleTimeout, "running 2 soaking")
	if actual, expected := f.getRollout().Waves[1], (protocol.WaveCounts{Current: 2, Offline: 1}); actual != expected {
		t.Errorf("the second wave has %+v, expected %+v", actual, expected)
	}
	f.cutPower(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway"))...)()
	f.Run(settleTimeout)
	f.waitUntilCurrent(0, "v1", otherSiteRobot2)
	f.waitUntilRollout(3*rolloutSoak, "complete 3")

	returnRobot()
	f.waitUntilCurrent(settleTimeout, "v2", robot3)
	f.requireHandedVersions("v1 v2", robot1, robot3, otherSiteRobot, otherSiteRobot2)
	f.changeRollout(protocol.RollBackRollout)
	f.waitUntilCurrent(settleTimeout, "v1", robot1, robot3, otherSiteRobot)
}

func TestFailureDuringTheSoakStopsTheRolloutUntilARetry(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.startRollout(protocol.RolloutTerms{Waves: []string{"site=s01"}, Soak: rolloutSoak, MaxFailed: protocol.FailureBudget{Count: 1}})
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	f.reportFailure(otherSiteRobot)
	f.Run(rolloutSoak - 2*time.Second)
	f.waitUntilRollout(0, "running 1 soaking")
	f.reportFailure(otherSiteRobot2)
	f.waitUntilRollout(isolationLimit, "failed 1 soaking")
	f.waitUntilDescribed(0, "failed >v2", otherSiteRobot)

	f.changeRollout(protocol.ResumeRollout)
	f.Run(rolloutSoak)
	f.waitUntilRollout(0, "failed 1 soaking")
	f.requireHandedVersions("v1", robot1)

	f.changeRollout(protocol.RetryRollout)
	f.waitUntilRollout(3*rolloutSoak, "complete 2")
	f.requireHandedVersions("v1 v2 v2", otherSiteRobot, otherSiteRobot2)
	f.requireHandedVersions("v1 v2", robot1, "s01-robot-0002")
}

// The site's last report is complete and has no failure, and the soak is over.
func TestSilentSiteKeepsTheNextWaveFromStarting(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.startRollout(protocol.RolloutTerms{Waves: []string{"site=s01"}, Soak: rolloutSoak})
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	f.Run(rolloutSoak - 1500*time.Millisecond)
	heal := f.cutOffSite("s01")
	f.reportFailure(otherSiteRobot)
	f.Run(time.Minute)
	if unknown := f.getRollout().UnknownSites; !slices.Equal(unknown, []string{"s01"}) {
		t.Errorf("the unknown sites are %q, expected s01", unknown)
	}
	heal()
	f.waitUntilRollout(2*settleTimeout, "failed 1 soaking")
	f.requireHandedVersions("v1", robot1)

	f.changeRollout(protocol.RollBackRollout)
	f.waitUntilCurrent(settleTimeout, "v1", otherSiteRobot, otherSiteRobot2)
}

func TestSilentSiteOfALaterWaveDelaysNoEarlierOne(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	heal := f.cutOffSite("s01")
	f.startRollout(protocol.RolloutTerms{Waves: []string{"name=" + robot1, "site=s00"}})
	f.waitUntilRollout(settleTimeout, "running 3")
	f.Run(time.Minute)
	f.waitUntilRollout(0, "running 3")
	heal()
	f.waitUntilRollout(2*settleTimeout, "complete 3")
}

func TestOfflineCanaryTestsNothingAndGetsNothingDuringAPause(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	returnRobot := f.injectFault(scenario.ActionKill, otherSiteRobot)
	f.Run(settleTimeout)
	f.startRollout(protocol.RolloutTerms{Waves: []string{"name=" + otherSiteRobot}, Soak: rolloutSoak})
	f.Run(2 * rolloutSoak)
	f.waitUntilRollout(0, "running 1")
	f.changeRollout(protocol.PauseRollout)
	f.Run(time.Second)
	returnRobot()
	f.Run(settleTimeout)
	f.waitUntilCurrent(0, "v1", otherSiteRobot)

	f.changeRollout(protocol.ResumeRollout)
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	f.requireOriginError(buildRollout(protocol.RolloutTerms{}), protocol.Conflict)
	f.requireOriginError(&protocol.Assign{Artifact: mapArtifact, ID: "all", Version: "v3", To: allRobots}, protocol.Conflict)
	f.changeRollout(protocol.CancelRollout)
	f.Run(2 * rolloutSoak)
	f.waitUntilCurrent(0, "v2", otherSiteRobot)
	f.waitUntilCurrent(0, "v1", robot1, otherSiteRobot2)

	f.assignVersion("all", "v3", allRobots)
	f.waitUntilCurrent(settleTimeout, "v3", robot1, otherSiteRobot)
}

// buildOpenWindow returns a window that is open in UTC, and closed in Asia/Tokyo.
func (f *rolloutFleet) buildOpenWindow() protocol.Window {
	f.t.Helper()
	now := f.callOrigin(&protocol.ArtifactsQuery{Artifact: mapArtifact}).Artifacts[0].Plan.Assignments[0].AssignedAt.ToTime()
	window, err := protocol.ParseWindow(now.Add(-time.Hour).Format("15:04-") + now.Add(time.Hour).Format("15:04"))
	requireNoError(f.t, err)
	return window
}

func (f *rolloutFleet) setTimeZone(site, timeZone string) {
	f.t.Helper()
	settings := f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Settings
	settings.TimeZone = timeZone
	f.mustCall(site, protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	f.Run(time.Second)
}

func TestCompletionSendsNoConnectedDeviceItsVersionOutsideTheWindow(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.setTimeZone("s00", "UTC")
	f.setTimeZone("s01", "Asia/Tokyo")
	f.startRollout(protocol.RolloutTerms{Window: f.buildOpenWindow(), Threshold: protocol.Threshold{Count: 2}})
	f.Run(time.Minute)
	f.requireHandedVersions("v1 v2", robot1)
	f.requireHandedVersions("v1", otherSiteRobot)

	f.setTimeZone("s01", "UTC")
	f.waitUntilRollout(settleTimeout, "complete 1")
	f.waitUntilCurrent(settleTimeout, "v2", otherSiteRobot)
}

func TestRetryWaitsForTheWindow(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.setTimeZone("s00", "UTC")
	f.setTimeZone("s01", "UTC")
	f.startRollout(protocol.RolloutTerms{Waves: []string{"site=s01"}, Soak: rolloutSoak, Window: f.buildOpenWindow()})
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	f.reportFailure(otherSiteRobot)
	f.waitUntilRollout(settleTimeout, "failed 1 soaking")
	f.setTimeZone("s01", "Asia/Tokyo")
	f.changeRollout(protocol.RetryRollout)
	f.Run(time.Second)
	f.cutPower(f.listNodes("s01-gateway")...)()
	f.Run(2 * rolloutSoak)
	f.requireHandedVersions("v1 v2", otherSiteRobot)
	f.waitUntilRollout(0, "running 1")

	f.setTimeZone("s01", "UTC")
	f.waitUntilRollout(3*rolloutSoak, "complete 2")
	f.requireHandedVersions("v1 v2 v2", otherSiteRobot)
	f.requireHandedVersions("v1 v2", otherSiteRobot2, robot1)
}

// The canary fails during the second wave, all of whose devices have answered.
func TestRetryStartsNoWaveUntilTheFailedDevicesHaveAnswered(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionKill, scenario.ActionPause} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := newRolloutFleet(t)
			f.startRollout(protocol.RolloutTerms{Waves: []string{"name=" + otherSiteRobot, "site=s01"}, Soak: rolloutSoak})
			f.waitUntilRollout(2*rolloutSoak, "running 2 soaking")
			f.reportFailure(otherSiteRobot)
			f.waitUntilRollout(settleTimeout, "failed 2 soaking")
			returnRobot := f.injectFault(action, otherSiteRobot)
			f.changeRollout(protocol.RetryRollout)
			f.Run(2 * rolloutSoak)
			f.requireHandedVersions("v1", robot1)
			if actual := f.getRollout().BlockingRetryCount; actual != 1 {
				t.Errorf("BlockingRetryCount is %d, expected 1", actual)
			}

			returnRobot()
			f.waitUntilRollout(4*rolloutSoak, "complete 3")
			f.requireHandedVersions("v1 v2 v2", otherSiteRobot)
		})
	}
}

func TestWindowCountsInTheTimeZoneOfEachSite(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	window := f.buildOpenWindow()
	f.requireOriginError(buildRollout(protocol.RolloutTerms{Window: window}), protocol.Invalid)
	f.setTimeZone("s00", "UTC")
	f.setTimeZone("s01", "Asia/Tokyo")
	f.startRollout(protocol.RolloutTerms{Window: window})
	f.Run(time.Minute)
	f.waitUntilCurrent(0, "v2", robot1)
	f.waitUntilCurrent(0, "v1", otherSiteRobot)
	if obstacles := f.getRollout().Obstacles; len(obstacles) != 1 || obstacles["s01"] == "" {
		t.Errorf("the obstacles are %q, expected the window in s01", obstacles)
	}

	// Tokyo is 9 hours ahead. Its site opens the window without the origin.
	heal := f.cutOffSite("s01")
	f.setClockOffset(15*time.Hour, f.listNodes("s01-gateway")...)
	f.waitUntilCurrent(settleTimeout, "v2", otherSiteRobot)
	heal()
	f.waitUntilRollout(2*settleTimeout, "complete 1")
}

func TestRestoredOriginDoesNotContinueARolloutThatWasRolledBack(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.startRollout(protocol.RolloutTerms{Waves: []string{"name=" + otherSiteRobot}, Soak: rolloutSoak})
	f.waitUntilRollout(settleTimeout, "running 1 soaking")
	backup := f.writeBackup("s00")
	f.changeRollout(protocol.RollBackRollout)
	f.waitUntilCurrent(settleTimeout, "v1", otherSiteRobot)
	f.wipeVoters("s00")
	f.restoreBackup("s00", backup)
	f.resumeSite("s00")
	f.Run(2 * rolloutSoak)

	f.waitUntilRollout(0, "paused 1 soaking")
	f.waitUntilCurrent(0, "v1", robot1, otherSiteRobot, otherSiteRobot2)
	f.changeRollout(protocol.ResumeRollout)
	f.waitUntilRollout(3*rolloutSoak, "complete 2")
}

// The gateway of the robot is no voter, and has deleted the payload of v1 by the time of the rollback.
func TestRollbackReachesTheRobotOfAGatewayThatIsNoVoter(t *testing.T) {
	t.Parallel()
	f := &rolloutFleet{artifactFleet: startMapFleet(t, fleetOptions{
		sites: []string{defaultSite, "{gateway: 4, robot: 3}"}, limits: protocol.Limits{History: 5 * time.Second},
	})}
	f.pinRelay(otherSiteRobot, "s01-gateway-0003")
	f.startRollout(protocol.RolloutTerms{})
	f.waitUntilRollout(2*settleTimeout, "complete 1")
	f.Run(3 * time.Minute)
	f.wipeNode(f.findLeader("s01"))
	f.changeRollout(protocol.RollBackRollout)
	f.waitUntilCurrent(settleTimeout, "v1", otherSiteRobot)
	f.requireHandedVersions("v1 v2 v1", otherSiteRobot)
}

func TestRadioOutageBeforeItsWindowDoesNotCompleteASite(t *testing.T) {
	t.Parallel()
	f := newRolloutFleet(t)
	f.setTimeZone("s00", "UTC")
	f.setTimeZone("s01", "Asia/Tokyo")
	f.startRollout(protocol.RolloutTerms{Window: f.buildOpenWindow()})
	heal := f.injectFault(scenario.ActionIsolate, f.listNodes("s01-robot")...)
	f.Run(time.Minute)
	heal()
	f.Run(settleTimeout)
	f.requireHandedVersions("v1", otherSiteRobot)

	// Devices that miss their window delay nothing, even if no other device of their site is connected.
	f.injectFault(scenario.ActionIsolate, f.listNodes("s01-robot")...)
	f.Run(settleTimeout)
	f.setTimeZone("s01", "UTC")
	f.waitUntilRollout(settleTimeout, "complete 1")
	if actual, expected := f.getRollout().Waves[0], (protocol.WaveCounts{Current: 3, Offline: 3}); actual != expected {
		t.Errorf("the wave has %+v, expected %+v", actual, expected)
	}
}
