package main

import (
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestMixedAddressFamiliesNeedADualStackSocket(t *testing.T) {
	const cause = "differ in their IP version"
	o := connectOperator(t, apitest.StartFleetFrom(t, "classes: {scanner: {relay: true}}\n"+borrowingFleetText))
	initFleet := func(gateways string) string {
		return "init --allow-single-voter --dir " + t.TempDir() + " " + apitest.WriteFleetFile(t, "sites: [{name: s00, gateways: ["+gateways+"]}]")
	}
	o.runCommand(initFleet(`{address: "127.0.0.1:7400"}, {address: "[::1]:7401", listen: "[::]:7401"}`), cli.ExitCodeError, cause)
	o.runCommand(initFleet(`{address: "127.0.0.1:7400", listen: "[::]:7400"}, {address: "[::1]:7401", listen: "[::]:7401"}`), 0)
	o.runCommand("gateways add spare --site s00 --address [::1]:7400 --dir "+o.Directory, cli.ExitCodeUsage, cause)
	o.runCommand(o.formatImportCommand("name,class,site,address\nmast,scanner,s00,[::1]:7400\n"), cli.ExitCodeError, cause)
	path := apitest.WriteFleetFile(t, `sites: [{name: s02, gateways: [{address: "[::1]:7400"}]}]`)
	o.runCommand("sites add s02 "+path+" --dir "+o.Directory, cli.ExitCodeError, cause)
}
