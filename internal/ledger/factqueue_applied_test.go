package ledger

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestAppliedFactsAreMergedUnlessACallerWaitsForThem(t *testing.T) {
	c := newTestCluster(t, Limits{})
	id, leader := c.mustCall(&Request{Operation: newPublish("site=s00,class=robot")}).Status.ID, c.waitForLeader()
	reportApplied := func(robot memberset.Index) {
		leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(id, receipt.Applied, 1, robot)}, false)
		leader.deadline = 0
		c.runFor(2 * maxFactSpacing)
	}
	countApplied := func() int { return c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.Targets.Applied }
	reportApplied(robot0)
	reportApplied(robot1)
	expectEqual(t, "applied without a caller", 1, countApplied())
	c.runFor(appliedFactSpacing)
	expectEqual(t, "applied after the spacing", 2, countApplied())

	c.callLeader(&Request{Operation: &EventsQuery{ID: id}})
	c.runFor(appliedPollTimeout + time.Second)
	reportApplied(robot2)
	reportApplied(robot3)
	expectEqual(t, "applied during a watch", 4, countApplied())
}

func TestSplitKeepsTheHighestIncarnationOfEachMemberAndMessage(t *testing.T) {
	const memberCount, sequenceCount = 4, 8
	tabulateFacts := func(facts []receipt.Fact) (table [sequenceCount + 1][memberCount]receipt.Incarnation) {
		for _, fact := range facts {
			for rank, member := range slices.Collect(fact.Members.All()) {
				for sequence := fact.First; sequence <= fact.Last; sequence++ {
					table[sequence][member] = max(table[sequence][member], fact.Incarnations[rank])
				}
			}
		}
		return table
	}
	rapid.Check(t, func(t *rapid.T) {
		var batch receipt.Batch
		for range rapid.IntRange(1, 12).Draw(t, "claims") {
			first := rapid.Uint64Range(1, sequenceCount).Draw(t, "first")
			claim := receipt.Claim{Sender: "s00/a", Epoch: 1, Outcome: receipt.Applied, First: first, Last: rapid.Uint64Range(first, sequenceCount).Draw(t, "last")}
			batch.AddClaim(&claim, memberset.Index(rapid.IntRange(0, memberCount-1).Draw(t, "member")), receipt.Incarnation(rapid.IntRange(1, 3).Draw(t, "incarnation")))
		}
		facts := batch.Take()
		expectEqual(t, "incarnations", tabulateFacts(facts), tabulateFacts(splitOverlaps(facts)))
	})
}
