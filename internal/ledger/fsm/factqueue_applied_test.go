package fsm

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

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
		ledgertest.ExpectEqual(t, "incarnations", tabulateFacts(facts), tabulateFacts(SplitOverlaps(facts)))
	})
}
