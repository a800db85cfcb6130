package sim

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// The gateways of s02 run for 100 ms of every 500, as on machines that lose most of their CPU time.
const slowSiteScenario = `seed: 4911
duration: 8s
drain: 20s
wan: {latency: 20ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, fsync: 10ms}
sites:
  - {count: 3, nodes: {gateway: 3, robot: 1}}
traffic:
  - {name: notices, origin: remote, rate: 25, size: 1KiB, scope: fleet}
faults:
  - {at: 0s, for: 400ms, every: 500ms, action: pause, select: {class: gateway, site: 2}}
`

func TestASlowSiteDoesNotDelayTheBroadcastsOfOthers(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte(slowSiteScenario))
	if err != nil {
		t.Fatal(err)
	}
	result := executeScenario(t, parsed)
	// One WAN round trip and two commits take 54 ms.
	if result.AcceptanceP50 > 60 || result.Violations > 0 || result.PendingAfterDrain > 0 {
		t.Errorf("acceptance p50 is %v ms with %d pending deliveries and violations %q, expected at most 60 ms and neither",
			result.AcceptanceP50, result.PendingAfterDrain, result.ViolationDetails)
	}
}
