package main

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

const singleSiteFleetFile = "sites: [{name: s00, gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]}]"

var singleSiteGateways = []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}

// signUnrecordedToken returns an admin token of the fleet's first root.
func (o operator) signUnrecordedToken(id string) string {
	return token.Issue(o.Authority.Key, token.Claims{ID: strings.Repeat(id, 16), Name: "unrecorded", Actions: []token.Action{token.Admin}})
}

// fetchStatusCode sends a request that the gateway answers from its own rosters.
func (o operator) fetchStatusCode(url, tokenText string) int {
	api, err := client.New(client.Config{Addresses: []string{url}, Token: tokenText})
	if err != nil {
		o.Error(err)
		return 0
	}
	defer api.Close()
	if _, err := api.ListTokens(o.Context()); err != nil {
		return client.GetStatusCode(err)
	}
	return http.StatusOK
}

func (o operator) rotateRoot() {
	o.Helper()
	o.runCommand("authority rotate --dir "+o.Directory, 0)
	o.waitUntilPrinted("authority status", 0, "No member of these sites depends")
}

// blockWrites makes each replacement of the node's files outside its data directory fail, until unblock.
func (o operator) blockWrites(name string) (unblock func()) {
	paths := []string{o.getNodePath(name, config.KnownRostersFileName+".new"), o.getNodePath(name, config.ReceivedRenewalFileName+".new")}
	for _, path := range paths {
		apitest.WaitUntil(o.T, path+" is blocked", func() bool { return os.Mkdir(path, 0o700) == nil })
	}
	return func() {
		for _, path := range paths {
			o.requireNoError(os.Remove(path))
		}
	}
}

func (o operator) copyDirectory(source string) string {
	destination := o.TempDir()
	for _, name := range []string{fleet.AuthorityFileName, fleet.TLSAuthorityFileName, fleet.ClassesFileName} {
		data, err := os.ReadFile(filepath.Join(source, name))
		o.requireNoError(err)
		o.requireNoError(os.WriteFile(filepath.Join(destination, name), data, 0o600))
	}
	return destination
}

func TestRevocationNamesEachGatewayThatHasNotStoredIt(t *testing.T) {
	o := startOperator(t)
	revoke := "tokens revoke " + o.signUnrecordedToken("a") + " --api " + o.URLs[0]
	o.StopNode("s00-gateway-0002")
	unblock := o.blockWrites("s01-gateway-0001")
	o.runCommand(revoke, exitCodePending, "s00-gateway-0002", "s01-gateway-0001")
	unblock()
	o.runCommand("members remove s00-gateway-0002", 0)
	o.waitUntilPrinted(revoke, 0, "revoked the token")
}

func TestRevocationOfAnUnrecordedIDHasANote(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("tokens revoke "+strings.Repeat("a", 16), 0, "no recorded token has the ID")
}

func TestGatewayThatCannotWriteRefusesTheRetiredRoot(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.rotateRoot()
	unblock := o.blockWrites(singleSiteGateways[2])
	retire := "authority retire --api " + o.URLs[0] + " --dir " + o.Directory
	o.runCommand(retire, exitCodePending, "have not stored it", singleSiteGateways[2])
	apitest.WaitUntil(t, "the gateway refuses the root", func() bool { return o.GetDaemon(singleSiteGateways[2]).GetCredentials().Trust.FirstAccepted == 1 })
	if statusCode := o.fetchStatusCode(o.URLs[2], o.signUnrecordedToken("a")); statusCode != http.StatusUnauthorized {
		t.Errorf("a token of the retired root gets status %d, expected 401", statusCode)
	}
	unblock()
	o.waitUntilPrinted(retire, 0, "retired root 0")
}

func TestConcurrentlyUsedTokensOutlastTheirRoot(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.rotateRoot()
	var group sync.WaitGroup
	ids := strings.Fields("0 1 2 3 4 5 6 7")
	for _, id := range ids {
		group.Go(func() { o.fetchStatusCode(o.URLs[0], o.signUnrecordedToken(id)) })
	}
	group.Wait()
	for _, id := range ids {
		o.waitUntilPrinted("tokens list", 0, strings.Repeat(id, 16))
	}
}

func TestDirectoryDiscardsTheRootOfALostRotation(t *testing.T) {
	o := startOperator(t)
	loser := o.copyDirectory(o.Directory)
	rotated, err := o.Authority.Rotate()
	o.requireNoError(err)
	o.requireNoError(rotated.Save(loser))
	o.runCommand("authority delegate s01 --dir "+loser, cli.ExitCodeError, "no site has committed")

	site := roster.FindSite("s01", o.Rosters)
	issuer, err := (&fleet.Issuer{Authority: rotated, Rosters: o.Rosters}).Delegate(loser, site, 0)
	o.requireNoError(err)
	if err := o.Client.SetIssuer(t.Context(), "s01", client.IssuerUpdate{Issuer: issuer.Append(nil)}); client.GetStatusCode(err) != http.StatusConflict {
		t.Errorf("a new root for the second site has the error %v, expected status 409", err)
	}

	original := o.copyDirectory(o.Directory)
	o.runCommand("authority rotate --dir "+o.Directory, 0)
	o.runCommand("authority rotate --dir "+loser, cli.ExitCodeError, "has discarded its new root")
	if authority, err := fleet.LoadAuthority(loser); err != nil || !authority.Key.Equal(o.Authority.Key) || authority.Trust.IsRotating() {
		t.Errorf("the directory has root %d with the error %v, expected only the first root", authority.Trust.GetLatest(), err)
	}
	expected, _ := os.ReadFile(filepath.Join(original, fleet.TLSAuthorityFileName))
	if actual, _ := os.ReadFile(filepath.Join(loser, fleet.TLSAuthorityFileName)); !bytes.Equal(actual, expected) {
		t.Errorf("%s is\n%s\nexpected\n%s", fleet.TLSAuthorityFileName, actual, expected)
	}
}

// restoreAfterRetirement backs up s00, retires the first root, and restarts the gateways with only the files that the fleet directory has for them.
// It returns the command that restores the backup. If isOutdated, the files are those of the time of the backup.
func (o operator) restoreAfterRetirement(isOutdated bool) (restoreCommand string) {
	backupPath := filepath.Join(o.TempDir(), "s00.kwx")
	o.runCommand("sites backup s00 --output "+backupPath, 0)
	o.rotateRoot()
	o.waitUntilPrinted("authority retire --dir "+o.Directory, 0)
	o.reinstallGateways(isOutdated)
	return "sites recover s00 --accept-data-loss --from " + backupPath + " --dir " + o.Directory
}

func (o operator) reinstallGateways(isOutdated bool) {
	for _, name := range singleSiteGateways {
		o.StopNode(name)
	}
	for _, name := range singleSiteGateways {
		for _, fileName := range []string{config.DataDirectoryName, config.KnownRostersFileName, config.ReceivedRenewalFileName} {
			o.requireNoError(os.RemoveAll(o.getNodePath(name, fileName)))
		}
		if isOutdated {
			o.requireNoError(config.WriteRosters(o.getNodePath(name, config.RostersFileName), o.Rosters))
		}
		o.StartNode(name)
	}
}

func TestRestoreOnReinstalledGatewaysKeepsTheRetirement(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand(o.restoreAfterRetirement(false), 0, "began history 2")
	for _, url := range o.URLs {
		if statusCode := o.fetchStatusCode(url, o.signUnrecordedToken("a")); statusCode != http.StatusUnauthorized {
			t.Errorf("a token of the retired root gets status %d, expected 401", statusCode)
		}
	}
	o.runCommand("tokens create dock --action enroll --site s00 --class robot", 0)
}

func TestRestoreRefusesGatewaysThatAcceptARetiredRoot(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	joinCommand := "join " + o.URLs[0] + " --name r17 --dir " + t.TempDir() + " --token " + o.runCommand("tokens create dock --action enroll --site s00 --class robot", 0)
	restoreCommand := o.restoreAfterRetirement(true)
	o.runCommand(restoreCommand, cli.ExitCodeError, "accepts root 0", "members renew")

	o.runCommand("members renew "+strings.Join(singleSiteGateways, " ")+" --dir "+o.Directory, 0)
	for _, name := range singleSiteGateways {
		o.requireNoError(o.GetDaemon(name).ReloadCertificate())
	}
	t.Setenv(tokenVariable, o.runCommand("tokens create operator --action admin --dir "+o.Directory, 0))
	o.runCommand(restoreCommand, 0, "began history 2")
	o.waitUntilPrinted("authority status", 0, "is from the retired root 0")
	o.waitUntilPrinted(joinCommand, cli.ExitCodeError, "authority delegate s00")
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	o.runCommand(joinCommand, 0, "has joined")
}

func TestRestoreWithAnOfflineKeyRefusesGatewaysThatAcceptARetiredRoot(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	restoreCommand := o.restoreAfterRetirement(false)
	// This copy of the directory has the current rosters, and no key.
	directory := t.TempDir()
	rosters, err := fleet.ReadRosters(o.Directory)
	o.requireNoError(err)
	nodeDirectory := fleet.GetNodeDirectory(directory, singleSiteGateways[0])
	o.requireNoError(os.MkdirAll(nodeDirectory, 0o700))
	o.requireNoError(config.WriteRosters(filepath.Join(nodeDirectory, config.RostersFileName), rosters))
	o.reinstallGateways(true)
	o.runCommand(strings.Replace(restoreCommand, "--dir "+o.Directory, "--dir "+directory, 1), cli.ExitCodeError, "accepts root 0", "members renew")
}

func TestAdminTokenForOneSenderReachesNoOtherMessages(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	t.Setenv(tokenVariable, o.runCommand("tokens create maps --action admin --sender s00/maps --dir "+o.Directory, 0))
	for _, commandLine := range []string{
		"sites backup s00 --output " + filepath.Join(t.TempDir(), "s00.kwx"), "sites recover s00 --accept-data-loss",
		"tokens create dock --action enroll --site s00 --class robot", "tokens revoke " + strings.Repeat("a", 16),
	} {
		o.runCommand(commandLine, cli.ExitCodeError, "is limited to the senders")
	}
}

func TestTokenForOneSiteReadsNoSelectorWithOtherNames(t *testing.T) {
	o := startOperator(t)
	o.runCommand("publish - --sender s00/a --to name=s00-robot-0000", 0)
	o.runCommand("publish - --sender s00/a --to class=robot --require name=s01-robot-0000", 0)
	o.runCommand("publish - --sender s00/a --to name=s01-robot-0000", 0)
	path, _ := writeMapFile(t, "aisle 7;")
	o.runCommand("artifacts put s00/map v1 "+path, 0)
	o.runCommand("artifacts assign s00/map v1 --to name=s01-robot-0000", 0)
	t.Setenv(tokenVariable, o.runCommand("tokens create reader --action read --site s00 --dir "+o.Directory, 0))
	for _, commandLine := range []string{"events --kind all --json", "audit export"} {
		if output := o.runCommand(commandLine, 0, `"to":"name=s00-robot-0000"`, `"to":"(redacted)"`, `to \"(redacted)\"`); strings.Contains(output, "s01-robot") {
			t.Errorf("kernwick %s names a member of s01", commandLine)
		}
	}
}

func TestGatewayThatReturnsAfterARestoreRepeatsTheUseOfAJoinToken(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	backupPath, returning := filepath.Join(t.TempDir(), "s00.kwx"), singleSiteGateways[2]
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	joinCommand := "join " + o.URLs[0] + " --token " + o.runCommand("tokens create dock --action enroll --site s00 --class robot", 0)
	o.runCommand("sites backup s00 --output "+backupPath, 0)
	o.runCommand(joinCommand+" --name r17 --dir "+t.TempDir(), 0)
	apitest.WaitUntil(t, returning+" has saved the use", func() bool {
		saved, err := config.ReadRosters(o.getNodePath(returning, config.KnownRostersFileName))
		return err == nil && len(saved[0].ListRemovals().Uses) == 1
	})
	for _, name := range singleSiteGateways {
		o.StopNode(name)
		o.requireNoError(os.RemoveAll(o.getNodePath(name, config.DataDirectoryName)))
	}
	for _, name := range singleSiteGateways[:2] {
		o.requireNoError(os.Remove(o.getNodePath(name, config.KnownRostersFileName)))
		o.StartNode(name)
	}
	o.runCommand("sites recover s00 --accept-data-loss --from "+backupPath+" --dir "+o.Directory, 0)
	o.waitUntilPrinted("tokens list", 0, "0/1")
	o.StartNode(returning)
	o.waitUntilPrinted("tokens list --api "+o.URLs[0], 0, "1/1")
	o.runCommand(joinCommand+" --name r18 --dir "+t.TempDir(), cli.ExitCodeError, "used up")
}
