package systemtest

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const otherSiteRobot = "s01-robot-0000"

// startMapFleet returns a fleet whose robots are current with v1. The origin also has v2 and v3.
func startMapFleet(t *testing.T, options fleetOptions) *artifactFleet {
	t.Helper()
	options.robotClass = fastRobotClass
	f := newArtifactFleet(startFleet(t, options))
	f.putVersions(mapBytes, "v1", "v2", "v3")
	f.assignVersion("all", "v1", allRobots)
	for _, site := range f.scenario.Sites {
		f.waitUntilCurrent(settleTimeout, "v1", f.listNodes(site.Name+"-robot")...)
	}
	return f
}

var twoArtifactSites = []string{defaultSite, defaultSite}

func TestArtifactFollowsLabelsAndPrecedenceInEverySite(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites})
	f.assignVersion("canary", "v2", "ring=canary")
	f.Run(time.Second)
	for _, robot := range []string{robot1, otherSiteRobot} {
		f.setLabel(robot, "ring", "canary")
		f.waitUntilCurrent(isolationLimit, "v2", robot)
	}
	f.callOrigin(&protocol.Assign{Artifact: mapArtifact, ID: "pin", Version: "v1", To: "name=" + robot2, Priority: 1})
	f.assignVersion("all", "v3", allRobots)
	f.waitUntilCurrent(settleTimeout, "v3", robot1, robot3, otherSiteRobot)
	f.assignVersion("all", "v1", allRobots)
	f.waitUntilCurrent(settleTimeout, "v1", robot1, robot2, robot3, otherSiteRobot)

	f.requireHandedVersions("v1 v2 v3 v1", robot1, otherSiteRobot)
	f.requireHandedVersions("v1", robot2)
	f.requireHandedVersions("v1 v3 v1", robot3)
}

func TestSmallVersionReachesAnotherSiteAndSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	f := newArtifactFleet(startFleet(t, fleetOptions{sites: twoArtifactSites}))
	f.putVersions(300, "v1")
	f.assignVersion("canary", "v1", "ring=canary")
	f.Run(time.Second)
	f.cutPower(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway"))...)()
	f.Run(2 * time.Minute)
	f.setLabel(otherSiteRobot, "ring", "canary")
	f.waitUntilCurrent(isolationLimit, "v1", otherSiteRobot)
	f.requireHandedVersions("v1", otherSiteRobot)
}

func TestRestartConfirmsADeletedVersionWithoutATransfer(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{limits: protocol.Limits{History: 5 * time.Second}})
	f.Run(2 * time.Minute)
	restart := f.injectFault(scenario.ActionKill, robot1)
	receivedBytes := 0
	f.SetFilter(func(_, to *scenario.Node, data []byte) bool {
		if to.Name == robot1 {
			receivedBytes += len(data)
		}
		return true
	})
	restart()
	// The registration ends the confirmation of the former start.
	f.waitUntil(settleTimeout, "the robot is pending", func() bool { return f.describeDevice(robot1) == "pending >v1 restarted" })
	f.waitUntilCurrent(settleTimeout, "v1", robot1)
	f.requireHandedVersions("v1", robot1)
	if receivedBytes > mapBytes/4 {
		t.Errorf("the restarted robot has received %d bytes, expected no transfer of %d", receivedBytes, mapBytes)
	}
}

// The message of v1 stays retained for the other robots, and still targets the wiped one.
func TestWipedDeviceGetsOnlyItsAssignedVersion(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"recent": time.Second, "purged": time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startMapFleet(t, fleetOptions{manualApplications: []string{robot1, robot2}, limits: protocol.Limits{History: 5 * time.Second}})
			f.assignVersion("canary", "v2", "name="+robot1)
			f.assignVersion("all", "v1", "name="+robot3)
			f.waitUntilCurrent(settleTimeout, "v2", robot1)
			f.Run(age)
			f.wipeNode(robot1)
			f.wipeNode(robot2)
			f.Run(settleTimeout)

			f.waitUntilCurrent(0, "v2", robot1)
			f.requireStoredVersions("v2", robot1)
			f.waitUntilDescribed(0, "", robot2)
			f.requireStoredVersions("", robot2)
		})
	}
}

func TestReturningDeviceSkipsTheVersionsThatItMissed(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{})
	restart := f.injectFault(scenario.ActionKill, robot1)
	f.assignVersion("all", "v2", allRobots)
	f.assignVersion("canary", "v3", "name="+robot1)
	f.waitUntilDescribed(settleTimeout, "pending v1>v3 unreachable", robot1)
	restart()
	f.waitUntilCurrent(settleTimeout, "v3", robot1)
	f.requireHandedVersions("v1 v3", robot1)
}

func TestSupersededTransferIsAbandoned(t *testing.T) {
	t.Parallel()
	f := newArtifactFleet(startFleet(t, fleetOptions{}))
	f.putVersions(2<<20, "large")
	f.putVersions(1000, "small")
	f.assignVersion("all", "large", allRobots)
	f.waitUntilDescribed(settleTimeout, "pending >large transferring", robot1)
	f.assignVersion("canary", "small", "name="+robot1)
	f.waitUntilCurrent(isolationLimit, "small", robot1)
	f.waitUntilCurrent(time.Minute, "large", robot2)
	f.requireHandedVersions("small", robot1)
}

func TestSiteWithoutWANServesItsDevicesAndCatchesUp(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites, manualApplications: []string{otherSiteRobot}})
	f.assignVersion("canary", "v2", "ring=canary")
	f.Run(time.Second)
	heal := f.cutOffSite("s01")
	f.assignVersion("all", "v3", allRobots)
	// No message has carried v2 in s01, and its leader is lost with its disk.
	leader := f.findLeader("s01")
	f.wipeNode(leader)
	f.Run(2 * time.Minute)
	f.wipeNode(otherSiteRobot)
	f.Run(settleTimeout)
	f.waitUntilCurrent(0, "v1", otherSiteRobot)
	f.setLabel(otherSiteRobot, "ring", "canary")
	f.waitUntilCurrent(isolationLimit, "v2", otherSiteRobot)

	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	heal()
	f.waitUntilCurrent(2*settleTimeout, "v3", f.listNodes("s01-robot")...)
	f.requireStoredVersions("v1 v2 v3", otherSiteRobot)
}

func TestVersionSurvivesTheLossOfTheLeaderThatAcceptedIt(t *testing.T) {
	t.Parallel()
	f := newArtifactFleet(startFleet(t, fleetOptions{sites: twoArtifactSites, robotClass: fastRobotClass, limits: smallCacheLimits}))
	stored := f.buildVersion("v1", protocol.MaxVersionPartBytes+mapBytes)
	leader := f.findLeader("s00")
	f.mustCallGateway(leader, stored)
	restart := f.cutPower(excludeNames(f.listNodes("s00-gateway"), leader)[0])
	restart()
	f.Run(3 * time.Second)
	f.wipeNode(leader)
	// Snapshots replace the entry, and the grace period of an unreferenced payload ends.
	f.publishMany(300, protocol.Publish{Size: 1000, Retention: time.Second})
	f.cutPower(f.listNodes("s00-gateway")...)()
	f.Run(3 * time.Minute)

	var content []byte
	for len(content) < len(stored.Payload) {
		content = append(content, f.callOrigin(&protocol.VersionQuery{Artifact: mapArtifact, Version: "v1", Offset: uint32(len(content))}).VersionPart.Data...)
	}
	if !bytes.Equal(content, stored.Payload) {
		t.Error("the version has other bytes")
	}
	f.assignVersion("all", "v1", allRobots)
	f.waitUntilCurrent(settleTimeout, "v1", robot1, otherSiteRobot)
}

func TestVersionsAreImmutableAndBounded(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{limits: protocol.Limits{MaxArtifactBytes: 4 * mapBytes, MaxRetainedBytes: 2 * mapBytes}})
	fourth := f.buildVersion("v4", mapBytes)
	f.callOrigin(fourth)
	f.callOrigin(fourth)
	f.requireOriginError(f.buildVersion("v4", mapBytes), protocol.Conflict)
	f.requireOriginError(f.buildVersion("v5", mapBytes), protocol.NoCapacity)
	f.requireOriginError(f.buildVersion("v5", 10), protocol.NoCapacity)

	f.assignVersion("all", "v2", allRobots)
	for _, version := range []string{"v1", "v2"} {
		f.requireOriginError(&protocol.DeleteVersion{Artifact: mapArtifact, Version: version}, protocol.Conflict)
	}
	f.callOrigin(&protocol.DeleteVersion{Artifact: mapArtifact, Version: "v3"})
	f.requireOriginError(&protocol.Assign{Artifact: mapArtifact, ID: "all", Version: "v3", To: allRobots}, protocol.Invalid)
	f.requireOriginError(f.buildVersion("v3", mapBytes), protocol.Conflict)
	f.putVersions(mapBytes, "v5")

	// The messages of an artifact leave max_retained to the senders.
	for _, robot := range []string{robot1, robot2} {
		f.callOrigin(&protocol.ResendArtifact{Artifact: mapArtifact, To: "name=" + robot})
	}
	f.publishMessage(protocol.Publish{Size: mapBytes})
}

func TestSiteWithoutSpaceKeepsItsVersionAndNamesTheLimit(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites, configure: func(config *engine.Config, _ *fleet.Authority) {
		if config.Credentials.Certificate.Site == "s01" {
			config.Limits.MaxArtifactBytes = mapBytes
		}
	}})
	f.assignVersion("all", "v2", allRobots)
	f.waitUntil(settleTimeout, "the origin has the refusal", func() bool {
		return bytes.Contains([]byte(f.callOrigin(&protocol.ArtifactsQuery{Artifact: mapArtifact}).Artifacts[0].Refusals["s01"]), []byte("max_artifact_size"))
	})
	f.waitUntilCurrent(0, "v1", otherSiteRobot)
}

func TestDelayedAssignmentCannotUndoALaterOne(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{})
	delayed := protocol.Request{Ticket: f.callOrigin(&protocol.TicketQuery{}).Ticket, Operation: &protocol.Assign{Artifact: mapArtifact, ID: "all", Version: "v2", To: allRobots}}
	f.assignVersion("all", "v3", allRobots)
	if err := f.callLedger("s00", delayed).Err; err == nil || err.Code != protocol.PreconditionFailed {
		t.Errorf("the delayed call returned %v, expected a failed precondition", err)
	}
}

func TestRefusalIsReportedAndResendRepeatsOnlyFailures(t *testing.T) {
	t.Parallel()
	f := newArtifactFleet(startFleet(t, fleetOptions{robotClass: fastRobotClass, configure: func(config *engine.Config, _ *fleet.Authority) {
		if config.Credentials.Certificate.Name == robot1 {
			config.Capabilities.ContentTypes = []string{"text/plain"}
		}
	}}))
	f.putVersions(mapBytes, "v1")
	f.assignVersion("all", "v1", allRobots)
	f.waitUntilDescribed(settleTimeout, "refused >v1", robot1)
	f.waitUntilCurrent(settleTimeout, "v1", robot2, robot3)
	f.callOrigin(&protocol.ResendArtifact{Artifact: mapArtifact, To: allRobots, FailedOnly: true})
	f.waitUntilDescribed(0, "pending >v1", robot1)
	f.waitUntilDescribed(settleTimeout, "refused >v1", robot1)
	f.callOrigin(&protocol.ResendArtifact{Artifact: mapArtifact, To: "name=" + robot3})
	f.waitUntilCurrent(settleTimeout, "v1", robot3)
	f.requireHandedVersions("v1", robot2)
	f.requireHandedVersions("v1 v1", robot3)
}

// The robots have v2, and their claims of it cover the restored message of v1.
func TestRestoredSiteGetsTheOriginsPlanAndReportsNoOldVersion(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites})
	backup := f.writeBackup("s01")
	f.assignVersion("all", "v2", allRobots)
	f.waitUntilCurrent(settleTimeout, "v2", otherSiteRobot)
	heal := f.cutOffSite("s01")
	f.wipeVoters("s01")
	f.restoreBackup("s01", backup)
	f.Run(settleTimeout)
	f.waitUntilDescribed(0, "pending >v1 site_held", otherSiteRobot)

	heal()
	f.waitUntilDescribed(2*settleTimeout, "pending >v2 site_held", otherSiteRobot)
	f.resumeSite("s01")
	f.waitUntilCurrent(settleTimeout, "v2", otherSiteRobot)
	f.requireHandedVersions("v1 v2 v2", otherSiteRobot)
}

func TestSiteKeepsAChangeThatItsOriginHasLostUntilTheNextOne(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites})
	backup := f.writeBackup("s00")
	for _, version := range []string{"v3", "v1", "v2"} {
		f.assignVersion("all", version, allRobots)
	}
	f.waitUntilCurrent(settleTimeout, "v2", otherSiteRobot)
	// The origin's clock decides nothing.
	f.setClockOffset(-24*time.Hour, f.listNodes("s00-gateway")...)
	f.wipeVoters("s00")
	f.restoreBackup("s00", backup)
	f.resumeSite("s00")
	f.waitUntilCurrent(settleTimeout, "v1", robot1)
	f.waitUntilCurrent(0, "v2", otherSiteRobot)

	// Only the backup has the bytes of v3 in s00.
	f.assignVersion("all", "v3", "site=s00,"+allRobots)
	f.waitUntilCurrent(settleTimeout, "v3", robot1)
	f.waitUntilDescribed(settleTimeout, "", otherSiteRobot)
}

// A majority had the bytes, and the only voter that survives is not among it.
func TestRecoveredSiteFetchesTheVersionsThatItsSurvivorLacks(t *testing.T) {
	t.Parallel()
	f := startMapFleet(t, fleetOptions{sites: twoArtifactSites})
	gateways := f.listNodes("s01-gateway")
	f.cutPower(gateways[1:]...)
	restart := f.cutPower(gateways[0])
	disk := f.GetDisk(gateways[0])
	names, err := disk.List()
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "payload") {
			requireNoError(t, disk.Remove(name))
		}
	}
	restart()
	f.Run(settleTimeout)
	f.recoverSite("s01")
	f.wipeNode(otherSiteRobot) // It would otherwise reuse its own copy.
	f.resumeSite("s01")
	f.waitUntilCurrent(2*settleTimeout, "v1", otherSiteRobot)
	f.requireHandedVersions("v1 v1", otherSiteRobot)
}
