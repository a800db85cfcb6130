package fsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// steadyLedger has six senders that each send 25 fleet-wide messages a second. 5% of the members are absent.
type steadyLedger struct {
	*fixture
	store   *pagestore.Store
	driver  *storetest.Driver
	present []memberset.Set
	// total and longest are the real times of each kind of step.
	total, longest map[string]time.Duration
}

func startSteadyLedger(b *testing.B) *steadyLedger {
	l := &steadyLedger{fixture: newSizedFixture(b, 60, 629), driver: storetest.NewDriver(), total: map[string]time.Duration{}, longest: map[string]time.Duration{}}
	files, err := store.NewOSFS(b.TempDir())
	storetest.Require(b, err)
	l.store, err = pagestore.Open(store.Config{FS: files, Name: "pages", SegmentBytes: l.limits.GetPageSegmentBytes(), Submit: l.driver.Submit})
	storetest.Require(b, err)
	l.driver.Advance = l.store.Advance
	l.restoreSnapshot(ledgertest.SerializeView(b, l.CaptureSnapshot()))
	random := rand.New(rand.NewPCG(1, 1))
	for _, target := range l.Sites {
		l.present = append(l.present, memberset.Of(slices.DeleteFunc(slices.Collect(target.Index.Live().All()), func(memberset.Index) bool { return random.IntN(20) == 0 })...))
	}
	return l
}

func (l *steadyLedger) restoreSnapshot(data []byte) {
	config, view := l.getStateConfig(), l.store.NewView(false)
	defer view.Close()
	config.Pages = l.store
	decoded, err := RestoreState(bytes.NewReader(data), config, view, &messages.View{})
	if err != nil {
		l.t.Fatalf("restore: %v", err)
	}
	l.State = decoded.FinishRestore()
}

func (l *steadyLedger) measureStep(kind string, step func()) {
	startedAt := time.Now()
	step()
	l.total[kind], l.longest[kind] = l.total[kind]+time.Since(startedAt), max(l.longest[kind], time.Since(startedAt))
}

func (l *steadyLedger) runSecond() {
	for sender := range 6 {
		var last message.ID
		for range 25 {
			request := ledgertest.NewPublish("site", func(p *protocol.Publish) {
				p.Sender, p.Retention, p.IdempotencyKey = message.Sender(fmt.Sprint("s00/notices", sender)), time.Hour, fmt.Sprint(l.LastNumber)
			})
			l.measureStep("publish", func() { last = l.mustPublish(request) })
			l.elapsed += time.Second / 150
		}
		for i, target := range l.Sites {
			fact := receipt.Fact{Claim: ledgertest.NewFact(last, receipt.Applied, 0).Claim, Members: l.present[i]}
			l.measureStep("facts", func() { l.mergeFacts(target.Name, fact) })
		}
	}
	l.measureStep("purge", func() { l.advanceTime(0) })
	for l.Recent.MemoryBytes > l.limits.MessageCacheBytes {
		order := &messages.Archival{PageLength: l.limits.GetPageLength()}
		order.Numbers, _ = l.SelectArchivable(0, ledgertime.Upper(l.elapsed))
		l.measureStep("archival", func() { l.stampAndApply(&Command{Archival: order}) })
	}
	l.driver.RunFor(time.Second)
}

// BenchmarkFullHistory reports the longest step of each kind in 85 minutes, and its milliseconds per second in the last 5.
// Expiry is part of publish.
func BenchmarkFullHistory(b *testing.B) {
	const secondCount, measuredCount, snapshotInterval = 85 * 60, 5 * 60, 30
	l := startSteadyLedger(b)
	var view *SnapshotView
	for second := range secondCount {
		if second == secondCount-measuredCount {
			clear(l.total)
		}
		l.runSecond()
		if second%snapshotInterval == snapshotInterval-1 {
			l.measureStep("snapshot", func() {
				view = l.CaptureSnapshot()
				l.store.StartGeneration(view.ListPages())
			})
			l.measureStep("snapshot", l.store.DropOldGenerations)
		}
	}
	for kind, total := range l.total {
		b.ReportMetric(total.Seconds()*1000/measuredCount, kind+"-ms/s")
		b.ReportMetric(l.longest[kind].Seconds()*1000, kind+"-longest-ms")
	}
	b.ReportMetric(float64(l.CountMessages()), "messages")
	b.ReportMetric(float64(l.Archive.RunCount), "runs")
	b.ReportMetric(testcheck.MeasureLiveHeap()/(1<<20), "heap-MiB")
	data := ledgertest.SerializeView(b, view)
	b.ReportMetric(float64(len(data))/(1<<20), "snapshot-MiB")
	l.measureStep("restore", func() { l.restoreSnapshot(data) })
	b.ReportMetric(l.total["restore"].Seconds(), "restore-s")
	b.ReportMetric(0, "ns/op")
}
