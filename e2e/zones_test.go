package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

const (
	absentRobot, wipedRobot, transferredRobot, enrolledRobot = "absent", "wiped", "transferred", "enrolled"

	// zoneFleetFile has a zone of the same name in both sites.
	zoneFleetFile = `
classes: {robot: {zone_state: true}}
limits: {max_retention: 200ms, history: 200ms}
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{name: absent, class: robot, zone: packing}, {name: wiped, class: robot, zone: packing}]
  - name: antwerp
    zones: [storage, packing]
    gateways: [{address: %q}]
    devices: [{name: transferred, class: robot, zone: packing}]
`
	retentionPeriodCount = 10
	// changesPerPeriod makes the absent robot miss more states than the ledger retains.
	changesPerPeriod = 10
)

// closureTest keeps rotterdam/storage closed, and every other zone of that site open between its steps.
type closureTest struct {
	*shell
	api *client.Client
	// robots lists the members of rotterdam that are robots.
	robots    []string
	closureID string
}

func TestClosureStandsUntilItIsReleased(t *testing.T) {
	testtier.SkipUnlessFull(t)
	c := &closureTest{shell: installBinary(t), robots: []string{absentRobot, wipedRobot}}
	c.startFleet()
	c.stopCommand(absentRobot, syscall.SIGKILL)
	c.closureID = decodeOutput[client.ClosureResult](c.shell,
		c.runExpecting(exitCodePending, "kernwick zones close rotterdam/storage --holder door --wait 0 --json", "positions_stale")).ClosureID
	c.passRetentionPeriods()

	c.reportPositions()
	c.runExpecting(exitCodePending, "kernwick zones clearance rotterdam/storage", "NOT clear", absentRobot)
	c.startRobot(absentRobot, "storage")
	c.checkClear()

	c.stopCommand(wipedRobot, syscall.SIGKILL)
	c.runCommandLine("rm -r machines/" + wipedRobot + "/data")
	c.startRobot(wipedRobot, "storage")
	c.enrollRobot(enrolledRobot)
	c.transferRobot()
	c.checkClear()

	c.restartSite()
	c.runCommandLine("kernwick zones release rotterdam/storage --holder door --closure-id " + c.closureID)
	c.runExpecting(exitCodePending, "kernwick zones clearance rotterdam/storage", "(open)")
	for _, name := range c.robots {
		c.waitUntilPrinted(strings.Replace(formatHealthCommand(name), "health", "zones", 1), `"closed":[]`, `"current":true`)
	}
	c.waitUntilPrinted("kernwick audit explain rotterdam/storage", "zone_close", "zone_clear ", "zone_clear_end", "zone_release", transferredRobot)
}

func (c *closureTest) startFleet() {
	addresses := []string{c.reserveAddress(), c.reserveAddress(), c.reserveAddress(), c.reserveAddress()}
	c.writeFile("fleet.yaml", fmt.Sprintf(zoneFleetFile, addresses[0], addresses[1], addresses[2], addresses[3]))
	c.runCommandLine("kernwick init fleet.yaml --dir fleet")
	config := client.Config{Addresses: []string{"http://" + addresses[0]}, Token: c.runCommandLine("cat fleet/admin.token")}
	c.exportVariable("KERNWICK_API", config.Addresses[0])
	c.exportVariable("KERNWICK_TOKEN", config.Token)
	var err error
	c.api, err = client.New(config)
	c.requireSuccess(err)
	c.Cleanup(c.api.Close)
	c.deployNodes(gateway0, gateway1, gateway2, "antwerp-gateway-0000", absentRobot, wipedRobot, transferredRobot)
	c.runCommandLine("kernwick sites start --dir fleet")
	c.waitUntilReady(gateway0, gateway1, gateway2, absentRobot, wipedRobot, transferredRobot)
	c.runExpecting(exitCodePending, "kernwick zones close antwerp/packing --holder door --wait 0")
}

// passRetentionPeriods waits, again and again, until a message with the longest retention is purged. Another zone changes meanwhile.
func (c *closureTest) passRetentionPeriods() {
	for range retentionPeriodCount {
		status, err := c.api.Publish(c.Context(), client.Publication{Sender: "rotterdam/notices", To: "site=rotterdam", Retention: 200 * time.Millisecond})
		c.requireSuccess(err)
		for range changesPerPeriod {
			closure, err := c.api.CloseZone(c.Context(), client.Closure{Site: "rotterdam", Zone: "packing", Holder: "other"})
			c.requireSuccess(err)
			c.requireSuccess(c.api.ReleaseZone(c.Context(), client.Release{Site: "rotterdam", Zone: "packing", Holder: "other", ClosureID: closure.ClosureID}))
		}
		c.waitUntilPrinted("kernwick status "+status.ID, "410 Gone")
	}
}

func (c *closureTest) startRobot(name string, expectedClosed ...string) {
	c.Helper()
	c.startNode(name)
	c.checkNeverReadyWithout([]string{name}, expectedClosed)
}

// checkNeverReadyWithout polls the robots until all are current. One that is ready or current must have exactly expectedClosed.
func (c *closureTest) checkNeverReadyWithout(names, expectedClosed []string) {
	c.Helper()
	devices := map[string]*local.Client{}
	for _, name := range names {
		devices[name] = local.NewClient(filepath.Join(c.directory, "machines", name, "kernwick.sock"))
	}
	for deadline := time.Now().Add(commandTimeout); len(devices) > 0; time.Sleep(100 * time.Microsecond) {
		for name, device := range devices {
			health, _ := device.GetHealth(c.Context()) // The socket may not exist yet.
			zones, err := device.GetZones(c.Context(), "", 0)
			switch {
			case (health.Ready || zones.Current) && !slices.Equal(zones.Closed, expectedClosed):
				c.Fatalf("%s has the health %+v and the zones %+v (error %v), expected %v to be closed", name, health, zones, err, expectedClosed)
			case health.Ready && zones.Current:
				delete(devices, name)
			case time.Now().After(deadline):
				c.Fatalf("timeout of %s waiting until %s is current: %+v, %v", commandTimeout, name, zones, err)
			}
		}
	}
}

func (c *closureTest) enrollRobot(name string) {
	c.Helper()
	c.runCommandLine(fmt.Sprintf("kernwick members enroll %s --site rotterdam --class robot --zone packing --dir fleet --output-directory machines/%[1]s", name))
	c.robots = append(c.robots, name)
	c.startRobot(name, "storage")
}

func (c *closureTest) transferRobot() {
	c.checkNeverReadyWithout([]string{transferredRobot}, []string{"packing"})
	c.stopCommand(transferredRobot, syscall.SIGTERM)
	c.runCommandLine("kernwick members remove antwerp/" + transferredRobot + " --off-site; rm -r machines/" + transferredRobot)
	c.enrollRobot(transferredRobot)
}

// restartSite kills every process of rotterdam at once. The robots return before the gateways.
func (c *closureTest) restartSite() {
	names := append(slices.Clone(c.robots), gateway0, gateway1, gateway2)
	for _, name := range names {
		c.signalCommand(name, syscall.SIGKILL)
	}
	for _, name := range names {
		c.waitForExit(name)
		c.startNode(name)
	}
	c.checkNeverReadyWithout(c.robots, []string{"storage"})
	c.runExpecting(exitCodePending, "kernwick zones clearance rotterdam/storage", "positions_stale")
	c.checkClear()
}

func (c *closureTest) reportPositions() {
	c.Helper()
	update := client.Positions{Positions: map[string][]string{}, TTL: new(client.TTL(time.Minute))}
	for _, name := range c.robots {
		update.Positions[name] = []string{"storage"}
	}
	c.requireSuccess(apitest.ReportPositions(c.Context(), c.api, "rotterdam", update))
}

func (c *closureTest) checkClear() {
	c.Helper()
	c.reportPositions()
	c.runCommandLine("kernwick zones clearance rotterdam/storage --wait 30s", fmt.Sprintf("none of the %d robots", len(c.robots)))
	c.runCommandLine("kernwick zones list rotterdam", "closed, clear", c.closureID)
}
