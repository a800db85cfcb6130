package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

const releasedRobotsFleetFile = `
%s
sites:
  - name: rotterdam
    zones: [storage]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{class: robot, zone: storage, count: 2}]
`

// TestReleasedRobotsRegainTheirLease runs robots of a release in a site of the present one. robot0 keeps running
// through the relays' failures, and robot1 restarts in every ordinary way.
func TestReleasedRobotsRegainTheirLease(t *testing.T) {
	if *releasedRevision == "" {
		t.Skip("needs -upgrade-from and the Git history")
	}
	u := &upgradeTest{shell: installBinary(t), addresses: map[string]string{}}
	u.buildRelease()
	gateways, classes := []string{gateway0, gateway1, gateway2}, "classes: {robot: {zone_state: true}}"
	if isFirstRelease() {
		classes = ""
	}
	u.writeFile("fleet.yaml", fmt.Sprintf(releasedRobotsFleetFile, append([]any{classes}, u.reserveAddresses(gateways)...)...))
	u.runCommandLine("kernwick init fleet.yaml --dir fleet; cp -r fleet/nodes/* machines/; echo closed >closure")
	u.exportVariable("KERNWICK_API", u.listURLs(gateways))
	u.exportVariable("KERNWICK_TOKEN", u.runCommandLine("cat fleet/admin.token"))
	u.startGateways(gateways...)
	u.runCommandLine("kernwick sites start --dir fleet; kernwick sites settings rotterdam --positions-never-lapse")
	u.startReleasedNode(robot0)
	u.startReleasedNode(robot1)

	// A robot without any claim cannot name its start to its next relay.
	u.waitForLeases()
	u.restartEachGateway(gateways)

	u.runCommandLine("kernwick zones close rotterdam/storage --payload closure --holder door --wait 30s", "none of the 2 robots")
	u.runCommandLine("head -c 100000 /dev/urandom >map; kernwick artifacts put rotterdam/map v1 map")
	u.runCommandLine("kernwick artifacts assign rotterdam/map v1 --to class=robot --wait 30s", "complete: 2 of 2")
	restartRobot := func(signal syscall.Signal, commandLine string) {
		u.stopCommand(robot1, signal)
		u.runCommandLine(commandLine)
		u.startReleasedNode(robot1)
	}
	for _, restart := range []func(){
		func() { restartRobot(syscall.SIGTERM, "true") },
		func() {
			for _, lifetime := range []time.Duration{0, 200 * time.Millisecond, time.Second, 3 * time.Second} {
				restartRobot(syscall.SIGKILL, "true")
				time.Sleep(lifetime)
			}
		},
		func() { restartRobot(syscall.SIGKILL, "rm -r machines/"+robot1+"/data") },
		func() {
			// The paused gateway reads packets of the former start long after the registration of the next one.
			for _, paused := range gateways {
				u.signalCommand(paused, syscall.SIGSTOP)
				restartRobot(syscall.SIGKILL, "true")
				u.waitForLeases()
				u.signalCommand(paused, syscall.SIGCONT)
				u.waitForLeases()
			}
		},
		func() { u.restartEachGateway(gateways) },
	} {
		restart()
		u.waitForLeases()
		u.runCommandLine("kernwick zones clearance rotterdam/storage --wait 30s", "none of the 2 robots")
		u.runCommandLine("kernwick artifacts status rotterdam/map --wait 30s", "complete: 2 of 2")
	}
	if events := u.runCommandLine("kernwick audit export"); strings.Contains(events, `"kind":"duplicate"`) {
		t.Errorf("the audit log has a duplicate:\n%s", events)
	}
}

// restartEachGateway requires leases while each gateway is down, and after its return.
func (u *upgradeTest) restartEachGateway(gateways []string) {
	u.Helper()
	for _, name := range gateways {
		u.stopCommand(name, syscall.SIGKILL)
		u.waitForLeases()
		u.startGateways(name)
		u.waitUntilPrinted("kernwick sites", "3/3")
	}
}

// waitForLeases waits until both robots have a lease that began after the call.
func (u *upgradeTest) waitForLeases() {
	u.Helper()
	calledAt := time.Now()
	for _, name := range []string{robot0, robot1} {
		u.waitUntilPrinted(fmt.Sprintf(`start=$(date +%%s%%3N); %s | jq --argjson limit $((start - %d)) '{isRenewed: (.ready and .staleness_ms < $limit)} + .'`,
			formatHealthCommand(name), calledAt.UnixMilli()), `"isRenewed": true`)
	}
	u.Logf("the robots had new leases after %v", time.Since(calledAt))
}
