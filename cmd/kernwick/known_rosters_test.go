package main

import (
	"os"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestGatewayWithEmptyDataKnowsTheVotersWithoutAnyPeer(t *testing.T) {
	const first = "s00-gateway-0000"
	o := connectOperator(t, apitest.StartFleetFrom(t, "sites: [{name: s00, gateways: [{address: ADDRESS}, {address: ADDRESS}]}]"))
	o.runCommand("sites set-voters s00 "+first+" s00-gateway-0001", 0)
	o.StopNode("s00-gateway-0001")
	o.StopNode(first)
	o.requireNoError(os.RemoveAll(o.getNodePath(first, config.DataDirectoryName)))
	o.StartNode(first)
	if voters := roster.FindSite("s00", o.GetDaemon(first).GetRosters()).Voters; len(voters) != 2 {
		t.Errorf("the voters are %v, expected both gateways", voters)
	}
}
