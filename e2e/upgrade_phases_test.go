package e2e

import (
	"fmt"
	"syscall"
	"testing"
)

const (
	upgradeCommandLine = "kernwick sites upgrade rotterdam --dir fleet"
	// describePhase prints the phase of the only site, and whether its hold waits for another history's leases.
	describePhase = `sites --json | jq -r '.sites[0] | "\(.phase), wait \((.hold.remaining_wait // "0s") != "0s")."'`
)

var siteGateways = []string{gateway0, gateway1, gateway2}

// startReleasedSite runs one site of a release with histories, in which the zone storage is closed.
func startReleasedSite(t *testing.T) *upgradeTest {
	if !hasHistories() {
		t.Skip("needs -upgrade-from with a release that has histories")
	}
	t.Parallel()
	u := &upgradeTest{shell: installBinary(t), addresses: map[string]string{}}
	u.buildRelease()
	u.runCommandLine(`mv kernwick-convert "$(dirname "$(command -v kernwick)")"`)
	const classes = "classes: {robot: {zone_state: true}}"
	u.writeFile("fleet.yaml", fmt.Sprintf(releasedRobotsFleetFile, append([]any{classes}, u.reserveAddresses(siteGateways)...)...))
	u.runCommandLine("kernwick-released init fleet.yaml --dir fleet; cp -r fleet/nodes/* machines/")
	u.exportVariable("KERNWICK_API", u.listURLs(siteGateways))
	u.exportVariable("KERNWICK_TOKEN", u.runCommandLine("cat fleet/admin.token"))
	u.startReleasedNodes(gateway0, gateway1, gateway2, robot0, robot1)
	u.startReleasedSites()
	u.waitUntilReady(robot0, robot1)
	u.closeReleasedZone("first")
	return u
}

func (u *upgradeTest) startReleasedNodes(names ...string) {
	for _, name := range names {
		u.startReleasedNode(name)
	}
}

func (u *upgradeTest) killNodes(names ...string) {
	for _, name := range names {
		u.stopCommand(name, syscall.SIGKILL)
	}
}

func (u *upgradeTest) closeReleasedZone(holder string) {
	u.runCommandLine("kernwick-released zones close rotterdam/storage --wait 0 --holder " + holder + " || test $? = 3")
}

func (u *upgradeTest) waitUntilUpgradeIsNeeded() {
	u.waitUntilPrinted(`echo "reachable: $(kernwick sites | grep -c 'only the upgrade reads the log')."`, "reachable: 3.")
}

// An operator restarts one voter after the other, as for a release with equal rules.
func TestUpgradeAfterARollingRestartKeepsTheLatestClosure(t *testing.T) {
	u := startReleasedSite(t)
	u.killNodes(gateway0)
	u.startGateways(gateway0)
	u.closeReleasedZone("second")
	u.waitUntilPrinted("kernwick-released sites --api "+u.listURLs(siteGateways[1:]), "2/3")
	u.runExpecting(exitCodeError, upgradeCommandLine, "needs every voter", gateway1, "another release")
	u.killNodes(gateway1, gateway2)
	u.startGateways(gateway1, gateway2)
	u.waitUntilUpgradeIsNeeded()
	u.runCommandLine(`echo "new logs: $(ls machines/*/data | grep -c v2~)."`, "new logs: 0.")
	u.runCommandLine(upgradeCommandLine, "began history 2")
	u.waitUntilPrinted("kernwick "+describePhase, "held, wait false.")
	u.runCommandLine("kernwick zones list rotterdam", "first", "second")

	// The release cannot read the charter, so it applies no entry under its own rules.
	u.killNodes(gateway2)
	u.runExpecting(exitCodeError, "timeout 20 kernwick-released node --config machines/"+gateway2+"/node.yaml", "ledger of site rotterdam")
}

func TestUpgradeOfAHeldSiteKeepsItsWaitAndItsLostMembers(t *testing.T) {
	u := startReleasedSite(t)
	u.runCommandLine("kernwick-released sites backup rotterdam --output backup.kwx")
	u.runCommandLine("kernwick-released members enroll lost --site rotterdam --class robot --zone storage --dir fleet; cp -r fleet/nodes/lost machines/")
	u.startReleasedNode("lost")
	u.waitUntilReady("lost")
	u.killNodes(siteGateways...)
	u.runCommandLine("rm -r machines/*-gateway-*/{data,known-rosters.bin}")
	u.startReleasedNodes(siteGateways...)
	u.waitUntilPrinted("kernwick-released sites recover rotterdam --accept-data-loss --from backup.kwx", "began history 2")
	const listUnmarked = "sites --json | jq -c .sites[0].hold.unmarked_robots"
	u.waitUntilPrinted("kernwick-released "+listUnmarked, `["lost"]`)
	u.waitUntilPrinted("kernwick-released sites", "3/3")
	u.killNodes("lost", gateway0, gateway1, gateway2)

	u.startGateways(siteGateways...)
	u.waitUntilUpgradeIsNeeded()
	u.runCommandLine(upgradeCommandLine, "began history 3")
	u.waitUntilPrinted("kernwick "+listUnmarked, `["lost"]`)
	u.runCommandLine("kernwick "+describePhase, "held, wait true.")
	u.runCommandLine("kernwick zones list rotterdam", "first")
}

func TestUpgradeOfAHaltedSiteNeedsConsentAndWaits(t *testing.T) {
	u := startReleasedSite(t)
	u.killNodes(siteGateways...)
	// Without its provenance, a copy is like a snapshot of the volume.
	u.runCommandLine("mkdir volumes; cp -r machines/*-gateway-* volumes; rm volumes/*/data/*provenance")
	u.startReleasedNodes(siteGateways...)
	u.waitUntilPrinted("kernwick-released sites", "3/3")
	u.closeReleasedZone("lost")
	u.waitForLeases()
	u.killNodes(siteGateways...)
	u.runCommandLine("rm -r machines/*-gateway-*; mv volumes/* machines")
	u.startReleasedNodes(siteGateways...)
	u.waitUntilPrinted("kernwick-released "+describePhase, "halted")
	u.killNodes(siteGateways...)

	u.startGateways(siteGateways...)
	u.waitUntilUpgradeIsNeeded()
	u.runExpecting(exitCodeError, upgradeCommandLine, "site rotterdam is halted", "--accept-data-loss")
	u.runCommandLine(upgradeCommandLine+" --accept-data-loss", "began history 2")
	u.waitUntilPrinted("kernwick "+describePhase, "held, wait true.")
}

func TestUpgradeOfCopiedDirectoriesNeedsConsent(t *testing.T) {
	u := startReleasedSite(t)
	u.killNodes(siteGateways...)
	u.runCommandLine("mkdir copies; cp -r machines/*-gateway-* copies; rm -r machines/*-gateway-*; mv copies/* machines")
	// The first start replaces the provenance, so the second knows of the copy only by its charter.
	u.startGateways(siteGateways...)
	u.waitUntilUpgradeIsNeeded()
	u.runExpecting(exitCodeError, upgradeCommandLine, "copied", "--accept-data-loss")
	u.killNodes(siteGateways...)
	u.startGateways(siteGateways...)
	u.waitUntilUpgradeIsNeeded()
	u.runExpecting(exitCodeError, upgradeCommandLine, "copied", "--accept-data-loss")
	u.runCommandLine(upgradeCommandLine+" --accept-data-loss", "began history 2")
	u.waitUntilPrinted("kernwick "+describePhase, "held, wait true.")
	u.runCommandLine("kernwick zones list rotterdam", "first")
}
