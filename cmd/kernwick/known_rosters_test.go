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

func TestGatewaySavesDelegationsAndTokenUsesOutsideItsData(t *testing.T) {
	o := startOperator(t)
	waitUntilSaved := func(description string, isMet func(*roster.Roster) bool) {
		apitest.WaitUntil(t, "the known rosters have "+description, func() bool {
			saved, err := config.ReadRosters(o.getNodePath("s00-gateway-0001", config.KnownRostersFileName))
			return err == nil && isMet(roster.FindSite("s00", saved))
		})
	}
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	waitUntilSaved("the issuer", func(site *roster.Roster) bool { return site.Issuer != nil })
	text := o.runCommand("tokens create dock --action enroll --site s00 --class robot", 0)
	o.runCommand("join "+o.URLs[0]+" --name r17 --dir "+t.TempDir()+" --token "+text, 0)
	waitUntilSaved("the use", func(site *roster.Roster) bool { return len(site.Tokens) == 1 && len(site.Tokens[0].Members) == 1 })
}
