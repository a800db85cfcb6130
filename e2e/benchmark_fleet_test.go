package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

// A benchmark site has the members of an average warehouse. Only its gateways and the first robots run.
const benchmarkZoneCount, robotsPerZone, benchmarkScannerCount = 15, 25, 255

// benchmarkFleet is a fleet of `kernwick node` processes. Site s00 has three gateways, and every other site one.
type benchmarkFleet struct {
	*interfaces
	// urls maps the name of each gateway to its API.
	urls map[string]string
}

func formatZone(index int) string { return fmt.Sprintf("z%02d", index) }

func startBenchmarkFleet(b *testing.B, siteCount, runningRobotCount int) *benchmarkFleet {
	f := &benchmarkFleet{interfaces: &interfaces{shell: installBinary(b)}, urls: map[string]string{}}
	var names []string
	text := "sites:\n"
	for siteIndex := range siteCount {
		site, gatewayCount := fmt.Sprintf("s%02d", siteIndex), 1
		if siteIndex == 0 {
			gatewayCount = 3
		}
		var zones, gateways, devices []string
		for index := range gatewayCount {
			name, address := fmt.Sprintf("%s-gateway-%04d", site, index), f.reserveAddress()
			names, gateways, f.urls[name] = append(names, name), append(gateways, fmt.Sprintf("{address: %q}", address)), "http://"+address
		}
		for index := range benchmarkZoneCount {
			zones = append(zones, formatZone(index))
			devices = append(devices, fmt.Sprintf("{class: robot, zone: %s, count: %d}", zones[index], robotsPerZone))
		}
		text += fmt.Sprintf("  - {name: %s, zones: [%s], gateways: [%s], devices: [%s, {class: scanner, count: %d}]}\n",
			site, strings.Join(zones, ", "), strings.Join(gateways, ", "), strings.Join(devices, ", "), benchmarkScannerCount+3-gatewayCount)
	}
	for index := range runningRobotCount {
		names = append(names, fmt.Sprintf("s00-robot-%04d", index*robotsPerZone))
	}
	f.writeFile("fleet.yaml", text)
	f.runCommandLine("kernwick init fleet.yaml --dir fleet; rmdir machines; ln -s fleet/nodes machines")
	for _, name := range names {
		f.startDiscardingNode(name)
	}
	f.runCommandLine("kernwick sites start --dir fleet")
	f.waitUntilReady(names...)
	f.binaryPath, f.token = strings.TrimSpace(f.runCommandLine("command -v kernwick")), strings.TrimSpace(f.runCommandLine("cat fleet/admin.token"))
	f.exportVariable("KERNWICK_TOKEN", f.token)
	f.selectGateway(names[0])
	return f
}

func (f *benchmarkFleet) startDiscardingNode(name string) {
	f.startCommand(name, fmt.Sprintf("kernwick node --config machines/%s/node.yaml --discard", name))
}

// selectGateway directs all three interfaces to one gateway.
func (f *benchmarkFleet) selectGateway(name string) {
	var err error
	f.url = f.urls[name]
	f.exportVariable("KERNWICK_API", f.url)
	f.api, err = client.New(client.Config{Addresses: []string{f.url}, Token: f.token})
	f.requireSuccess(err)
}

// findRoles returns the leader of s00 and a follower.
func (f *benchmarkFleet) findRoles() (leader, follower string) {
	site, err := f.api.GetSite(f.Context(), "s00")
	f.requireSuccess(err)
	for _, voter := range site.Voters {
		if voter.Name != site.Leader {
			follower = voter.Name
		}
	}
	return site.Leader, follower
}

// BenchmarkFleet times the requests whose cost grows with the fleet, for 37,980 members, through a gateway that
// does not lead. No device runs, so every peer is pending and needs its site's presence: the most expensive case.
func BenchmarkFleet(b *testing.B) {
	f := startBenchmarkFleet(b, 60, 0)
	_, follower := f.findRoles()
	f.selectGateway(follower)
	ctx := b.Context()
	status, err := f.api.Publish(ctx, client.Publication{Sender: "s00/reads", To: "site", Subject: "z03"})
	f.requireSuccess(err)
	id, path := status.ID, "/v1/messages/"+status.ID
	// Only a safety message that requires no other site can clear a zone.
	closure, err := f.api.Publish(ctx, client.Publication{Sender: "s00/closures", To: "site", Require: "site=s00", Priority: "safety", Subject: "z03"})
	f.requireSuccess(err)
	listAllPeers := func() error {
		for _, err := range f.api.AllPeers(ctx, id, client.PeerFilter{}) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	operations := []operation{
		{name: "status", target: path, call: func() error { return getError(f.api.GetStatus(ctx, id, "")) }},
		{name: "all-peers", target: path + "/peers", commandLine: "status --json " + id, call: listAllPeers},
		{name: "all-peers-limit-10000", target: path + "/peers?limit=10000", commandLine: "status " + id},
		{
			name: "clearance", target: "/v1/messages/" + closure.ID + "/clearance?zone=z03", commandLine: "clearance --zone z03 " + closure.ID,
			call: func() error { return getError(f.api.GetClearance(ctx, closure.ID, "z03", "")) },
		},
		{name: "members", target: "/v1/members", commandLine: "members list --json", call: func() error { return getError(f.api.ListMembers(ctx, "")) }},
		{name: "sites", target: "/v1/sites", commandLine: "sites", call: func() error { return getError(f.api.ListSites(ctx)) }},
	}
	for _, targets := range [][2]string{{"1", "name=s41-robot-0007"}, {"633", "site=s00"}, {"1500-by-zone", "zone=z03"}, {"37980", "site"}} {
		to, payload := targets[1], []byte(strings.Repeat(rand.Text(), 39))
		operations = append(operations, operation{
			name: "publish-to-" + targets[0], target: "/v1/messages?sender=s00/writes&to=" + to, commandLine: "publish payload --sender s00/writes --wait 0 --to " + to, body: payload,
			call: func() error {
				return getError(f.api.Publish(ctx, client.Publication{Sender: "s00/writes", To: to, Payload: payload}))
			},
		})
	}
	operations = append(operations, operation{name: "messages", target: "/v1/messages", commandLine: "messages list", call: func() error { return getError(f.api.ListMessages(ctx, client.MessageFilter{})) }})
	for _, measured := range operations {
		b.Run(measured.name, func(b *testing.B) { f.measureOperation(b, measured) })
	}
}

// isReady reports whether the API of a gateway answers that it is ready.
func (f *benchmarkFleet) isReady(name string) bool {
	response, err := (&http.Client{Timeout: time.Second}).Get(f.urls[name] + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// BenchmarkSmallPublishDuringUpload reports the median, over the uploads, of the slowest small publish that the same gateway accepts meanwhile.
func BenchmarkSmallPublishDuringUpload(b *testing.B) {
	f := startBenchmarkFleet(b, 1, 0)
	leader, _ := f.findRoles()
	f.selectGateway(leader)
	for _, size := range []int{4 << 20, 64 << 20} {
		b.Run(fmt.Sprintf("%dMiB", size>>20), func(b *testing.B) {
			var slowest, uploads []time.Duration
			upload := client.Publication{Sender: "s00/maps", To: "class=robot", Priority: "bulk", Retention: time.Second, Payload: make([]byte, size)}
			for b.Loop() {
				_, _ = rand.Read(upload.Payload)
				result, startedAt, longest := make(chan error, 1), time.Now(), time.Duration(0)
				go func() { result <- getError(f.api.Publish(b.Context(), upload)) }()
				for len(result) == 0 {
					sentAt := time.Now()
					f.requireSuccess(f.publishRandomMessage())
					longest = max(longest, time.Since(sentAt))
				}
				f.requireSuccess(<-result)
				slowest, uploads = append(slowest, longest), append(uploads, time.Since(startedAt))
			}
			reportMedian(b, "slowest-ms", slowest)
			reportMedian(b, "upload-ms", uploads)
			b.ReportMetric(f.readPeakMemory(leader), "peak-MiB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
