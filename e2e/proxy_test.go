package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

const (
	proxyFleetFile = `
classes: {robot: {zone_state: true}}
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q, api: %q}, {address: %q, api: %q}, {address: %q, api: %q}]
    devices: [{class: robot, count: 2, zone: storage}]
`
	nginxMainConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	%s
}
`
	// plainProxyConfiguration has nginx's defaults: round robin, no HTTP/2, and a decoded path.
	plainProxyConfiguration = `
upstream gateways { server 192.0.2.10:7400; server 192.0.2.11:7400; server 192.0.2.12:7400; }
server {
	listen 443 ssl; ssl_certificate /etc/kernwick/proxy.pem; ssl_certificate_key /etc/kernwick/proxy.key;
	client_max_body_size 0;
	location / { proxy_pass https://gateways/; }
}`
	maxFailoverTime = 2 * time.Second
	closePacking    = "kernwick zones close rotterdam/packing --holder door"
)

// proxyTest runs a site whose gateways its clients reach only through nginx.
type proxyTest struct {
	*shell
	gatewayAddresses [3]string
	url              string
}

func TestEveryCommandWorksBehindNginx(t *testing.T) {
	testtier.SkipUnlessFull(t)
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		nginx, err = exec.LookPath("/usr/sbin/nginx")
	}
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	p := &proxyTest{shell: installBinary(t)}
	p.exportVariable("PROXY_PROGRAM", nginx)
	p.startFleet()
	page, err := os.ReadFile("../docs/reference/proxy.md")
	p.requireSuccess(err)
	documented := string(regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(page)[1])

	p.startProxy("plain", plainProxyConfiguration)
	p.runCommands("plain")
	p.checkPausedGateways()

	p.startProxy("short-timeout", strings.Replace(documented, "proxy_read_timeout 25h", "proxy_read_timeout 1s", 1))
	p.checkLongWait("repeated", "504")

	p.startProxy("documented", documented)
	p.runCommands("documented")
	p.checkLongWait("waiting", "409")
	p.checkPausedGateways()
	p.checkKilledGateway()
}

func (p *proxyTest) startFleet() {
	var arguments []any
	for index := range p.gatewayAddresses {
		p.gatewayAddresses[index] = p.reserveAddress()
		// An API off loopback gets TLS. The test then serves that configuration on loopback.
		arguments = append(arguments, p.gatewayAddresses[index], strings.Replace(p.gatewayAddresses[index], "127.0.0.1", "192.0.2.10", 1))
	}
	p.writeFile("fleet.yaml", fmt.Sprintf(proxyFleetFile, arguments...))
	p.runCommandLine("kernwick init fleet.yaml --dir fleet; sed -i s/192.0.2.10/127.0.0.1/ fleet/nodes/*gateway*/node.yaml")
	p.deployNodes(gateway0, gateway1, gateway2, robot0, robot1)
	p.exportVariable("KERNWICK_API", "https://"+strings.Join(p.gatewayAddresses[:], ",https://"))
	p.exportVariable("KERNWICK_TOKEN", p.runCommandLine("cat fleet/admin.token"))
	p.exportVariable("KERNWICK_CA", "fleet/tls-ca.pem")
	p.runCommandLine("kernwick sites start --dir fleet")
	p.waitUntilReady(gateway0, gateway1, gateway2, robot0, robot1)
	p.runCommandLine("kernwick sites settings rotterdam --positions-never-lapse")
	p.runCommandLine("head -c 4194304 /dev/urandom >map.bin")
}

// startProxy makes a new nginx the only address of later commands. It borrows the certificate of a gateway.
func (p *proxyTest) startProxy(name, configuration string) {
	address := p.reserveAddress()
	credentials := p.directory + "/machines/" + gateway0
	configuration = strings.NewReplacer(
		"192.0.2.10:7400", p.gatewayAddresses[0], "192.0.2.11:7400", p.gatewayAddresses[1], "192.0.2.12:7400", p.gatewayAddresses[2],
		"listen 443", "listen "+address, "/etc/kernwick/tls-ca.pem", p.directory+"/fleet/tls-ca.pem",
		"/etc/kernwick/proxy.pem", credentials+"/tls-certificate.pem", "/etc/kernwick/proxy.key", credentials+"/tls-key.pem",
	).Replace(configuration)
	p.runCommandLine("mkdir " + name)
	p.writeFile(name+"/nginx.conf", fmt.Sprintf(nginxMainConfiguration, configuration))
	p.startCommand(name, fmt.Sprintf("$PROXY_PROGRAM -e stderr -p %s/%s -c nginx.conf", p.directory, name))
	p.url = "https://" + address
	p.exportVariable("KERNWICK_API", p.url)
	p.waitUntilPrinted(curl+p.url+"/readyz", "ready")
}

// runCommands covers each kind of request: queries, changes, uploads, streams and exports.
func (p *proxyTest) runCommands(name string) {
	p.runCommandLine("kernwick sites", "rotterdam")
	p.runCommandLine("kernwick members label rotterdam/"+robot0+" proxy="+name, "proxy="+name)
	p.runCommandLine("kernwick members move rotterdam/" + robot0 + " --zone storage")
	p.runCommandLine("kernwick members enroll " + name + " --site rotterdam --class scanner --dir fleet")
	p.runCommandLine("kernwick members remove rotterdam/" + name)
	id := decodeOutput[client.Status](p.shell,
		p.runCommandLine("kernwick publish map.bin --sender rotterdam/maps --to name="+robot0+" --priority bulk --json")).ID
	p.runCommandLine("kernwick status "+id+"; kernwick messages list; kernwick messages expire "+id, "complete", "expired")
	closure := decodeOutput[client.ClosureResult](p.shell, p.runCommandLine("kernwick zones close rotterdam/storage --holder door --json"))
	p.runCommandLine("kernwick zones clearance rotterdam/storage; kernwick zones list", "clear: ")
	p.runCommandLine("kernwick zones release rotterdam/storage --holder door --closure-id "+closure.ClosureID, "released")
	p.runCommandLine("kernwick tokens revoke $(kernwick tokens create "+name+" --action read --dir fleet)", "revoked")
	p.runCommandLine("kernwick audit export --kind zone_release", "door")
	p.runCommandLine("kernwick sites backup rotterdam --output " + name + ".backup")
}

// checkLongWait closes a zone with curl and waits in vain. The close must take effect once, and the proxy stay in service.
func (p *proxyTest) checkLongWait(holder, expectedStatus string) {
	request := curl + "--oauth2-bearer $KERNWICK_TOKEN -o /dev/null -w %{http_code} " + p.url + "/v1/sites/rotterdam"
	// No application runs on the robots, so they apply nothing.
	p.runCommandLine(request+"'/zones/storage/closures/"+holder+"?wait=4s&level=applied' -X PUT", expectedStatus)
	p.runCommandLine(request, "200")
	if count := strings.Count(p.runCommandLine("kernwick audit export --kind zone_close"), `"`+holder+`"`); count != 1 {
		p.Errorf("the close of holder %s was executed %d times, expected once", holder, count)
	}
}

func (p *proxyTest) requireTimelyClose(fault string) {
	p.Helper()
	startedAt := time.Now()
	p.runCommandLine(closePacking, "clear: ")
	if elapsed := time.Since(startedAt); elapsed > maxFailoverTime {
		p.Errorf("with %s, the close took %s, expected at most %s", fault, elapsed, maxFailoverTime)
	}
}

// checkPausedGateways also pauses the leader, whichever that is.
func (p *proxyTest) checkPausedGateways() {
	for _, name := range []string{gateway0, gateway1, gateway2} {
		p.runCommandLine(closePacking, "clear: ")
		p.signalCommand(name, syscall.SIGSTOP)
		p.requireTimelyClose(name + " paused")
		p.signalCommand(name, syscall.SIGCONT)
		p.waitUntilPrinted("kernwick sites", "3/3")
		p.waitUntilReady(name, robot0, robot1)
	}
}

func (p *proxyTest) checkKilledGateway() {
	p.stopCommand(gateway0, syscall.SIGKILL)
	p.requireTimelyClose(gateway0 + " killed")
	for range p.gatewayAddresses {
		p.runCommandLine(curl+"--fail "+p.url+"/healthz", "ok")
	}
}
