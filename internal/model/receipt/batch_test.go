package receipt

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

type memberClaim struct {
	claim  Claim
	member memberset.Index
}

type report struct {
	memberClaim
	incarnation Incarnation
}

func drawReport(t *rapid.T) report {
	claim := Claim{
		Sender:  rapid.SampledFrom([]message.Sender{"s00/a", "s00/b"}).Draw(t, "sender"),
		Epoch:   message.Epoch(rapid.IntRange(1, 2).Draw(t, "epoch")),
		First:   uint64(rapid.IntRange(1, 2).Draw(t, "first")),
		Last:    uint64(rapid.IntRange(2, 3).Draw(t, "last")),
		Outcome: Outcome(rapid.IntRange(0, int(Refused)).Draw(t, "outcome")),
	}
	member := memberset.Index(rapid.SampledFrom([]int{0, 1, 63, 64, 600}).Draw(t, "member"))
	return report{memberClaim{claim, member}, Incarnation(rapid.IntRange(0, 3).Draw(t, "incarnation"))}
}

// expandFacts lists each member's claims with their incarnation.
func expandFacts(facts []Fact) map[memberClaim]Incarnation {
	expanded := map[memberClaim]Incarnation{}
	for _, fact := range facts {
		rank := 0
		for member := range fact.Members.All() {
			var incarnation Incarnation
			if fact.Incarnations != nil {
				incarnation = fact.Incarnations[rank]
			}
			expanded[memberClaim{fact.Claim, member}] = incarnation
			rank++
		}
	}
	return expanded
}

// Reports take random routes through a random tree of relays, in random order and
// with repetition. The root must hold exactly the claims that were made.
func TestMergingIsAUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reports := rapid.SliceOf(rapid.Custom(drawReport)).Draw(t, "reports")
		expected := map[memberClaim]Incarnation{}
		relays := make([]Batch, rapid.IntRange(1, 6).Draw(t, "relay count"))
		for _, made := range rapid.Permutation(reports).Draw(t, "order") {
			expected[made.memberClaim] = max(expected[made.memberClaim], made.incarnation)
			for range rapid.IntRange(1, 2).Draw(t, "copies") {
				relays[rapid.IntRange(0, len(relays)-1).Draw(t, "relay")].AddClaim(&made.claim, made.member, made.incarnation)
			}
		}
		for child := len(relays) - 1; child > 0; child-- {
			for _, fact := range relays[child].Take() {
				reader := codec.NewReader(fact.Append(nil))
				received := ReadFact(&reader)
				if err := reader.Finish(); err != nil {
					t.Fatal(err)
				}
				for range rapid.IntRange(1, 2).Draw(t, "copies") {
					relays[rapid.IntRange(0, child-1).Draw(t, "parent")].AddFact(&received)
				}
			}
		}
		if actual := expandFacts(relays[0].Take()); !maps.Equal(actual, expected) {
			t.Fatalf("the root has %v, expected %v", actual, expected)
		}
	})
}

func TestEqualClaimsBecomeOneFact(t *testing.T) {
	var batch Batch
	for member := range memberset.Index(633) {
		batch.AddClaim(&Claim{Sender: "s00/notices", Epoch: 7, First: 1, Last: 9000}, member, 0)
	}
	facts := batch.Take()
	if len(facts) != 1 || facts[0].Members.Len() != 633 || len(facts[0].Append(nil)) > 32 {
		t.Errorf("633 equal claims became %v", facts)
	}
	if remaining := batch.Take(); len(remaining) != 0 {
		t.Errorf("%d facts remain after Take, expected 0", len(remaining))
	}
}
