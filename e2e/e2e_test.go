package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

const (
	gateway0, gateway1, gateway2 = "rotterdam-gateway-0000", "rotterdam-gateway-0001", "rotterdam-gateway-0002"
	robot0, robot1, scanner      = "rotterdam-robot-0000", "rotterdam-robot-0001", "handheld-17"

	publishClosure = "kernwick publish closure.json --sender rotterdam/closures --priority safety --subject storage " +
		"--to site=rotterdam,class=robot --require zone=storage"
	publishNotice = "kernwick publish closure.json --sender rotterdam/notices --to "
	curl          = `curl -sS --cacert fleet/tls-ca.pem `

	// offlineSiteCount brings the first fleet to 60 sites. Their gateways never start.
	offlineSiteCount = 59

	exitCodeError, exitCodeUsage, exitCodePending = 1, 2, 3
)

// operator changes one fleet, step by step.
type operator struct {
	*shell
	// secureURL is the API of gateway0, which uses HTTPS. plainURL is that of gateway1.
	secureURL, plainURL string
}

func TestOperateAFleetWithTheInstalledBinary(t *testing.T) {
	testtier.SkipUnlessFull(t)
	for _, program := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "true" {
			t.Fatal(err)
		} else if err != nil {
			t.Skip(err)
		}
	}
	o := &operator{shell: installBinary(t)}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"follow the quick start", o.followQuickStart},
		{"create and start a fleet", o.startFleet},
		{"enroll two devices with short certificates", o.enrollShortLivedDevices},
		{"find a stuck robot", o.findStuckRobot},
		{"investigate an incident", o.investigateIncident},
		{"scope and revoke tokens", o.checkTokens},
		{"enroll a device with its own key", o.enrollWithDeviceKey},
		{"remove a stolen scanner", o.removeStolenScanner},
		{"add a 61st site", o.addSite},
		{"enroll one name in two sites", o.enrollOneNameTwice},
		{"let a certificate expire", o.checkExpiry},
		{"renew the certificates of a site", o.renewSite},
		{"read the metrics", o.checkMetrics},
		{"replace a dead gateway", o.replaceGateway},
		{"look for exposed secrets", o.checkSecrets},
	} {
		startedAt := time.Now()
		step.run()
		t.Logf("STEP %s: %s", step.name, time.Since(startedAt).Round(time.Millisecond))
	}
}

// synchronousKill makes `kill -STOP PID` wait for its effect. Linux gives the signal to one
// thread, and the others run on for as long as that one waits for a disk or a processor.
const synchronousKill = `kill() {
	builtin kill "$@"
	while [ "$1" = -STOP ] && grep -h ^State /proc/$2/task/*/status | grep -qv stopped; do sleep 0.01; done
}
`

// readCommands returns the shell blocks of a page of the manual.
func (s *shell) readCommands(path string) (blocks []string) {
	page, err := os.ReadFile("../docs/" + path)
	s.requireSuccess(err)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// followQuickStart runs the page's commands as they are written, except for the installation and the ports.
// Those of the page for senders run before the last block, which stops the fleet.
func (o *operator) followQuickStart() {
	blocks := o.readCommands("start/quick-start.md")
	blocks = slices.Insert(blocks, len(blocks)-1, o.readCommands("integrate/senders.md")...)
	script := synchronousKill + "mkdir quick-start; cd quick-start; trap 'builtin kill -KILL $(jobs -p) 2>/dev/null || true' EXIT\n"
	script += strings.Join(blocks, "")
	replacer := strings.NewReplacer("go install ./cmd/kernwick", "",
		"127.0.0.1:7401", o.reserveAddress(), "127.0.0.1:7402", o.reserveAddress(), "127.0.0.1:7403", o.reserveAddress())
	o.runCommandLine(replacer.Replace(script)+"wait", "clear: none of the 2 robots", `"closed":["storage"]`, "released: ",
		"NOT clear: 1 blocking", "complete: delivered to 2 of 2", "zone_clear_end", "complete: wave 2 of 2", "pending: 2 of 3 devices", "complete: 3 of 3 devices", "kernwick.artifact.rotterdam.map",
		`data: {"zone":"storage","clear":true`, "\n{}\n", `"sender":"rotterdam/orders","sequence":2,"outcome":"complete"`, `"updated":2`)
}

// describeOfflineSites binds the gateways' addresses, so that datagrams to them reach no other program.
func (o *operator) describeOfflineSites() string {
	var text strings.Builder
	for index := range offlineSiteCount {
		var gateways []string
		for range 3 {
			socket, err := net.ListenPacket("udp", "127.0.0.1:0")
			o.requireSuccess(err)
			o.Cleanup(func() { _ = socket.Close() })
			gateways = append(gateways, fmt.Sprintf("{address: %q}", socket.LocalAddr()))
		}
		fmt.Fprintf(&text, "  - {name: s%02d, gateways: [%s]}\n", index, strings.Join(gateways, ", "))
	}
	return text.String()
}

func (o *operator) startFleet() {
	o.runCommandLine("kernwick version", "kernwick ", "linux/")
	o.runCommandLine("kernwick completion bash | bash -n")
	address0, address1 := o.reserveAddress(), o.reserveAddress()
	publicAddress := strings.Replace(address0, "127.0.0.1", "192.0.2.10", 1)
	o.writeFile("closure.json", `{"closed": "storage"}`)
	o.writeFile("devices.csv", "\ufeffDevice list\r\n\r\nName;Class;Site\r\n"+scanner+";Scanner;Rotterdam\r\n")
	o.writeFile("fleet.yaml", fmt.Sprintf(`device_files: [devices.csv]
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q, api: %q}, {address: %q}, {address: %q}]
    devices: [{class: robot, count: 2, zone: storage}]
`, address0, publicAddress, address1, o.reserveAddress())+o.describeOfflineSites())
	o.runCommandLine("umask 000; kernwick init fleet.yaml --dir fleet", "sites: 60", "KERNWICK_CA")
	o.runExpecting(exitCodeError, "kernwick init fleet.yaml --dir fleet", "never overwritten")

	// An API off loopback needs TLS. The test then serves that configuration on loopback.
	o.runCommandLine("grep -v tls_ fleet/nodes/" + gateway0 + "/node.yaml >fleet/nodes/" + gateway0 + "/plain.yaml")
	o.runExpecting(exitCodeError, "kernwick node --config fleet/nodes/"+gateway0+"/plain.yaml", "needs tls_certificate")
	o.runCommandLine(fmt.Sprintf("sed -i s/%s/%s/ fleet/nodes/%s/node.yaml", publicAddress, address0, gateway0))

	o.deployNodes(gateway0, gateway1, gateway2, robot0, robot1, scanner)
	o.secureURL, o.plainURL = "https://"+address0, "http://"+address1
	o.exportVariable("KERNWICK_API", o.secureURL)
	o.exportVariable("KERNWICK_TOKEN", o.runCommandLine("cat fleet/admin.token"))
	o.waitUntilPrinted("kernwick sites --ca fleet/tls-ca.pem | grep ^rotterdam:", "kernwick sites start rotterdam")
	o.runCommandLine("kernwick sites start rotterdam --dir fleet --ca fleet/tls-ca.pem", "started the ledgers of rotterdam")
	o.runExpecting(exitCodeError, "kernwick sites start rotterdam --dir fleet --ca fleet/tls-ca.pem", "has had a history")
	o.waitUntilReady(gateway0, gateway1, gateway2, robot0, robot1, scanner)
	o.runExpecting(exitCodeError, "kernwick members list", "tls-ca.pem")
	o.exportVariable("KERNWICK_CA", "fleet/tls-ca.pem")
	o.waitUntilPrinted("kernwick sites | grep rotterdam", "yes", "3/3")
	o.runCommandLine("kernwick sites settings rotterdam --positions-never-lapse")
}

func (o *operator) publishMessage(commandLine string, expectedCode int) (id string) {
	o.Helper()
	return decodeOutput[client.Status](o.shell, o.runExpecting(expectedCode, commandLine+" --json")).ID
}

func (o *operator) findStuckRobot() {
	id := o.publishMessage(publishClosure, 0)
	o.runCommandLine("kernwick clearance "+id+" --zone storage --wait 30s", "clear: none of the 2 robots")
	o.runCommandLine("kernwick receive --config machines/" + robot0 + "/node.yaml --output-directory inbox --count 1; cmp closure.json inbox/*")

	fleettest.PauseProcess(o, o.processes[robot1].command.Process.Pid)
	id = o.publishMessage(publishClosure+" --wait 500ms", exitCodePending)
	o.waitUntilPrinted("kernwick status "+id, robot1, "unreachable", " ago")
	o.runExpecting(exitCodePending, "kernwick clearance "+id+" --zone storage", "NOT clear", robot1)
	o.runCommandLine("kernwick members immobilize " + robot1 + " --for 2h --reason 'battery removed'")
	o.runCommandLine("kernwick clearance "+id+" --zone storage", "battery removed")
	o.runCommandLine("kernwick members immobilize " + robot1 + " --withdraw")
	o.signalCommand(robot1, syscall.SIGCONT)
	o.runCommandLine("kernwick status "+id+" --wait 30s", "complete")
	o.runCommandLine("kernwick clearance "+id+" --zone storage --wait 30s", "clear: none")
	o.exportVariable("ID", id)
}

// investigateIncident reads what findStuckRobot did. The zone was first clear while robot1 was immobilized.
func (o *operator) investigateIncident() {
	o.runCommandLine("kernwick audit explain $ID", robot0, robot1, "immobilized", "admin")
	o.runCommandLine("kernwick audit export --site rotterdam --since 24h --format csv", "publish", "clearance", "battery removed")
	o.runCommandLine(curl+"--fail --location "+o.secureURL, "<title>Kernwick</title>")
}

func (o *operator) checkTokens() {
	o.exportVariable("DOOR", o.runCommandLine("kernwick tokens create door-7 --dir fleet --action publish --site rotterdam --sender rotterdam/closures"))
	o.exportVariable("VIEWER", o.runCommandLine("kernwick tokens create viewer --dir fleet --action read"))
	id := o.publishMessage("KERNWICK_TOKEN=$DOOR "+publishClosure, 0)
	o.runExpecting(exitCodeError, "KERNWICK_TOKEN=$DOOR "+publishNotice+"site=rotterdam", "outside the senders")
	o.runExpecting(exitCodeError, "KERNWICK_TOKEN=$DOOR "+strings.Replace(publishClosure, "site=rotterdam,", "", 1), "outside the sites")
	o.runExpecting(exitCodeError, "KERNWICK_TOKEN=$VIEWER "+publishClosure, "needs one of [publish]")
	o.runExpecting(exitCodeError, "KERNWICK_TOKEN=$VIEWER kernwick members move "+robot0+" --zone packing", "needs one of [position]")

	// The stream is open on another gateway than the one that takes the revocation.
	o.startCommand("watch", "env KERNWICK_TOKEN=$VIEWER kernwick clearance "+id+" --zone storage --watch --api "+o.plainURL)
	o.waitUntilLogged("watch", "clear: none")
	o.runExpecting(exitCodePending, "kernwick tokens revoke $VIEWER", "may still accept it", "s00")
	if exitCode := o.waitForExit("watch"); exitCode != exitCodeError || !containsAll(o.readLog("watch"), []string{"NOT clear", "is revoked"}) {
		o.Fatalf("the watch exited with code %d, expected it to end as not clear and revoked:\n%s", exitCode, o.readLog("watch"))
	}
	o.runExpecting(exitCodeError, "KERNWICK_TOKEN=$VIEWER kernwick status "+id, "is revoked")
}

func (o *operator) enrollWithDeviceKey() {
	o.exportVariable("KEY", o.runCommandLine("kernwick members keygen device.key"))
	o.runCommandLine("kernwick members enroll r17 --site rotterdam --class robot --zone packing --dir fleet --public-key $KEY")
	o.runExpecting(1, "grep -r PRIVATE fleet/nodes/r17")
	o.runCommandLine("cp -r fleet/nodes/r17 machines/; cat device.key >>machines/r17/credentials.pem")
	o.startNode("r17")
	o.publishMessage(publishNotice+"site=rotterdam,name=r17", 0)
	// The other sites have never answered, so they may have enrolled this name too.
	o.runExpecting(exitCodePending, publishNotice+"name=r17 --wait 0", "Unverified sites: s00, s01")
}

func (o *operator) removeStolenScanner() {
	o.runCommandLine("kernwick members remove " + scanner)
	o.waitUntilPrinted(formatHealthCommand(scanner), "was removed from site rotterdam")
	o.runCommandLine("kernwick members enroll " + scanner + " --site rotterdam --class scanner --dir fleet --output-directory machines/replacement")
	o.stopCommand(scanner, syscall.SIGTERM)
	o.startNode(scanner)
	o.waitUntilPrinted(formatHealthCommand(scanner), "was removed from site rotterdam", `"ready":false`)
	id := o.publishMessage(publishNotice+"site=rotterdam,name="+scanner+" --wait 1s", exitCodePending)
	o.startNode("replacement")
	o.runCommandLine("kernwick status "+id+" --wait 30s", "complete")
	o.runCommandLine(formatHealthCommand(scanner), `"ready":false`)
	o.stopCommand(scanner, syscall.SIGTERM)
}

func (o *operator) addSite() {
	o.writeFile("antwerp.yaml", fmt.Sprintf(`sites:
  - name: antwerp
    zones: [dock]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{name: tugger-01, class: robot, zone: dock}]
`, o.reserveAddress(), o.reserveAddress(), o.reserveAddress()))
	o.runCommandLine("kernwick sites add antwerp antwerp.yaml --dir fleet")
	o.deployNodes("antwerp-gateway-0000", "antwerp-gateway-0001", "antwerp-gateway-0002", "tugger-01")
	o.runCommandLine("kernwick sites start antwerp --dir fleet")
	o.waitUntilReady("tugger-01")
	for _, site := range []string{"rotterdam", "antwerp"} {
		publish := "kernwick publish closure.json --to class=robot --sender " + site + "/notices"
		o.runCommandLine(publish+" --require 'site in (rotterdam,antwerp)'", "complete", "4 of 4 required", "4 of 4 targets")
		// The other sites have never answered, so they may have enrolled robots.
		o.runExpecting(exitCodePending, publish+" --wait 1s", "Unverified sites: s00, s01")
	}
	o.runCommandLine(curl+o.secureURL+"/metrics", "kernwick_sites 61\n")
}

func (o *operator) enrollOneNameTwice() {
	for _, site := range []string{"rotterdam", "antwerp"} {
		o.startCommand("enroll-"+site, fmt.Sprintf("kernwick members enroll twin --site %s --class scanner --dir fleet --output-directory twin-%[1]s", site))
	}
	successCount := 0
	for _, site := range []string{"rotterdam", "antwerp"} {
		if o.waitForExit("enroll-"+site) == 0 {
			successCount++
		}
	}
	list := decodeOutput[client.MemberList](o.shell, o.runCommandLine("kernwick members list -l 'name=twin,site in (rotterdam,antwerp)' --json"))
	if successCount > 1 || len(list.Members) != successCount {
		o.Fatalf("%d enrollments succeeded, and the members are %+v", successCount, list.Members)
	}
}

// enrollShortLivedDevices renews one of two certificates that expire during the following steps.
func (o *operator) enrollShortLivedDevices() {
	for _, name := range []string{"renewed", "forgotten"} {
		o.runCommandLine("kernwick members enroll " + name + " --site rotterdam --class scanner --dir fleet --lifetime 20s")
		o.deployNodes(name)
		o.waitUntilReady(name)
		o.waitUntilLogged(name, "expires within 30 days")
	}
	o.runCommandLine("kernwick members renew renewed --dir fleet")
	o.runCommandLine("cp fleet/nodes/renewed/certificate.pem machines/renewed/; cp fleet/nodes/renewed/certificate.pem machines/forgotten/")
	o.signalCommand("renewed", syscall.SIGHUP)
	o.signalCommand("forgotten", syscall.SIGHUP)
	o.waitUntilLogged("renewed", "adopted a renewed certificate")
	o.waitUntilLogged("forgotten", "cannot use the renewed certificate", "it is for renewed")
}

func (o *operator) checkExpiry() {
	o.waitUntilPrinted(formatHealthCommand("forgotten"), "authentication failed: certificate of forgotten expired")
	id := o.publishMessage(publishNotice+"'site=rotterdam,name in (renewed,forgotten)' --wait 1s", exitCodePending)
	o.waitUntilPrinted("kernwick status "+id, "delivered to 1 of 2", "forgotten", "unreachable")
	o.waitUntilPrinted("cat logs/rotterdam-gateway-*.log", "certificate of forgotten expired")

	o.stopCommand("renewed", syscall.SIGTERM)
	o.startNode("renewed")
	o.waitUntilReady("renewed")

	o.runCommandLine("KERNWICK_API= kernwick members renew " + robot0 + " --dir fleet --rosters fleet/nodes/" + gateway0 + "/rosters.bin")
	o.runCommandLine("kernwick members renew forgotten --dir fleet; cp fleet/nodes/forgotten/certificate.pem machines/forgotten/")
	o.signalCommand("forgotten", syscall.SIGHUP)
	o.runCommandLine("kernwick status "+id+" --wait 30s", "complete")
}

// renewSite leaves out a robot that is offline, which returns with its old certificate.
func (o *operator) renewSite() {
	o.stopCommand(robot1, syscall.SIGTERM)
	const expiryCommand = "/metrics | grep -E 'certificate=\"(node|tls)\"'"
	before := o.runCommandLine(curl + o.secureURL + expiryCommand)
	o.runCommandLine("kernwick members renew --site rotterdam --dir fleet --lifetime 100000h", "TLS certificates: 1")
	o.runCommandLine("cp fleet/nodes/" + gateway0 + "/tls-certificate.pem machines/" + gateway0)
	for _, name := range []string{gateway0, gateway1, gateway2, robot0} {
		o.runCommandLine(fmt.Sprintf("cp fleet/nodes/%s/certificate.pem machines/%[1]s/", name))
		o.signalCommand(name, syscall.SIGHUP)
		o.waitUntilLogged(name, "adopted a renewed certificate")
	}
	o.writeFile("old-expiry", before)
	o.waitUntilPrinted(`echo "changed: $(`+curl+o.secureURL+expiryCommand+` | grep -cvxFf old-expiry)."`, "changed: 2.")
	id := o.publishMessage(publishClosure+" --wait 0", exitCodePending)
	o.startNode(robot1)
	o.runCommandLine("kernwick clearance "+id+" --zone storage --wait 30s", "clear: none")
}

func (o *operator) checkMetrics() {
	rules, err := os.ReadFile("../packaging/alerts.yaml")
	o.requireSuccess(err)
	names := regexp.MustCompile(`kernwick_\w+`).FindAllString(strings.ReplaceAll(string(rules), "instance:kernwick_site:info", ""), -1)
	o.waitUntilPrinted(curl+o.secureURL+"/metrics", append(names, "kernwick_ledger_quorum 1\n", "kernwick_ledger_active_voters 3\n",
		`kernwick_pending_messages{priority="safety"} 0`, `kernwick_completion_p99_seconds{priority="safety"}`)...)
	o.runExpecting(1, curl+o.secureURL+"/metrics | grep -v '^# HELP ' | grep -e robot -e closures")
	o.runCommandLine(curl+o.secureURL+"/openapi.json", `"openapi"`)
}

// replaceGateway ends with only the new gateway running. A restarted robot finds it, although its node.yaml does not list it.
func (o *operator) replaceGateway() {
	o.stopCommand(gateway2, syscall.SIGKILL)
	o.waitUntilPrinted("kernwick sites | grep rotterdam", "2/3", gateway2)
	o.runCommandLine("kernwick gateways add rotterdam-spare --site rotterdam --address " + o.reserveAddress() + " --dir fleet")
	o.deployNodes("rotterdam-spare")
	o.waitUntilPrinted("kernwick members list -l site=rotterdam,name=rotterdam-spare", " connected")
	o.runCommandLine("kernwick gateways replace " + gateway2 + " rotterdam-spare")

	o.stopCommand(gateway1, syscall.SIGKILL)
	o.publishMessage(publishClosure, 0)
	o.waitUntilPrinted("kernwick audit explain $ID", robot0, robot1, "immobilized")
	o.stopCommand(robot0, syscall.SIGTERM)
	o.stopCommand(gateway0, syscall.SIGTERM)
	o.startNode(robot0)
	o.waitUntilPrinted(formatHealthCommand(robot0), `"relay":"rotterdam-spare"`)
}

func (o *operator) checkSecrets() {
	o.runCommandLine(`grep -rlE 'PRIVATE KEY|^kw1\.' fleet machines device.key >secret-files; grep -q authority.key secret-files`)
	if exposed := o.runCommandLine(`find $(cat secret-files) -perm /077`); exposed != "" {
		o.Errorf("other users can read:\n%s", exposed)
	}
	// Each line of a key, and the signature of each token.
	o.runCommandLine(`sed -sn '/BEGIN.*PRIVATE KEY/,/END/p' $(cat secret-files) | grep -v -e ----- | grep -E '.{20}' >secrets`)
	o.runCommandLine(`printf '%s\n' "$KERNWICK_TOKEN" "$DOOR" "$VIEWER" | cut -d. -f3 >>secrets`)
	o.runExpecting(1, "grep -rlFf secrets logs machines/*/data")

	o.stopCommand(robot0, syscall.SIGTERM)
	o.runCommandLine("chmod 644 machines/" + robot0 + "/credentials.pem")
	o.startNode(robot0)
	o.waitUntilLogged(robot0, "can read a private key")
}
