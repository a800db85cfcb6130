package relayrole_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// soleGateway is the only voter and relay of a site, on real files and in virtual time. Its robot never connects, and nothing reads its own inbox.
type soleGateway struct {
	ticket       ticket.Ticket
	omitsTickets bool
	t            testing.TB
	config       engine.Config
	engine       relayrole.Engine
	now          monotonic.Time
	deadline     monotonic.Time
	// longestStall is the longest real time of one Advance or one job's Finish.
	longestStall time.Duration
	// isInRealTime makes the clock advance by the time that each call takes, so that timers fire during long work.
	isInRealTime bool
	publishCount uint64
	// to selects the targets of each publish.
	to string
}

func startSoleGateway(t testing.TB, limits protocol.Limits) *soleGateway {
	return openSoleGateway(t, limits, t.TempDir())
}

// openSoleGateway continues the history in directory, if that has one.
func openSoleGateway(t testing.TB, limits protocol.Limits, directory string) *soleGateway {
	capabilities := identity.Capabilities{MaxFormat: message.FormatV2, BytesPerSecond: 125_000_000, BufferBytes: 16 << 20, DatagramBytes: 1400}
	site := fleet.Site{Name: "s00", Nodes: []fleet.Node{
		{Name: "gateway", Class: "gateway", Role: identity.Gateway, Capabilities: capabilities, Address: netip.MustParseAddrPort("127.0.0.1:1")},
		{Name: "robot", Class: "robot", Capabilities: capabilities},
	}}
	random := rand.NewChaCha8([32]byte{})
	generated, err := fleet.Generate(&fleet.Spec{Sites: []fleet.Site{site}}, random)
	if err != nil {
		t.Fatal(err)
	}
	files, err := store.NewOSFS(directory)
	if err != nil {
		t.Fatal(err)
	}
	node := generated.Configure(&generated.Members[0])
	g := &soleGateway{t: t, now: 1, to: "site=s00", config: engine.Config{
		Credentials: &node.Credentials, Capabilities: capabilities, Rosters: node.Rosters, Limits: limits,
		FS: files, Random: random, WallTime: time.Now,
	}}
	if names, _ := files.List(); len(names) > 0 {
		g.start()
	} else {
		g.start(&protocol.Request{Operation: &protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}}})
	}
	t.Cleanup(func() { g.engine.Close(g.now) })
	return g
}

// start returns when the ledger serves.
func (g *soleGateway) start(firstRequests ...*protocol.Request) {
	var err error
	if g.engine, err = relayrole.NewEngine(g.now, g.config); err != nil {
		g.t.Fatal(err)
	}
	g.sendRequests(firstRequests...)
	g.sendRequests(&protocol.Request{Operation: &protocol.HealthQuery{}})
}

func (g *soleGateway) measureStall(run func()) {
	startedAt := time.Now()
	run()
	g.longestStall = max(g.longestStall, time.Since(startedAt))
	if g.isInRealTime {
		g.now = g.now.Add(time.Since(startedAt))
	}
}

func (g *soleGateway) advanceEngine() {
	var output engine.Output
	g.now = max(g.now, g.deadline)
	g.measureStall(func() { output = g.engine.Advance(g.now) })
	g.deadline = output.Deadline
	for _, work := range output.Jobs {
		work.Run()
		g.measureStall(func() { work.Finish(g.now) })
		g.deadline = g.now
	}
}

func (g *soleGateway) runFor(duration time.Duration) {
	for end := g.now.Add(duration); g.now < end; {
		g.advanceEngine()
	}
}

// sendRequests sends the requests at once, and returns the number of those refused for lack of capacity.
func (g *soleGateway) sendRequests(requests ...*protocol.Request) (refusedCount int) {
	openCount := len(requests)
	for _, request := range requests {
		g.engine.Call(g.now, "s00", request, func(response *protocol.Response) {
			openCount--
			if response.Err != nil && response.Err.Code == protocol.NoCapacity {
				refusedCount++
			} else if response.Err != nil {
				g.t.Fatal(response.Err)
			}
			if !g.omitsTickets {
				g.ticket = response.Ticket
			}
		})
	}
	for g.deadline = g.now; openCount > 0; {
		g.advanceEngine()
	}
	return refusedCount
}

// publishUntilRefused publishes 150 distinct messages per second, and returns how many were accepted.
// Unless omitsTickets is set, it sends the ticket of its last answer, so the ledger needs no nonce for an accepted publish.
func (g *soleGateway) publishUntilRefused(payloadSize int, timeout time.Duration) (acceptedCount int) {
	const batchLength = 150
	for end := g.now.Add(timeout); g.now < end; g.runFor(time.Second) {
		requests := make([]*protocol.Request, batchLength)
		for i := range requests {
			g.publishCount++
			payload := binary.LittleEndian.AppendUint64(make([]byte, payloadSize-8, payloadSize), g.publishCount)
			requests[i] = &protocol.Request{Ticket: g.ticket, Operation: &protocol.Publish{
				Sender: "s00/closures", To: g.to, ContentType: "application/json", Subject: "z00",
				Payload: payload, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload),
			}}
		}
		refusedCount := g.sendRequests(requests...)
		acceptedCount += batchLength - refusedCount
		if refusedCount > 0 {
			break
		}
	}
	return acceptedCount
}

func TestPublishesAreRefusedBeforeTheirMemoryExceedsTheLimit(t *testing.T) {
	testtier.SkipUnlessLong(t)
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector pads each allocation below 16 bytes, so this heap is not that of the released binary")
	}
	// Beside the messages, the heap holds 8 MiB for the Raft log and write buffers, and the audit log's fixed buffers.
	const auditBytes = 1152 << 10
	const limit, allowance = 32 << 20, 8<<20 + auditBytes
	for _, test := range []struct {
		name string
		// nonceBytes is the fixed size of the nonces of publishes without a ticket.
		nonceBytes float64
	}{{"with tickets", 0}, {"without tickets", 3.5 * (1 << 20)}} {
		t.Run(test.name, func(t *testing.T) {
			g := startSoleGateway(t, protocol.Limits{MaxMessageMemoryBytes: limit})
			if test.nonceBytes > 0 {
				g.omitsTickets, g.ticket = true, ticket.Ticket{}
			}
			before := testcheck.MeasureLiveHeap()
			count := g.publishUntilRefused(8, time.Hour)
			growth := testcheck.MeasureLiveHeap() - before
			t.Logf("%d messages take %.0f bytes", count, growth)
			if growth > limit+allowance+test.nonceBytes || growth < limit/2 {
				t.Errorf("%d messages take %.0f bytes, expected about the limit of %d", count, growth, limit)
			}
		})
	}
}

// BenchmarkFullGateway gives a gateway an hour of retention and the history before it, restarts it, and lets everything expire.
func BenchmarkFullGateway(b *testing.B) {
	for b.Loop() {
		g := startSoleGateway(b, protocol.Limits{})
		g.to = "class=robot"
		count := g.publishUntilRefused(1024, 80*time.Minute)
		b.ReportMetric(float64(count), "messages")
		b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "heap-MiB")
		b.ReportMetric(g.longestStall.Seconds()*1000, "fill-stall-ms")
		g.engine.Close(g.now)
		g.engine, g.longestStall = relayrole.Engine{}, 0
		startedAt := time.Now()
		g.start()
		b.ReportMetric(time.Since(startedAt).Seconds(), "restart-s")
		b.ReportMetric(g.longestStall.Seconds()*1000, "restart-stall-ms")
		b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "restart-heap-MiB")
		g.longestStall = 0
		g.runFor(80 * time.Minute)
		b.ReportMetric(g.longestStall.Seconds()*1000, "expiry-stall-ms")
		b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "final-heap-MiB")
	}
}
