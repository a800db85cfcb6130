package main

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// closeZone returns the closure's ID.
func (o operator) closeZone(arguments string, expectedCode int, expectedTexts ...string) string {
	o.Helper()
	return strings.Fields(o.runCommand("zones close "+arguments, expectedCode, expectedTexts...))[1]
}

func TestZoneCommandsAndTheirExitCodes(t *testing.T) {
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.runCommand("zones clearance s00/z01", exitCodePending, "NOT clear", "(open)")
	id := o.closeZone("s00/z01 --holder door --reason spill --payload -", 0, "clear: none of the 2 robots")
	o.runCommand("zones clearance s00/z01 --level applied", exitCodePending, "not_applied")
	o.StopNode("s00-robot-0002")
	o.closeZone("s00/z02 --holder door --wait 200ms", exitCodePending, "s00-robot-0002")
	o.runCommand("zones list", 0, "closed, clear", "closed, NOT clear", "s00-robot-0002 (pending)", "s01/z01", id, "spill")
	zoneToken := " --token " + strings.TrimSpace(o.runCommand("tokens create door --action zone --site s00 --dir "+o.Directory, 0))
	o.runCommand("zones list"+zoneToken, cli.ExitCodeError, "kernwick zones list SITE")
	o.runCommand("zones list s00"+zoneToken, 0, "s00/z01")
	o.runCommand("zones list s00 s09", cli.ExitCodeError, "s00/z01", `"s09"`)
	o.runCommand("zones release s00/z02 --holder door --closure-id "+id, cli.ExitCodeError, "(412 Precondition Failed)")
	o.runCommand("zones release s00/z01 --holder door --closure-id "+id, 0)
	o.runCommand("zones clearance s00/z01 --json", exitCodePending, `"cause":"open"`)
	o.runCommand("audit explain s00/z01", 0, "zone_close", "spill", "zone_release", "zone_clear_end", "the zone was clear", "s00-robot-0001")
	o.runCommand("audit explain s00/z01 --at 2999-01-01T00:00:00Z --since 1h", 0, "the zone was not clear: open")
	o.runCommand("audit explain s00/z09", cli.ExitCodeError, `"z09"`)
	o.runCommand("zones close z01 --holder door", cli.ExitCodeUsage, "SITE/ZONE")
	o.runCommand("zones release s00/z01 --holder door --closure-id=", cli.ExitCodeUsage, "--closure-id is empty")
}

func TestStoppedRobotIsNeverShownAsConfirmed(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, `
classes: {robot: {zone_state: true, stop_guarantee: {max_staleness: 2s, braking_time: 100ms}}}
sites: [{name: s00, zones: [z01], gateways: [{address: ADDRESS}], devices: [{name: r1, class: robot, zone: z01}]}]`))
	o.StopNode("r1")
	o.closeZone("s00/z01 --holder door", 0, "r1 has not confirmed, and counts as stopped")
	for _, commandLine := range []string{"audit explain s00/z01", "audit export --kind zone_clear --format csv"} {
		apitest.WaitUntil(t, commandLine+" shows the stopped robot", func() bool {
			return strings.Contains(o.runCommand(commandLine, 0), "not confirmed, but stopped")
		})
	}
}

func TestRobotWithoutZoneStateNeedsAPayload(t *testing.T) {
	o := startOperator(t)
	o.closeZone("s00/z01 --holder door --wait 0", exitCodePending, "unsupported", "zone_state")
	o.closeZone("s00/z01 --holder door --payload -", 0)
}
