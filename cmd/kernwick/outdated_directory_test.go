package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestFleetDirectoryFromBeforeASiteEnrollsNoMemberOfIt(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, fleetWithClassSettings))
	rostersPath := filepath.Join(fleet.GetNodeDirectory(o.Directory, "s00-gateway-0000"), config.RostersFileName)
	oldRosters, err := os.ReadFile(rostersPath)
	fleettest.RequireSuccess(t, err)
	o.addSite("s01", "classes: {robot: {socket_decoders: [application/x-map]}}")
	o.startAddedSite("s01", "s01-gateway-0000")
	fleettest.RequireSuccess(t, os.WriteFile(rostersPath, oldRosters, 0o644))
	classesPath := filepath.Join(o.Directory, "classes.s01.yaml")
	fleettest.RequireSuccess(t, os.Rename(classesPath, classesPath+".saved"))
	fleettest.RequireSuccess(t, os.Remove(filepath.Join(fleet.GetNodeDirectory(o.Directory, "s01-gateway-0000"), config.RostersFileName)))

	enrollRobot := "members enroll r9 --site s01 --class robot --zone z01 --dir " + o.Directory
	o.runCommand(enrollRobot, cli.ExitCodeError, "settings of site s01 are unknown", classesPath)
	fleettest.RequireSuccess(t, os.Rename(classesPath+".saved", classesPath))
	o.runCommand(enrollRobot, 0)
	o.checkSameSettings("s01-robot-0000", "r9")
}

// `sites add` does not update the rosters of a removed gateway, which may be the first.
func TestAnyGatewayOfTheFleetDirectoryProvesTheAdditionOfASite(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, "sites: [{name: s00, zones: [z01], gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]}]"))
	rostersPath := filepath.Join(fleet.GetNodeDirectory(o.Directory, "s00-gateway-0000"), config.RostersFileName)
	fleettest.RequireSuccess(t, os.Rename(rostersPath, rostersPath+".saved"))
	o.addSite("s09", "")
	o.startAddedSite("s09", "s09-gateway-0000")
	fleettest.RequireSuccess(t, os.Rename(rostersPath+".saved", rostersPath))
	fleettest.RequireSuccess(t, os.Remove(filepath.Join(fleet.GetNodeDirectory(o.Directory, "s09-gateway-0000"), config.RostersFileName)))
	o.runCommand("members enroll r9 --site s09 --class robot --zone z01 --dir "+o.Directory, 0)
}
