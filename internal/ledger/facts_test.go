package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestOnlyRequiredReceiptsComplete(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(newClosure("z0"))
	f.mergeFacts("s00", newFact(id, receipt.Applied, 1, robot0, robot1, robot3, scanner))
	f.mergeFacts("s01", newFact(id, receipt.Applied, 1, robot2))
	status := f.mustGetStatus(id)
	expectEqual(t, "outcome", OutcomePending, status.Outcome)
	expectEqual(t, "targets", Counts{Total: 4, Delivered: 3, Applied: 3, Pending: 1}, status.Targets)

	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, robot2))
	status = f.mustGetStatus(id)
	expectEqual(t, "outcomes", []Outcome{OutcomeComplete, OutcomePending}, []Outcome{status.Outcome, status.AppliedOutcome})
	expectEqual(t, "completed_at is set", false, status.CompletedAt.IsZero())
	expectEqual(t, "empty require", OutcomeComplete, f.mustGetStatus(f.mustPublish(newClosure("empty"))).Outcome)
}

func TestRefusalStaysInTheDenominatorAndIsFinal(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(newPublish("site=s00,class=robot", func(p *Publish) { p.Threshold.PartsPerMillion = 750_000 }))
	refusal := newFact(id, receipt.Refused, 1, robot0, robot1)
	refusal.Detail = "bad JSON"
	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, robot1), refusal, newFact(id, receipt.Applied, 1, robot0))
	expectEqual(t, "refused peer", Peer{Site: "s00", Name: "s00-robot-0", Index: robot0, State: PeerRefused, Required: true, Reason: ReasonVersion, Detail: "bad JSON"},
		f.mustGetPeer(id, "s00-robot-0"))
	expectEqual(t, "outcome", OutcomePending, f.mustGetStatus(id).Outcome)

	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-2"}})
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-1"}})
	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, allRobots...))
	status := f.mustGetStatus(id)
	expectEqual(t, "outcome", OutcomeFailed, status.Outcome)
	expectEqual(t, "required", Counts{Total: 4, Delivered: 2, Refused: 2}, status.Required)
	expectEqual(t, "reason", ReasonRemoved, f.mustGetPeer(id, "s00-robot-2").Reason)
}

func TestImportedRemovalRefusesPendingTargets(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(newPublish("site=s01,class=robot"))
	next := f.findSite("s01").getRoster().CloneNextVersion()
	next.Members[robot1].Removed = true
	f.stampAndApply(&command{Roster: next})
	f.stampAndApply(&command{Roster: newTestRoster("s01", 4)})
	expectEqual(t, "reason", ReasonRemoved, f.mustGetPeer(id, "s01-robot-1").Reason)
	expectEqual(t, "later targets", 3, f.mustGetStatus(f.mustPublish(newPublish("site=s01,class=robot"))).Targets.Total)
}

func TestFactNeverConfirmsALaterMessageOrAnotherEpoch(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(newClosure("z0"))
	future := newFact(first, receipt.Applied, 1, allRobots...)
	future.Last = 100
	f.stampAndApply(&command{Facts: []siteFacts{{Site: "s00", Data: future.Append(nil)}}})
	second := f.mustPublish(newClosure("z0"))
	for _, epoch := range []message.Epoch{6, 8} {
		future.Epoch = epoch
		f.mergeFacts("s00", future)
	}
	f.mergeFacts("s00", newFact(second, receipt.Skipped, 1, allRobots...))
	expectEqual(t, "pending", []int{0, 4}, []int{f.mustGetStatus(first).Targets.Pending, f.mustGetStatus(second).Targets.Pending})
}

func TestRepeatedFactIsNarrowedToWhatIsNew(t *testing.T) {
	f := newFixture(t)
	var id message.ID
	for range 3 * blockLength {
		id = f.mustPublish(newPublish("class=robot"))
	}
	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, robot0, robot1))
	expectEqual(t, "repeat", nil, f.narrowFact(f.own, new(newFact(id, receipt.Delivered, 1, robot0, robot1))).Members)
	id = f.mustPublish(newPublish("name=s00-robot-1"))
	narrowed := f.narrowFact(f.own, new(newFact(id, receipt.Delivered, 1, robot0, robot1)))
	expectEqual(t, "members", memberset.Of(robot1), narrowed.Members)
	expectEqual(t, "range", []uint64{id.Serial.Sequence, id.Serial.Sequence}, []uint64{narrowed.First, narrowed.Last})
}

func TestRetentionRunsFromAcceptanceAndHistoryOutlivesIt(t *testing.T) {
	f := newFixture(t)
	request := newPublish("site=s00,class=robot", func(p *Publish) { p.IdempotencyKey = "key" })
	id := f.mustPublish(request)
	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, robot0))
	delayed := f.mustPublish(newPublish("site=s00,class=robot"))
	f.elapsed += 30 * time.Second
	f.advanceTime(30*time.Second - 1)
	expectEqual(t, "expired early", false, f.mustGetStatus(id).Expired)
	f.advanceTime(1)
	expectEqual(t, "message whose commit took 30 s", false, f.mustGetStatus(delayed).Expired)
	expectEqual(t, "record", &feed.Record{Position: leaseRecordCount + 3, Kind: feed.Expire, Reference: leaseRecordCount + 1}, f.own.feed.FindRecord(leaseRecordCount+3))
	expectEqual(t, "retained payloads", 1, f.payloads.retainedCount)

	f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, robot1))
	late := f.mustGetPeer(id, "s00-robot-1")
	expectEqual(t, "late peer", []bool{true, true, true}, []bool{late.State == PeerRefused, late.Reason == ReasonExpired, late.LateReceipt})
	expectEqual(t, "targets", Counts{Total: 4, Delivered: 1, Refused: 3}, f.mustGetStatus(id).Targets)

	f.advanceTime(f.limits.History)
	expectEqual(t, "replay within history", id, f.mustPublish(request))
	f.advanceTime(1)
	_, err := f.findEntry(id)
	expectError(t, err, Gone, "id")
	_, err = f.findEntry(message.ID{Sender: testSender, Serial: message.Serial{Epoch: 7, Sequence: 3}})
	expectError(t, err, NotFound, "id")
	expectEqual(t, "tombstone", id.Serial, f.own.feed.Base.FindLastPurged(testSender, robot3))
	expectEqual(t, "sequence after history", 3, f.mustPublish(request).Serial.Sequence)
}

func TestExpireNowIsIdempotent(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(newPublish("class=robot"))
	for range 2 {
		f.mustSubmit(&Request{Operation: &Expire{ID: id}})
	}
	f.advanceTime(2 * time.Minute)
	expectEqual(t, "outcome", OutcomeFailed, f.mustGetStatus(id).Outcome)
	expectEqual(t, "feed head and payloads", []int{leaseRecordCount + 2, 0}, []int{int(f.own.feed.Head()), f.payloads.retainedCount})
}

func TestRefusalDetailsAreBounded(t *testing.T) {
	f := newSizedFixture(t, 1, 40)
	id := f.mustPublish(newPublish("class=robot"))
	for i := range memberset.Index(40) {
		fact := newFact(id, receipt.Refused, 0, robot0+i)
		fact.Detail = fmt.Sprint(i)
		f.mergeFacts("s00", fact)
	}
	expectEqual(t, "refused", 40, f.mustGetStatus(id).Targets.Refused)
	expectEqual(t, "details", maxRefusalCount+1, len(f.mustFind(id).progress.receipts.refusals))
}

func drawFact(t *rapid.T, lastSequence uint64, outcomes ...receipt.Outcome) receipt.Fact {
	last := rapid.Uint64Range(1, max(lastSequence, 1)).Draw(t, "last")
	fact := newFact(message.ID{Sender: testSender, Serial: message.Serial{Epoch: 7, Sequence: last}}, rapid.SampledFrom(outcomes).Draw(t, "outcome"),
		receipt.Incarnation(rapid.IntRange(0, 2).Draw(t, "incarnation")), rapid.SliceOfN(rapid.SampledFrom(allRobots), 1, 3).Draw(t, "members")...)
	fact.First = rapid.Uint64Range(1, last).Draw(t, "first")
	return fact
}

func TestConfirmationsEqualTheUnionOfFactsInAnyOrder(t *testing.T) {
	const messageCount = 2*recentBlockCount*blockLength + 10
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		for i := range messageCount {
			f.mustPublish(newPublish([]string{"site=s00,class=robot", "site=s00,zone=z0"}[i%2]))
		}
		facts := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) receipt.Fact {
			return drawFact(t, messageCount, receipt.Delivered, receipt.Applied)
		}), 1, 10).Draw(t, "facts")
		for command := range slices.Chunk(rapid.Permutation(append(facts, facts...)).Draw(t, "order"), rapid.IntRange(1, 10).Draw(t, "facts per command")) {
			f.mergeFacts("s00", command...)
		}
		for _, e := range f.entries {
			var expected levelSets
			for _, fact := range facts {
				for level := range getFactLevel(&fact) + 1 {
					if fact.First <= e.number && e.number <= fact.Last {
						expected[level].AddAll(fact.Members)
					}
				}
			}
			d, _ := e.findDelivery(f.own)
			if targets := d.record.Targets; !d.receipts.getDelivered(targets).Equal(expected[LevelDelivered].Intersection(targets)) ||
				!d.receipts.getApplied(targets).Equal(expected[LevelApplied].Intersection(targets)) {
				t.Fatalf("message %d has receipts %+v, expected confirmations %v", e.number, d.receipts, expected)
			}
		}
	})
}

func TestSummariesFindExactlyTheOpenMessagesAcrossPurges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		for range 8 {
			retention := time.Duration(rapid.IntRange(1, 40).Draw(t, "retention")) * time.Minute
			for range rapid.SampledFrom([]int{1, blockLength + 1, recentBlockCount * blockLength}).Draw(t, "messages") {
				f.mustPublish(newPublish("site=s00,class=robot", func(p *Publish) { p.Retention = retention }))
			}
			f.advanceTime(time.Duration(rapid.IntRange(0, 16).Draw(t, "minutes")) * time.Minute)
			for range 3 {
				fact := drawFact(t, f.LastNumber, receipt.Delivered, receipt.Applied)
				if rapid.Bool().Draw(t, "is cumulative") {
					fact.First = 1
				}
				f.mergeFacts("s00", fact, fact)
				for _, e := range f.entries {
					if fact.First <= e.number && e.number <= fact.Last && e.progress.receipts.awaited[getFactLevel(&fact)].Intersects(fact.Members) {
						t.Fatalf("message %d still awaits members of %+v", e.number, fact)
					}
				}
				f.mergeFacts("s00", fact)
			}
		}
	})
}
