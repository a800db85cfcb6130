package sim

import (
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	scannerClass = "scanner"
	megabit      = 125_000
)

// generator draws a random run.
type generator struct {
	*rand.Rand
	scenario *scenario.Scenario
}

func drawOne[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) drawMilliseconds(choices ...int) time.Duration {
	return time.Duration(drawOne(g, choices...)) * time.Millisecond
}

func (g *generator) drawBernoulli(probability float64) bool { return g.Float64() < probability }

func (g *generator) drawDuration(low, high time.Duration) time.Duration {
	return (low + time.Duration(g.Int64N(int64(high-low)))).Truncate(time.Millisecond)
}

// newGenerator draws a small fleet and light traffic, so that a healthy device has no reason to miss a message.
func newGenerator(seed uint64) *generator {
	noPending := 0
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), scenario: &scenario.Scenario{
		Seed: seed, Duration: randomDuration, Drain: randomDrain, Expect: scenario.Expect{PendingAfterDrain: &noPending, MaxCatchUpTime: new(randomCatchUpTime)},
	}}
	g.scenario.WAN = scenario.WAN{
		Latency:        g.drawDuration(2*time.Millisecond, 40*time.Millisecond),
		BytesPerSecond: drawOne[uint64](g, 20, 200) * megabit, Loss: drawOne(g, 0, 0.0005, 0.01),
	}
	g.drawClasses()
	for range drawOne(g, 1, 1, 2, 2, 3) {
		zoneCount := 1 + g.IntN(3)
		g.scenario.AddSite(zoneCount, drawOne[uint64](g, 0, 20)*megabit, map[string]int{
			scenario.GatewayClass: drawOne(g, 1, 2, 3, 3, 3, 4, 5), scannerClass: g.IntN(4), scenario.RobotClass: zoneCount + g.IntN(4),
		})
	}
	g.drawTraffic()
	g.drawZones()
	// Two of three runs move their messages to the disk after a few seconds, and write frequent snapshots. One also purges them.
	g.scenario.MessageCacheBytes = []uint64{0, 1 << 10, 16 << 10}[seed%3]
	g.scenario.History = []time.Duration{0, 10 * time.Second, 0}[seed%3]
	return g
}

func (g *generator) drawClasses() {
	const millisecond = time.Millisecond
	g.scenario.Classes = []*scenario.Class{{
		Name: scenario.GatewayClass, MaxFormat: message.FormatV2, IsRelay: true, MTU: drawOne(g, 1500, 1500, 9000),
		BytesPerSecond: drawOne[uint64](g, 50, 1000) * megabit, BufferBytes: drawOne[uint64](g, 1, 16) << 20,
		Latency: 200 * time.Microsecond, Fsync: drawOne(g, 0, millisecond, 5*millisecond),
	}, {
		Name: scannerClass, MaxFormat: drawOne(g, message.FormatV1, message.FormatV2, message.FormatV2), IsRelay: g.drawBernoulli(0.4),
		MTU: drawOne(g, 1280, 1500), BytesPerSecond: drawOne[uint64](g, 10, 50) * megabit, BufferBytes: drawOne[uint64](g, 256, 1024) << 10,
		Latency: 3 * millisecond, Jitter: 2 * millisecond, Loss: drawOne(g, 0.001, 0.01), Fsync: 5 * millisecond,
	}, {
		Name: scenario.RobotClass, MaxFormat: message.FormatV1, MTU: drawOne(g, 1228, 1500),
		BytesPerSecond: drawOne[uint64](g, 1, 10) * megabit, BufferBytes: 64 << 10,
		Latency: g.drawDuration(millisecond, 20*millisecond), Jitter: g.drawDuration(0, 20*millisecond),
		Loss: drawOne(g, 0, 0.01, 0.05), Fsync: drawOne(g, 10*millisecond, 20*millisecond),
	}}
}

func (g *generator) drawTraffic() {
	robots, everyone := []string{scenario.RobotClass}, []string{scenario.GatewayClass, scannerClass, scenario.RobotClass}
	closures := scenario.Traffic{
		Name: "closures", SenderCount: len(g.scenario.Sites), Origin: scenario.OriginLocal, Rate: drawOne(g, 2.0, 5, 10),
		MinSize: 1024, MaxSize: 1024, Priority: message.Safety, Scope: drawOne(g, scenario.ScopeZone, scenario.ScopeSite), Classes: robots,
	}
	closures.RequiresZone = closures.Scope == scenario.ScopeSite
	g.addTraffic(closures)
	g.addTraffic(scenario.Traffic{
		Name: "notices", SenderCount: 1 + g.IntN(2), Origin: scenario.OriginRemote, Rate: drawOne(g, 1.0, 3), MinSize: 1, MaxSize: 20 << 10,
		Priority: message.Normal, Scope: drawOne(g, scenario.ScopeZone, scenario.ScopeSite, scenario.ScopeFleet), Classes: everyone,
		Threshold: drawOne(g, scenario.Threshold{}, scenario.Threshold{Count: 1}, scenario.Threshold{PartsPerMillion: 600_000}),
	})
	if g.drawBernoulli(0.4) {
		g.addTraffic(scenario.Traffic{
			Name: "catalogs", ShareSendersWith: "notices", Origin: scenario.OriginRemote, Rate: 1, MinSize: 256, MaxSize: 20 << 10,
			Priority: message.Normal, Scope: scenario.ScopeFleet, Classes: everyone, MinFormat: message.FormatV2, Threshold: scenario.Threshold{Count: 1},
		})
	}
	if g.drawBernoulli(0.5) {
		g.addTraffic(scenario.Traffic{
			Name: "patches", ShareSendersWith: drawOne(g, "closures", "notices"), Origin: scenario.OriginRemote, Rate: 0.3,
			MinSize: 16 << 10, MaxSize: 100 << 10, Priority: message.Bulk, Scope: scenario.ScopeZone, Classes: robots,
		})
	}
}

// addTraffic draws the fields that do not depend on the kind of traffic.
func (g *generator) addTraffic(traffic scenario.Traffic) {
	traffic.Arrival = drawOne(g, scenario.ArrivalPoisson, scenario.ArrivalPoisson, scenario.ArrivalUniform)
	if traffic.Priority != message.Bulk && g.drawBernoulli(0.2) {
		traffic.Arrival, traffic.BurstSize = scenario.ArrivalBurst, 2+g.IntN(4)
	}
	traffic.Payload, traffic.Skew = drawOne(g, scenario.PayloadJSON, scenario.PayloadRandom), drawOne(g, 0.0, 1)
	traffic.Retention = g.drawMilliseconds(5000, 8000, 15000)
	traffic.MinFormat, traffic.Stop = max(traffic.MinFormat, message.FormatV1), randomDuration
	g.scenario.Traffic = append(g.scenario.Traffic, traffic)
}

func (g *generator) drawNoise() noise {
	return noise{
		Duplication: drawOne(g, 0, 0.01, 0.1), Reordering: drawOne(g, 0, 0.01, 0.1), BurstLoss: drawOne(g, 0, 0, 0.002),
		MaxDelay: g.drawMilliseconds(5, 50, 500), MaxBurst: g.drawMilliseconds(20, 200),
		MaxJobDelay: g.drawMilliseconds(0, 2, 20), PausesBeforeSend: true,
	}
}
