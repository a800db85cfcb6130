package main

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// borrowingFleetText describes a fleet in which s01 borrows s00-gateway-0000.
const borrowingFleetText = `sites:
  - {name: s00, gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]}
  - {name: s01, gateways: [{address: ADDRESS}, {address: ADDRESS}]}
`

func (o operator) waitForActiveVoters(siteName string, expectedCount int) {
	o.Helper()
	apitest.WaitUntil(o.T, "the active voters of "+siteName, func() bool {
		site, err := o.Client.GetSite(o.Context(), siteName)
		return err == nil && site.Quorum && countActiveVoters(site) == expectedCount
	})
}

func TestRemovalOfABorrowedVoterKeepsTheWorkingQuorum(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, borrowingFleetText))
	o.waitForActiveVoters("s01", 3)
	o.StopNode("s01-gateway-0001")
	o.waitForConnection("s01-gateway-0001", client.Unreachable)
	o.waitForActiveVoters("s01", 2)
	o.runCommand("members remove s00-gateway-0000", cli.ExitCodeError, "site s01 with 1 working voters of 3")
	o.StartNode("s01-gateway-0001")
	o.waitForActiveVoters("s01", 3)
	o.waitForActiveVoters("s00", 3)
	o.runCommand("members remove s00-gateway-0000", 0)
}

func TestSiteTokenRemovesNoVoterOfAnotherSite(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, borrowingFleetText))
	o.waitForActiveVoters("s00", 3)
	text := strings.TrimSpace(o.runCommand("tokens create local --action admin --site s00 --dir "+o.Directory, 0))
	o.runCommand("members remove s00-gateway-0000 --token "+text, cli.ExitCodeError, "(403 Forbidden)", "votes in site s01")
	o.runCommand("members remove s00-gateway-0002 --token "+text, 0)
}

func TestAddedSiteBorrowsOnlyConnectedGateways(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, "sites: [{name: s00, gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]}]"))
	o.waitForActiveVoters("s00", 3)
	o.StopNode("s00-gateway-0000")
	o.waitForConnection("s00-gateway-0000", client.Unreachable)
	o.waitForConnection("s00-gateway-0001", client.Connected)
	o.waitForConnection("s00-gateway-0002", client.Connected)
	path := apitest.WriteFleetFile(t, "sites: [{name: s01, gateways: [{address: ADDRESS}]}]")
	if output := o.runCommand("sites add s01 "+path+" --dir "+o.Directory, 0); strings.Contains(output, "s00-gateway-0000") {
		t.Fatalf("the site borrows a stopped gateway: %s", output)
	}
	o.startAddedSite("s01", "s01-gateway-0000")
}

func TestImportWithTheNameOfABlockingRobotEnrollsNothing(t *testing.T) {
	const name = "s01-robot-0000"
	o := startOperator(t)
	o.StopNode(name)
	o.runCommand("members remove "+name, 0)
	o.requireNoError(os.RemoveAll(fleet.GetNodeDirectory(o.Directory, name)))
	apitest.WaitUntil(t, "the gateway has the removal", func() bool {
		data, err := o.Client.GetRosters(t.Context())
		o.requireNoError(err)
		rosters, err := config.DecodeRosters(data)
		o.requireNoError(err)
		return !slices.ContainsFunc(rosters, func(site *roster.Roster) bool { _, found := site.Find(name); return found })
	})
	commandLine := o.formatImportCommand("name,class,site,label:vendor\nn1,robot,s00,acme\n" + name + ",robot,s01,acme\n")
	o.runCommand(commandLine+" --dry-run", cli.ExitCodeError, "line 3: ", "--off-site")
	o.runCommand(commandLine, cli.ExitCodeError, "nothing is enrolled")
	o.checkMemberCount("vendor", 0)
	o.runCommand("members remove "+name+" --off-site", 0)
	o.runCommand(commandLine, 0, "enrolled 2 members")
}

func TestLaterCertificatesHaveTheLifetimeOfTheFleetFile(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, "certificate_lifetime: 2160h\n"+borrowingFleetText))
	const gateways = "gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]"
	o.runCommand("sites add s02 "+apitest.WriteFleetFile(t, "sites: [{name: s02, "+gateways+"}]")+" --dir "+o.Directory, 0)
	o.runCommand("sites add s03 "+apitest.WriteFleetFile(t, "certificate_lifetime: 1200h\nsites: [{name: s03, "+gateways+"}]")+" --dir "+o.Directory, 0)
	o.runCommand("members enroll enrolled --site s00 --class scanner --dir "+o.Directory, 0)
	o.runCommand("members enroll explicit --site s00 --class scanner --lifetime 960h --dir "+o.Directory, 0)
	o.runCommand(o.formatImportCommand("name,class\nimported,scanner\n")+" --site s00", 0)
	o.runCommand("members renew s00-gateway-0000 s03-gateway-0000 --dir "+o.Directory, 0)
	for name, expectedHours := range map[string]float64{
		"s02-gateway-0000": 2160, "s03-gateway-0001": 1200, "enrolled": 2160, "explicit": 960, "imported": 2160, "s00-gateway-0000": 2160, "s03-gateway-0000": 1200,
	} {
		node, err := config.Load(fleet.GetConfigPath(o.Directory, name))
		o.requireNoError(err)
		renewed, _ := config.ApplyRenewal(node.RenewalPath, &node.Credentials) // Most have no renewal file.
		certificate := renewed.Certificate
		if actual := time.Until(time.Unix(certificate.NotAfter, 0)).Round(time.Hour).Hours(); actual != expectedHours {
			t.Errorf("the certificate of %s lasts %v hours, expected %v", name, actual, expectedHours)
		}
	}
}
