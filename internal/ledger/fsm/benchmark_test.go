package fsm

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// newFleetFixture has 60 sites of 633 members.
func newFleetFixture(b *testing.B) *fixture {
	f := newSizedFixture(b, 60, 629)
	f.limits.MaxMessageCount, f.limits.MaxMessageMemoryBytes = math.MaxInt32, 1<<40
	return f
}

// listAnsweringMembers returns every member of a site but one robot, which keeps each message pending.
func (f *fixture) listAnsweringMembers() []memberset.Index {
	return slices.Collect(f.Own.Index.Live().Difference(memberset.Of(ledgertest.Robot0)).All())
}

func (f *fixture) fillWithMessages(count int, to string) (last message.ID) {
	members := f.listAnsweringMembers()
	for i := range count {
		last = f.mustPublish(ledgertest.NewPublish(to, func(p *protocol.Publish) { p.IdempotencyKey = fmt.Sprint(i) }))
		if i%1000 == 999 || i == count-1 {
			for _, target := range f.Sites {
				f.mergeFacts(target.Name, ledgertest.NewFact(last, receipt.Applied, 1, members...))
			}
		}
	}
	return last
}

func BenchmarkPublish(b *testing.B) {
	for _, to := range []string{"site", "site=s00,class=robot,zone=z0"} {
		b.Run(to, func(b *testing.B) {
			f := newFleetFixture(b)
			for b.Loop() {
				f.mustPublish(ledgertest.NewPublish(to))
			}
		})
	}
}

func BenchmarkStatusOf38000Targets(b *testing.B) {
	f := newFleetFixture(b)
	id := f.fillWithMessages(1000, "site")
	for b.Loop() {
		f.mustGetStatus(id)
	}
}

// BenchmarkCumulativeFact publishes one message and confirms it with the range [1, n], from 632 members.
func BenchmarkCumulativeFact(b *testing.B) {
	for _, retainedCount := range []int{1000, 540_000} {
		f := newFleetFixture(b)
		fact := ledgertest.NewFact(f.fillWithMessages(retainedCount, "site=s01"), receipt.Applied, 0, f.listAnsweringMembers()...)
		b.Run(fmt.Sprintf("repeated/retained=%d", retainedCount), func(b *testing.B) {
			for b.Loop() {
				f.narrowFact(f.Sites[1], &fact)
			}
		})
		b.Run(fmt.Sprintf("publish_and_new/retained=%d", retainedCount), func(b *testing.B) {
			for b.Loop() {
				fact.Last = f.mustPublish(ledgertest.NewPublish("site=s01")).Serial.Sequence
				f.mergeFacts("s01", fact)
			}
		})
	}
}

func BenchmarkSnapshotOf100000Messages(b *testing.B) {
	f := newFleetFixture(b)
	f.fillWithMessages(100_000, "site=s01")
	b.Run("capture", func(b *testing.B) {
		for b.Loop() {
			f.CaptureSnapshot()
		}
	})
	b.Run("write", func(b *testing.B) {
		view := f.CaptureSnapshot()
		for b.Loop() {
			if err := view.WriteSnapshot(io.Discard); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(ledgertest.SerializeView(b, view)))/100_000, "B/message")
	})
}

func BenchmarkMemory(b *testing.B) {
	const messageCount = 20_000
	for _, to := range []string{"site=s01", "site"} {
		b.Run(to, func(b *testing.B) {
			for b.Loop() {
				before := testcheck.MeasureLiveHeap()
				f := newFleetFixture(b)
				withRosters := testcheck.MeasureLiveHeap()
				f.fillWithMessages(messageCount, to)
				b.ReportMetric((testcheck.MeasureLiveHeap()-withRosters)/messageCount, "B/message")
				b.ReportMetric(withRosters-before, "B/rosters")
				runtime.KeepAlive(f)
			}
		})
	}
}

// BenchmarkBurstReceipts applies what 16 groups of devices confirm of 80 new messages, each through another message.
func BenchmarkBurstReceipts(b *testing.B) {
	const groupCount, burstLength = 16, 80
	f := newFleetFixture(b)
	var facts [groupCount]receipt.Fact
	for _, member := range f.listAnsweringMembers() {
		facts[member%groupCount].Members.Add(member)
	}
	for b.Loop() {
		b.StopTimer()
		var last message.ID
		for range burstLength {
			last = f.mustPublish(ledgertest.NewPublish("site=s01"))
		}
		for i := range facts {
			facts[i].Claim = ledgertest.NewFact(last, receipt.Applied, 0).Claim
			facts[i].Last -= uint64(i * burstLength / groupCount)
		}
		b.StartTimer()
		f.mergeFacts("s01", facts[:]...)
	}
}

// BenchmarkSingleReceipts applies one fact of each of 64 devices about the last 200 closures, which go to 15 groups of devices in turn.
func BenchmarkSingleReceipts(b *testing.B) {
	const groupCount, closureCount, deviceCount = 15, 200, 64
	f := newSizedFixture(b, 1, 629)
	var groups [groupCount]memberset.Set
	for member := range f.Own.Index.Live().All() {
		groups[member%groupCount].Add(member)
	}
	for b.Loop() {
		b.StopTimer()
		f.advanceTime(time.Hour)
		var last message.ID
		for i := range closureCount {
			targets := protocol.SiteTargets{Site: "s00", Targets: groups[i%groupCount], Required: groups[i%groupCount]}
			last = f.AcceptMessage(ledgertest.NewPublish("", func(p *protocol.Publish) { p.Priority = message.Safety }), []protocol.SiteTargets{targets}, messages.IdempotencyKey{}, 0).GetID()
		}
		b.StartTimer()
		for device := range memberset.Index(deviceCount) {
			fact := receipt.Fact{Claim: receipt.Claim{Sender: last.Sender, Epoch: last.Serial.Epoch, First: 1, Last: last.Serial.Sequence, Outcome: receipt.Applied}}
			fact.Members = memberset.Of(device * 97 % 633)
			f.applyFact(f.Own, new(f.narrowFact(f.Own, &fact)))
		}
	}
}
