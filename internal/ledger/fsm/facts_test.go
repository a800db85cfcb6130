package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestOnlyRequiredReceiptsComplete(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewClosure("z0"))
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot0, ledgertest.Robot1, ledgertest.Robot3, ledgertest.Scanner))
	f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot2))
	status := f.mustGetStatus(id)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomePending, status.Outcome)
	ledgertest.ExpectEqual(t, "targets", protocol.Counts{Total: 4, Delivered: 3, Applied: 3, Pending: 1}, status.Targets)

	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot2))
	status = f.mustGetStatus(id)
	ledgertest.ExpectEqual(t, "outcomes", []protocol.Outcome{protocol.OutcomeComplete, protocol.OutcomePending}, []protocol.Outcome{status.Outcome, status.AppliedOutcome})
	ledgertest.ExpectEqual(t, "completed_at is set", false, status.CompletedAt.IsZero())
	ledgertest.ExpectEqual(t, "empty require", protocol.OutcomeComplete, f.mustGetStatus(f.mustPublish(ledgertest.NewClosure("empty"))).Outcome)
}

func TestRefusalStaysInTheDenominatorAndIsFinal(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.Threshold.PartsPerMillion = 750_000 }))
	refusal := ledgertest.NewFact(id, receipt.Refused, 1, ledgertest.Robot0, ledgertest.Robot1)
	refusal.Detail = "bad JSON"
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot1), refusal, ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "refused peer", protocol.Peer{Site: "s00", Name: "s00-robot-0", Index: ledgertest.Robot0, State: protocol.PeerRefused, Required: true, Reason: protocol.ReasonVersion, Detail: "bad JSON"},
		f.mustGetPeer(id, "s00-robot-0"))
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomePending, f.mustGetStatus(id).Outcome)

	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-2"}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-1"}})
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
	status := f.mustGetStatus(id)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeFailed, status.Outcome)
	ledgertest.ExpectEqual(t, "required", protocol.Counts{Total: 4, Delivered: 2, Refused: 2}, status.Required)
	ledgertest.ExpectEqual(t, "reason", protocol.ReasonRemoved, f.mustGetPeer(id, "s00-robot-2").Reason)
}

func TestImportedRemovalRefusesPendingTargets(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewPublish("site=s01,class=robot"))
	next := f.FindSite("s01").GetRoster().CloneNextVersion()
	next.Members[ledgertest.Robot1].Removed = true
	f.stampAndApply(&Command{Roster: next})
	f.stampAndApply(&Command{Roster: ledgertest.NewTestRoster("s01", 4)})
	ledgertest.ExpectEqual(t, "reason", protocol.ReasonRemoved, f.mustGetPeer(id, "s01-robot-1").Reason)
	ledgertest.ExpectEqual(t, "later targets", 3, f.mustGetStatus(f.mustPublish(ledgertest.NewPublish("site=s01,class=robot"))).Targets.Total)
}

func TestFactNeverConfirmsALaterMessageOrAnotherEpoch(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(ledgertest.NewClosure("z0"))
	future := ledgertest.NewFact(first, receipt.Applied, 1, ledgertest.AllRobots...)
	future.Last = 100
	f.stampAndApply(&Command{Facts: []messages.SiteFacts{{Site: "s00", Data: future.Append(nil)}}})
	second := f.mustPublish(ledgertest.NewClosure("z0"))
	for _, epoch := range []message.Epoch{6, 8} {
		future.Epoch = epoch
		f.mergeFacts("s00", future)
	}
	f.mergeFacts("s00", ledgertest.NewFact(second, receipt.Skipped, 1, ledgertest.AllRobots...))
	ledgertest.ExpectEqual(t, "pending", []int{0, 4}, []int{f.mustGetStatus(first).Targets.Pending, f.mustGetStatus(second).Targets.Pending})
}

func TestRepeatedFactIsNarrowedToWhatIsNew(t *testing.T) {
	f := newFixture(t)
	var id message.ID
	for range 3 * messages.BlockLength {
		id = f.mustPublish(ledgertest.NewPublish("class=robot"))
	}
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0, ledgertest.Robot1))
	ledgertest.ExpectEqual(t, "repeat", nil, f.narrowFact(f.Own, new(ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0, ledgertest.Robot1))).Members)
	id = f.mustPublish(ledgertest.NewPublish("name=s00-robot-1"))
	narrowed := f.narrowFact(f.Own, new(ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0, ledgertest.Robot1)))
	ledgertest.ExpectEqual(t, "members", memberset.Of(ledgertest.Robot1), narrowed.Members)
	ledgertest.ExpectEqual(t, "range", []uint64{id.Serial.Sequence, id.Serial.Sequence}, []uint64{narrowed.First, narrowed.Last})
}

func TestRetentionRunsFromAcceptanceAndHistoryOutlivesIt(t *testing.T) {
	f := newFixture(t)
	request := ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.IdempotencyKey = "key" })
	id := f.mustPublish(request)
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
	delayed := f.mustPublish(ledgertest.NewPublish("site=s00,class=robot"))
	f.elapsed += 30 * time.Second
	f.advanceTime(30*time.Second - 1)
	ledgertest.ExpectEqual(t, "expired early", false, f.mustGetStatus(id).Expired)
	f.advanceTime(1)
	ledgertest.ExpectEqual(t, "message whose commit took 30 s", false, f.mustGetStatus(delayed).Expired)
	ledgertest.ExpectEqual(t, "record", &feed.Record{Position: leaseRecordCount + 3, Kind: feed.Expire, Reference: leaseRecordCount + 1}, f.Own.Feed.FindRecord(leaseRecordCount+3))
	ledgertest.ExpectEqual(t, "retained payloads", 1, f.payloads.retainedCount)

	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot1))
	late := f.mustGetPeer(id, "s00-robot-1")
	ledgertest.ExpectEqual(t, "late peer", []bool{true, true, true}, []bool{late.State == protocol.PeerRefused, late.Reason == protocol.ReasonExpired, late.LateReceipt})
	ledgertest.ExpectEqual(t, "targets", protocol.Counts{Total: 4, Delivered: 1, Refused: 3}, f.mustGetStatus(id).Targets)

	f.advanceTime(f.limits.History)
	ledgertest.ExpectEqual(t, "replay within history", id, f.mustPublish(request))
	f.advanceTime(1)
	_, err := f.FindEntry(id)
	ledgertest.ExpectError(t, err, protocol.Gone, "id")
	_, err = f.FindEntry(message.ID{Sender: ledgertest.TestSender, Serial: message.Serial{Epoch: 7, Sequence: 3}})
	ledgertest.ExpectError(t, err, protocol.NotFound, "id")
	ledgertest.ExpectEqual(t, "tombstone", id.Serial, f.Own.Feed.Base.FindLastPurged(ledgertest.TestSender, ledgertest.Robot3))
	ledgertest.ExpectEqual(t, "sequence after history", 3, f.mustPublish(request).Serial.Sequence)
}

func TestExpireNowIsIdempotent(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewPublish("class=robot"))
	for range 2 {
		f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
	}
	f.advanceTime(2 * time.Minute)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeFailed, f.mustGetStatus(id).Outcome)
	ledgertest.ExpectEqual(t, "feed head and payloads", []int{leaseRecordCount + 2, 0}, []int{int(f.Own.Feed.Head()), f.payloads.retainedCount})
}

func TestRefusalDetailsAreBounded(t *testing.T) {
	f := newSizedFixture(t, 1, 40)
	id := f.mustPublish(ledgertest.NewPublish("class=robot"))
	for i := range memberset.Index(40) {
		fact := ledgertest.NewFact(id, receipt.Refused, 0, ledgertest.Robot0+i)
		fact.Detail = fmt.Sprint(i)
		f.mergeFacts("s00", fact)
	}
	ledgertest.ExpectEqual(t, "refused", 40, f.mustGetStatus(id).Targets.Refused)
	ledgertest.ExpectEqual(t, "details", receipts.MaxRefusalCount+1, len(f.mustFind(id).Progress.Receipts.Refusals))
}

func drawFact(t *rapid.T, lastSequence uint64, outcomes ...receipt.Outcome) receipt.Fact {
	last := rapid.Uint64Range(1, max(lastSequence, 1)).Draw(t, "last")
	fact := ledgertest.NewFact(message.ID{Sender: ledgertest.TestSender, Serial: message.Serial{Epoch: 7, Sequence: last}}, rapid.SampledFrom(outcomes).Draw(t, "outcome"),
		receipt.Incarnation(rapid.IntRange(0, 2).Draw(t, "incarnation")), rapid.SliceOfN(rapid.SampledFrom(ledgertest.AllRobots), 1, 3).Draw(t, "members")...)
	fact.First = rapid.Uint64Range(1, last).Draw(t, "first")
	return fact
}

func TestConfirmationsEqualTheUnionOfFactsInAnyOrder(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const messageCount = 2*messages.RecentBlockCount*messages.BlockLength + 10
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		for i := range messageCount {
			f.mustPublish(ledgertest.NewPublish([]string{"site=s00,class=robot", "site=s00,zone=z0"}[i%2]))
		}
		facts := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) receipt.Fact {
			return drawFact(t, messageCount, receipt.Delivered, receipt.Applied)
		}), 1, 10).Draw(t, "facts")
		for command := range slices.Chunk(rapid.Permutation(append(facts, facts...)).Draw(t, "order"), rapid.IntRange(1, 10).Draw(t, "facts per command")) {
			f.mergeFacts("s00", command...)
		}
		for _, e := range f.Entries {
			var expected receipts.LevelSets
			for _, fact := range facts {
				for level := range zones.GetFactLevel(&fact) + 1 {
					if fact.First <= e.Number && e.Number <= fact.Last {
						expected[level].AddAll(fact.Members)
					}
				}
			}
			d, _ := e.FindDelivery(f.Own)
			if targets := d.Record.Targets; !d.Receipts.GetDelivered(targets).Equal(expected[protocol.LevelDelivered].Intersection(targets)) ||
				!d.Receipts.GetApplied(targets).Equal(expected[protocol.LevelApplied].Intersection(targets)) {
				t.Fatalf("message %d has receipts %+v, expected confirmations %v", e.Number, d.Receipts, expected)
			}
		}
	})
}

func TestSummariesFindExactlyTheOpenMessagesAcrossPurges(t *testing.T) {
	testtier.SkipUnlessLong(t)
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		for range 8 {
			retention := time.Duration(rapid.IntRange(1, 40).Draw(t, "retention")) * time.Minute
			for range rapid.SampledFrom([]int{1, messages.BlockLength + 1, messages.RecentBlockCount * messages.BlockLength}).Draw(t, "messages") {
				f.mustPublish(ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.Retention = retention }))
			}
			f.advanceTime(time.Duration(rapid.IntRange(0, 16).Draw(t, "minutes")) * time.Minute)
			for range 3 {
				fact := drawFact(t, f.LastNumber, receipt.Delivered, receipt.Applied)
				if rapid.Bool().Draw(t, "is cumulative") {
					fact.First = 1
				}
				f.mergeFacts("s00", fact, fact)
				for _, e := range f.Entries {
					if fact.First <= e.Number && e.Number <= fact.Last && e.Progress.Receipts.Awaited[zones.GetFactLevel(&fact)].Intersects(fact.Members) {
						t.Fatalf("message %d still awaits members of %+v", e.Number, fact)
					}
				}
				f.mergeFacts("s00", fact)
			}
		}
	})
}
