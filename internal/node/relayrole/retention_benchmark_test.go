package relayrole_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

var (
	retainedCount      = flag.Int("retention.count", 2_000_000, "the number of messages of BenchmarkLongRetention")
	retentionDirectory = flag.String("retention.directory", "", "a data directory that BenchmarkLongRetention fills further, and keeps")
	heapProfilePath    = flag.String("retention.heap", "", "the file for a heap profile of the full gateway")
)

const (
	longRetention        = 72 * time.Hour
	retentionSenderCount = 10
)

// buildRetainedPublish returns the publish with that number. The absent robot is its only target.
func buildRetainedPublish(number int) *protocol.Request {
	payload := binary.LittleEndian.AppendUint64(nil, uint64(number))
	return &protocol.Request{Operation: &protocol.Publish{
		Sender: message.Sender(fmt.Sprintf("s00/updates%d", number%retentionSenderCount)), To: "class=robot", Priority: message.Normal, Retention: longRetention,
		IdempotencyKey: fmt.Sprint(number), Payload: payload, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload),
	}}
}

// publishRetained publishes the numbers from first to end, exclusive, at rate messages per second.
func (g *soleGateway) publishRetained(first, end, rate int) {
	const batchLength = 250
	for ; first < end; first += batchLength {
		var requests []*protocol.Request
		for number := first; number < min(first+batchLength, end); number++ {
			requests = append(requests, buildRetainedPublish(number))
		}
		if g.sendRequests(requests...) > 0 {
			g.t.Fatalf("a publish is refused after %d messages", first)
		}
		g.runFor(batchLength * time.Second / time.Duration(rate))
	}
}

func (g *soleGateway) callLedger(request *protocol.Request) (response *protocol.Response) {
	g.engine.Call(g.now, "s00", request, func(received *protocol.Response) { response = received })
	for g.deadline = g.now; response == nil; {
		g.advanceEngine()
	}
	if response.Err != nil {
		g.t.Fatal(response.Err)
	}
	return response
}

// restart returns once the gateway's own inbox is current, which takes the ledger, the relay's feed and its index.
func (g *soleGateway) restart() {
	g.engine.Close(g.now)
	g.engine, g.longestStall, g.isInRealTime = relayrole.Engine{}, 0, true
	for g.start(); !g.engine.GetHealth(g.now).Ready; {
		g.advanceEngine()
	}
}

// BenchmarkLongRetention fills a gateway with messages that stay pending for an absent robot, and restarts it.
func BenchmarkLongRetention(b *testing.B) {
	for b.Loop() {
		g := openSoleGateway(b, protocol.Limits{}, cmp.Or(*retentionDirectory, b.TempDir()))
		for count := g.callLedger(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.RetainedCount; count < *retainedCount; {
			end := min((count/1_000_000+1)*1_000_000, *retainedCount)
			g.longestStall = 0
			g.publishRetained(count, end, 2500)
			count = end
			estimate := g.callLedger(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.MessageMemoryBytes
			fmt.Printf("%d messages: heap %.0f MiB, estimate %d MiB, longest stall %v\n", count, testcheck.MeasureLiveHeap()/(1<<20), estimate>>20, g.longestStall)
		}
		b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "heap-MiB")
		if file, err := os.Create(*heapProfilePath); err == nil {
			_, _ = pprof.WriteHeapProfile(file), file.Close()
		}
		startedAt, virtualStart := time.Now(), g.now
		g.restart()
		// The sum counts the calls twice, and the timers, which the benchmark skips, once.
		b.ReportMetric((time.Since(startedAt) + g.now.Sub(virtualStart)).Seconds(), "max-restart-s")
		b.ReportMetric(time.Since(startedAt).Seconds(), "restart-work-s")
		if id := g.callLedger(buildRetainedPublish(0)).Status.ID; id.Serial.Sequence != 1 {
			b.Fatalf("the repetition of the first publish is %s, expected sequence 1", id)
		}
		g.longestStall = 0
		g.isInRealTime = false
		g.runFor(time.Second)
		b.ReportMetric(time.Since(startedAt).Seconds(), "references-s")
		b.ReportMetric(g.longestStall.Seconds()*1000, "references-stall-ms")
		b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "restart-heap-MiB")
	}
}
