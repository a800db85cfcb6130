package emulator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/lab/scenario"
)

const testStart = monotonic.Time(time.Hour)

// The nodes of testScenario. A datagram of 1,000 B takes 1 ms on a robot's link, 0.5 ms on the radio and 0.1 ms on the WAN.
const (
	gateway, robot, otherRobot, thirdRobot = 0, 1, 2, 3
	remoteGateway                          = 4
)

const testScenario = `
duration: 1s
wan: {latency: 20ms, rate: 80Mbit}
classes:
  gateway: {formats: [1, 2], rate: 8Gbit, buffer: 1MiB}
  robot: {formats: [1], rate: 8Mbit, buffer: 64KB, latency: 10ms, fsync: 20ms}
sites:
  - {count: 2, zones: 1, radio_rate: 16Mbit, nodes: {gateway: 1, robot: 3}}
`

func parseTestScenario(t testing.TB) *scenario.Scenario {
	t.Helper()
	spec, err := scenario.Parse([]byte(testScenario))
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

type flow struct {
	from, to uint32
	count    int
}

// simulateFlows offers 1,000 B datagrams at testStart, and returns the delays of those that arrive, by flow.
func simulateFlows(network *Network, flows ...flow) [][]time.Duration {
	type event struct {
		Transit
		flowIndex int
	}
	random := rand.New(rand.NewPCG(1, 2))
	delays := make([][]time.Duration, len(flows))
	var events []event
	advance := func(next event) {
		if !network.Advance(next.At, &next.Transit, StageDelivery, random) {
			return
		}
		if next.Stage == StageDelivery {
			delays[next.flowIndex] = append(delays[next.flowIndex], next.At.Sub(testStart))
			return
		}
		position, _ := slices.BinarySearchFunc(events, next.At+1, func(e event, at monotonic.Time) int { return int(e.At - at) })
		events = slices.Insert(events, position, next)
	}
	for index, offered := range flows {
		for range offered.count {
			if transit, survives := network.Launch(testStart, offered.from, offered.to, 1000, random); survives {
				advance(event{transit, index})
			}
		}
	}
	for len(events) > 0 {
		next := events[0]
		events = events[1:]
		advance(next)
	}
	return delays
}

func expectDelay(t *testing.T, name string, actual, expected, tolerance time.Duration) {
	t.Helper()
	if (actual - expected).Abs() > tolerance {
		t.Errorf("%s is %s, expected %s", name, actual, expected)
	}
}

func TestIdlePathAddsLatencyAndSerialization(t *testing.T) {
	network := NewNetwork(parseTestScenario(t))
	expectDelay(t, "local delay", simulateFlows(network, flow{gateway, robot, 1})[0][0], 11501*time.Microsecond, 0)
	network = NewNetwork(parseTestScenario(t))
	expectDelay(t, "WAN delay", simulateFlows(network, flow{remoteGateway, robot, 1})[0][0], 31701*time.Microsecond, 0)
}

func TestSlowestQueueSetsTheRate(t *testing.T) {
	for name, test := range map[string]struct {
		flows    []flow
		expected time.Duration
	}{
		"downlink":     {[]flow{{gateway, robot, 50}}, 60 * time.Millisecond},
		"uplink":       {[]flow{{robot, gateway, 50}}, 60 * time.Millisecond},
		"shared radio": {[]flow{{gateway, robot, 1}, {otherRobot, gateway, 200}, {thirdRobot, gateway, 200}}, 210 * time.Millisecond},
		"WAN":          {[]flow{{remoteGateway, gateway, 500}}, 70 * time.Millisecond},
	} {
		delays := simulateFlows(NewNetwork(parseTestScenario(t)), test.flows...)
		expectDelay(t, name, slices.Max(slices.Concat(delays...)), test.expected, lookahead+time.Millisecond)
	}
}

func TestThrottledSenderDoesNotBlockTheRadio(t *testing.T) {
	network := NewNetwork(parseTestScenario(t))
	network.Nodes[robot].Faults.Set([]*scenario.Fault{{Action: scenario.ActionThrottle, BytesPerSecond: 10_000}})
	delays := simulateFlows(network, flow{robot, gateway, 20}, flow{otherRobot, gateway, 1})
	expectDelay(t, "delay of the healthy robot", delays[1][0], 11501*time.Microsecond, 0)
	if len(delays[0]) != 9 || slices.Max(delays[0]) > datagram.MaxLifetime {
		t.Errorf("delays of the throttled robot are %v, expected the 9 that fit in %s", delays[0], datagram.MaxLifetime)
	}
}

func TestDownlinkQueueHoldsOneBuffer(t *testing.T) {
	network := NewNetwork(parseTestScenario(t))
	network.Sites[0].RadioBytesPerSecond = 0
	if count := len(simulateFlows(network, flow{gateway, robot, 100})[0]); count != 64 {
		t.Errorf("%d datagrams of 1,000 B arrived, expected 64", count)
	}
}

func TestIsolationAndPartitionCutBothDirections(t *testing.T) {
	network := NewNetwork(parseTestScenario(t))
	network.Nodes[robot].Faults.Set([]*scenario.Fault{{Action: scenario.ActionIsolate}})
	network.Sites[1].IsPartitioned.Store(true)
	delays := simulateFlows(network, flow{gateway, otherRobot, 1}, flow{remoteGateway, remoteGateway + 1, 1},
		flow{gateway, robot, 1}, flow{robot, gateway, 1}, flow{gateway, remoteGateway, 1}, flow{remoteGateway, gateway, 1})
	for index, arrived := range delays {
		if isExpected := index < 2; (len(arrived) == 1) != isExpected {
			t.Errorf("flow %d delivered %d datagrams, expected delivery: %t", index, len(arrived), isExpected)
		}
	}
}

func TestLossJitterAndMTU(t *testing.T) {
	network := NewNetwork(parseTestScenario(t))
	network.WAN.Loss, network.Nodes[robot].Loss, network.Nodes[robot].Jitter = 0.1, 0.2, 5*time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	var delays []time.Duration
	const count = 20_000
	for index := range count {
		now := testStart.Add(time.Duration(index) * time.Second)
		if transit, survives := network.Launch(now, remoteGateway, robot, 1000, random); survives && network.Advance(now, &transit, StageDelivery, random) {
			delays = append(delays, transit.At.Sub(now))
		}
	}
	if share := float64(len(delays)) / count; math.Abs(share-0.72) > 0.01 {
		t.Errorf("%.3f of the datagrams arrived, expected 0.72", share)
	}
	expectDelay(t, "least delay", slices.Min(delays), 31701*time.Microsecond, 10*time.Microsecond)
	expectDelay(t, "greatest delay", slices.Max(delays), 36701*time.Microsecond, 10*time.Microsecond)
	for size, isExpected := range map[uint32]bool{1472: true, 1473: false} {
		if _, survives := network.Launch(testStart, gateway, otherRobot, size, random); survives != isExpected {
			t.Errorf("a datagram of %d B survives: %t, expected %t", size, survives, isExpected)
		}
	}
}
