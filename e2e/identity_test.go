package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

const identityFleetFile = `
limits: {robot_classes: [robot]}
classes: {robot: {%s}, mast: {relay: true, formats: [1, 2], rate: 50Mbit, buffer: 1MiB}}
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q, api: %q}, {address: %q}, {address: %q}]
    devices: [{class: robot, zone: storage, count: 2}, {name: mast, class: mast, address: %q}]
  - name: antwerp
    gateways: [{address: %q}]
`

const (
	antwerpGateway = "antwerp-gateway-0000"
	closeAsDoor    = "kernwick zones close rotterdam/storage --payload closure --holder load --wait 30s --token $DOOR"
	// createJoinToken precedes a name.
	createJoinToken = "kernwick tokens create --action enroll --site rotterdam --class robot "
)

// identityTest has two sites. Only gateway0 uses HTTPS, and robot1 runs a release if -upgrade-from names one.
type identityTest struct {
	*upgradeTest
	secureURL, plainURL, antwerpURL string
}

func startIdentityTest(t *testing.T) *identityTest {
	testtier.SkipUnlessFull(t)
	i := &identityTest{upgradeTest: &upgradeTest{shell: installBinary(t)}}
	secure, plain, antwerp := i.reserveAddress(), i.reserveAddress(), i.reserveAddress()
	public, robotClass := strings.Replace(secure, "127.0.0.1", "192.0.2.10", 1), "zone_state: true"
	if isFirstRelease() {
		robotClass = ""
	}
	i.writeFile("fleet.yaml", fmt.Sprintf(identityFleetFile, robotClass, secure, public, plain, i.reserveAddress(), i.reserveAddress(), antwerp))
	i.runCommandLine(fmt.Sprintf("kernwick init fleet.yaml --dir fleet; sed -i s/%s/%s/ fleet/nodes/%s/node.yaml", public, secure, gateway0))
	i.secureURL, i.plainURL, i.antwerpURL = "https://"+secure, "http://"+plain, "http://"+antwerp
	i.exportVariable("KERNWICK_API", i.plainURL)
	i.exportVariable("KERNWICK_TOKEN", i.runCommandLine("cat fleet/admin.token"))
	i.deployNodes(gateway0, gateway1, gateway2, antwerpGateway, "mast", robot0)
	if *releasedRevision == "" {
		i.deployNodes(robot1)
	} else {
		i.buildRelease()
		i.runCommandLine("cp -r fleet/nodes/" + robot1 + " machines/")
		i.startReleasedNode(robot1)
	}
	i.runCommandLine("kernwick sites start --dir fleet; kernwick sites settings rotterdam --positions-never-lapse; echo closed >closure")
	i.waitUntilReady(robot0, robot1, antwerpGateway)
	return i
}

func formatJoinCommand(gatewayURL, tokenVariable, name string) string {
	return fmt.Sprintf("kernwick join %s --token $%s --name %s --dir machines/%[3]s", gatewayURL, tokenVariable, name)
}

func (i *identityTest) closeStorage(expectedText string) {
	i.Helper()
	i.runCommandLine("kernwick zones close rotterdam/storage --payload closure --holder door --wait 30s", expectedText)
}

func TestDevicesJoinWithoutTheRootKey(t *testing.T) {
	i := startIdentityTest(t)
	i.runExpecting(exitCodeError, createJoinToken+"early", "authority delegate rotterdam")
	i.runExpecting(exitCodeError, "kernwick authority delegate rotterdm --dir fleet", `"rotterdm" is not a site`)
	i.runExpecting(exitCodeError, "kernwick tokens create typo --action read --site rotterdm --dir fleet", `"rotterdm" is not a site`)
	i.runExpecting(exitCodeError, "KERNWICK_API= kernwick tokens create typo --action read --site rotterdm --dir fleet", `"rotterdm" is not a site`)
	i.runCommandLine("kernwick authority delegate --all --dir fleet")
	i.exportVariable("OTHER_ADMIN", i.runCommandLine("kernwick tokens create other-team --action admin --site antwerp --dir fleet"))
	i.exportVariable("KERNWICK_TOKEN", i.runCommandLine("kernwick tokens create team --action admin --site rotterdam --dir fleet"))
	i.runCommandLine("rm fleet/authority.key")

	i.exportVariable("DOCK", i.runCommandLine(createJoinToken+"dock --uses 2"))
	i.runCommandLine(formatJoinCommand(i.secureURL, "DOCK", "r17"), "has joined site rotterdam", "members approve r17")
	i.runCommandLine("stat -c %a machines/r17/credentials.pem; test ! -e machines/r17/pending.key", "600")
	i.runExpecting(exitCodeError, formatJoinCommand(i.secureURL, "DOCK", "r17"), "never overwritten")
	i.checkApproval()
	i.joinAfterALostAnswer()
	i.checkRefusedTokens()
	list := i.runCommandLine("kernwick tokens list", "used", "2/2", "revoked", "team")
	if strings.Contains(list, "other-team") {
		t.Errorf("a site's administrator sees the token of another site:\n%s", list)
	}
	i.runCommandLine("kernwick audit export --site rotterdam", `"kind":"authority"`, `"kind":"token"`, `"kind":"certificate"`, `"joined"`, `"approved"`)
	i.runCommandLine("curl -sS "+i.plainURL+"/metrics", "kernwick_token_expiry_timestamp_seconds", "kernwick_issuer_key_holders 3")
	i.waitUntilPrinted("curl -sS "+i.plainURL+"/metrics", `kernwick_certificate_expiry_timestamp_seconds{certificate="earliest_member"}`)
}

func (i *identityTest) checkApproval() {
	i.startNode("r17")
	i.runCommandLine("kernwick publish closure --sender rotterdam/notices --to site=rotterdam,name=r17 --wait 30s", "complete")
	i.closeStorage("none of the 2 robots")
	i.runCommandLine("kernwick members move r17 --zone packing")
	i.runExpecting(exitCodeError, "kernwick members unpark r17", "members approve")
	i.runCommandLine("kernwick publish closure --sender rotterdam/notices --to site=rotterdam,name=r17 --wait 30s", "complete")
	i.runCommandLine(formatHealthCommand("r17"), `"ready":false`)
	i.runCommandLine("kernwick members approve r17", "is not parked")
	i.waitUntilReady("r17")
	i.stopCommand("r17", syscall.SIGKILL)
	i.startNode("r17")
	i.waitUntilReady("r17")
}

// joinAfterALostAnswer makes the token's last use through a proxy that discards every answer, and repeats it through another site.
func (i *identityTest) joinAfterALostAnswer() {
	target, err := url.Parse(i.plainURL)
	i.requireSuccess(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	i.waitUntilPrinted(formatJoinCommand(proxy.URL, "DOCK", "r18")+" --timeout 1s 2>&1 | grep 'repeat the command' || true; kernwick tokens list", "repeat the command", "2/2")
	i.runCommandLine(formatJoinCommand(i.antwerpURL, "DOCK", "r18"), "has joined")
	i.runCommandLine("kernwick members approve r18", "never had a lease or a position")
}

func (i *identityTest) checkRefusedTokens() {
	i.runExpecting(exitCodeError, formatJoinCommand(i.plainURL, "DOCK", "intruder"), "used up")
	i.exportVariable("SPARE", i.runCommandLine(createJoinToken+"spare"))
	i.runExpecting(exitCodeError, formatJoinCommand(i.plainURL, "SPARE", robot0)+".copy", "already belongs")
	i.runExpecting(exitCodeError, "kernwick members list --token $SPARE", "403")
	i.runExpecting(exitCodeError, formatJoinCommand(i.plainURL, "{SPARE%.*}.${DOCK##*.}", "intruder"), "unknown to this fleet")
	i.runExpecting(exitCodeUsage, formatJoinCommand(i.plainURL, "KERNWICK_TOKEN", "intruder"), "not a join token")
	i.runCommandLine(`curl -sS -H "Authorization: Bearer $SPARE" -d {} `+i.antwerpURL+"/v1/sites/antwerp/join", `"status":403`)
	foreign := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { i.Error("a foreign server has got the token") }))
	defer foreign.Close()
	i.runExpecting(exitCodeError, formatJoinCommand(foreign.URL, "SPARE", "intruder"), "not that of a gateway of the token's fleet")
	i.runExpecting(exitCodeError, "kernwick tokens revoke $SPARE --token $OTHER_ADMIN", "403")
	i.runCommandLine("kernwick tokens revoke $SPARE")
	i.runExpecting(exitCodeError, formatJoinCommand(i.plainURL, "SPARE", "intruder"), "is revoked")

	i.exportVariable("SHORT", i.runCommandLine(createJoinToken+"short --lifetime 1s"))
	i.waitUntilPrinted("kernwick tokens list | grep short", "expired")
	i.runExpecting(exitCodeError, formatJoinCommand(i.plainURL, "SHORT", "intruder"), "expired")
	i.runExpecting(exitCodeError, createJoinToken+"foreign --token $OTHER_ADMIN", "403")
	for _, class := range []string{"gateway", "mast"} {
		i.runExpecting(exitCodeError, "kernwick tokens create relay --action enroll --site rotterdam --class "+class, "a relay or gateway cannot")
	}
	i.runExpecting(1, "kernwick members list | grep intruder")
}

// signWithIssuer gives the named node a certificate from the issuer that gateway holds.
func (i *identityTest) signWithIssuer(name, gateway string) {
	rosters, err := config.DecodeRosters([]byte(i.runCommandLine(`curl -sS -H "Authorization: Bearer $KERNWICK_TOKEN" ` + i.plainURL + "/v1/rosters")))
	i.requireSuccess(err)
	holder, err := config.Load(filepath.Join(i.directory, "machines", gateway))
	i.requireSuccess(err)
	issuer := roster.FindSite(holder.Credentials.Certificate.Site, rosters).Issuer
	key, err := fleet.OpenIssuerKey(issuer, issuer.SealedKeys[0], holder.Credentials.PrivateKey)
	i.requireSuccess(err)
	node, err := config.Load(filepath.Join(i.directory, "machines", name))
	i.requireSuccess(err)
	node.Credentials.Certificate.Sign(key)
	i.writeFile("machines/"+name+"/credentials.pem", string(config.EncodeCredentials(&node.Credentials)))
}

func TestIssuerOfAnotherSiteAdmitsNobody(t *testing.T) {
	i := startIdentityTest(t)
	i.runCommandLine("kernwick authority delegate --all --dir fleet; kernwick members enroll r17 --site rotterdam --class scanner --dir fleet --output-directory machines/r17")
	i.signWithIssuer("r17", antwerpGateway)
	i.startNode("r17")
	i.waitUntilPrinted(formatHealthCommand("r17"), "not signed by this fleet's authority", `"ready":false`)
	i.stopCommand("r17", syscall.SIGTERM)
	i.signWithIssuer("r17", gateway0)
	i.startNode("r17")
	i.waitUntilReady("r17")
}

func TestCertificateIsRenewedOverTheLinks(t *testing.T) {
	i := startIdentityTest(t)
	i.runCommandLine("kernwick members enroll short --site rotterdam --class scanner --dir fleet --lifetime 1h")
	i.deployNodes("short")
	i.runCommandLine("kernwick authority delegate rotterdam --dir fleet --lifetime 2400h")
	i.waitUntilLogged("short", "adopted a renewed certificate")
	i.waitUntilPrinted(`kernwick authority status --json | jq '.sites[1].first_expires_at | fromdate > now + 99 * 86400'`, "true")
	i.runCommandLine("test ! -e machines/" + robot0 + "/renewed.pem")
}

// keepClosing closes the zone again and again. Each closure must become clear, and stop returns how many did.
func (i *identityTest) keepClosing() (stop func() int64) {
	// The test changes its environment meanwhile.
	door := &shell{TB: i.TB, directory: i.directory, environment: slices.Clone(i.environment)}
	ctx, cancel := context.WithCancel(i.Context())
	var group sync.WaitGroup
	var clearCount atomic.Int64
	group.Go(func() {
		for ctx.Err() == nil {
			if _, printed, exitCode := door.executeCommandLine(closeAsDoor); exitCode != 0 {
				i.Errorf("a closure has not become clear: %s", printed)
				return
			}
			clearCount.Add(1)
		}
	})
	stop = func() int64 {
		cancel()
		group.Wait()
		return clearCount.Load()
	}
	i.Cleanup(func() { stop() })
	return stop
}

func TestRootIsRotatedUnderClosures(t *testing.T) {
	i := startIdentityTest(t)
	i.runCommandLine("cp -r fleet leaked; kernwick members enroll away --site rotterdam --class scanner --dir fleet")
	i.exportVariable("UNUSED", i.runCommandLine("KERNWICK_API= kernwick tokens create unused --action read --dir fleet"))
	i.exportVariable("DOOR", i.runCommandLine("KERNWICK_API= kernwick tokens create door --action zone --dir fleet"))
	fleetID := i.runCommandLine(formatHealthCommand(robot0) + " | jq .fleet")
	i.runExpecting(exitCodeError, "kernwick authority retire --dir fleet", "no former root")
	i.runExpecting(exitCodeError, "flock fleet kernwick authority rotate --dir fleet", "another `kernwick authority`")
	// The site with the closures has no issuer before the rotation.
	i.runCommandLine("kernwick authority delegate antwerp --dir fleet")
	i.exportVariable("EARLY", i.runCommandLine(strings.Replace(createJoinToken, "rotterdam", "antwerp", 1)+"early"))
	stopClosing := i.keepClosing()

	i.runCommandLine("kernwick authority rotate --dir fleet", "root 1")
	i.runCommandLine("kernwick authority rotate --dir fleet", "root 1")
	i.runExpecting(exitCodeError, "kernwick authority rotate --dir leaked", "the fleet has root 1")
	i.runExpecting(exitCodeError, "kernwick authority retire --dir fleet", "rotterdam/away")
	i.runCommandLine("kernwick authority status", "not_seen")
	i.deployNodes("away")
	i.exportVariable("DOCK", i.runCommandLine(createJoinToken+"dock --uses 2"))
	i.runCommandLine(formatJoinCommand(i.secureURL, "DOCK", "r17"))
	i.startNode("r17")
	if *releasedRevision != "" {
		i.replaceCredentialsOfTheReleasedRobot(stopClosing)
		stopClosing = i.keepClosing()
	}
	i.waitUntilPrinted("kernwick authority status", "No member of these sites depends")
	i.runCommandLine("kernwick authority retire --dir fleet", "retired root 0")
	for _, name := range []string{gateway0, gateway1, gateway2, antwerpGateway, "mast", robot0, "away", "r17"} {
		i.waitUntilLogged(name, `"first_accepted_root":1`)
	}
	i.closeStorage("none of the 2 robots")
	t.Logf("%d closures became clear", stopClosing())

	i.checkRetiredRoot()
	i.checkRestartsAfterTheRetirement()
	i.runCommandLine(formatHealthCommand(robot0), strings.TrimSpace(fleetID))
}

// replaceCredentialsOfTheReleasedRobot first shows that it works with its former root, also on new links.
func (i *identityTest) replaceCredentialsOfTheReleasedRobot(stopClosing func() int64) {
	i.waitUntilPrinted(`kernwick authority status --json | jq -c '[.sites[].dependents[]?]'`, `[{"name":"`+robot1+`","role":"leaf","cause":"cannot_renew"}]`)
	i.runExpecting(exitCodeError, "kernwick authority retire --dir fleet", robot1)
	i.Logf("%d closures became clear with the released robot", stopClosing())
	i.stopCommand(robot1, syscall.SIGTERM)
	i.startReleasedNode(robot1)
	i.waitUntilReady(robot1)
	i.stopCommand(robot1, syscall.SIGTERM)
	i.runCommandLine(fmt.Sprintf("kernwick members remove %s --off-site; rm -r machines/%[1]s; "+
		"kernwick members enroll %[1]s --site rotterdam --class robot --zone storage --dir fleet --output-directory machines/%[1]s", robot1))
	i.startReleasedNode(robot1)
	i.waitUntilReady(robot1)
}

func (i *identityTest) checkRetiredRoot() {
	i.exportVariable("FORGED", i.runCommandLine("KERNWICK_API= kernwick tokens create forged --action admin --dir leaked"))
	for _, variable := range []string{"$FORGED", "$UNUSED"} {
		i.runExpecting(exitCodeError, "kernwick sites --token "+variable, "401")
	}
	i.stopCommand("away", syscall.SIGTERM)
	i.runCommandLine("rm machines/away/renewed.pem")
	i.startNode("away")
	i.runExpecting(exitCodePending, "kernwick publish closure --sender rotterdam/notices --to name=away --wait 2s")
	i.runCommandLine("kernwick members renew away " + gateway0 + " --dir fleet; cp fleet/nodes/away/certificate.pem machines/away/")
	i.signalCommand("away", syscall.SIGHUP)
	i.runCommandLine("kernwick publish closure --sender rotterdam/notices --to name=away --wait 30s")

	i.runCommandLine("cp fleet/nodes/" + gateway0 + "/tls-certificate.pem machines/" + gateway0)
	i.waitUntilPrinted("kernwick sites --ca leaked/tls-ca.pem --timeout 1s --api "+i.secureURL+" 2>&1", "unknown authority")
	i.runCommandLine("kernwick sites --ca fleet/tls-ca.pem --api " + i.secureURL)
	i.runCommandLine(formatJoinCommand(i.secureURL, "DOCK", "r18"), "has joined")
	// This token pins only the retired TLS authority.
	i.runCommandLine(formatJoinCommand(i.secureURL, "EARLY", "r19"), "has joined")
}

func (i *identityTest) checkRestartsAfterTheRetirement() {
	names := []string{gateway0, gateway1, gateway2, antwerpGateway, "mast", robot0}
	for _, name := range names {
		i.stopCommand(name, syscall.SIGKILL)
	}
	for _, name := range names {
		i.startNode(name)
	}
	i.waitUntilReady(gateway1, antwerpGateway)
	i.runCommandLine("kernwick members move " + robot0 + " --zone storage; kernwick members move " + robot1 + " --zone storage")
	i.runCommandLine(closeAsDoor, "none of the 2 robots")
	i.runCommandLine("kernwick authority rotate --dir fleet", "root 2")
	i.waitUntilLogged(robot0, `"root":2`)
}
