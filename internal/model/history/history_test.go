package history

import (
	"math"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestCountersNameTheirHistory(t *testing.T) {
	for n := Number(1); n <= MaxNumber; n++ {
		first := [...]Number{
			OfEpoch(n.BaseEpoch()), OfTerm(n.BaseTerm()),
			OfRosterVersion(n.BaseRosterVersion()), OfIncarnation(n.BaseIncarnation()),
		}
		previous := [...]Number{
			OfEpoch(n.BaseEpoch() - 1), OfTerm(n.BaseTerm() - 1),
			OfRosterVersion(n.BaseRosterVersion() - 1), OfIncarnation(n.BaseIncarnation() - 1),
		}
		if first != [...]Number{n, n, n, n} || previous != [...]Number{n - 1, n - 1, n - 1, n - 1} {
			t.Fatalf("history %d: the base values belong to %v, and their predecessors to %v", n, first, previous)
		}
	}
}

func TestNextEpochStaysInItsHistory(t *testing.T) {
	const releasedEpoch = message.Epoch(math.MaxUint32) << 16
	for _, previous := range []message.Epoch{0, releasedEpoch, Number(3).BaseEpoch() - 1, Number(3).BaseEpoch() + 7} {
		for _, random := range []uint64{0, math.MaxUint64} {
			next, isValid := Number(3).NextEpoch(previous, random)
			if !isValid || OfEpoch(next) != 3 || next.Continues(previous) || next < previous {
				t.Errorf("NextEpoch(%#x, %#x) = %#x, %t", previous, random, next, isValid)
			}
		}
	}
	if next, isValid := Number(3).NextEpoch(Number(4).BaseEpoch()-minEpochStep-1, 0); isValid {
		t.Errorf("epoch %#x is valid, although its message epochs reach the next history", next)
	}
}

func TestRelateTo(t *testing.T) {
	own := Identity{Number: 2, ID: 5}
	for other, expected := range map[Identity]Relation{
		own: Same, {}: Later, {Number: 1, ID: 5}: Later, {Number: 3, ID: 1}: Earlier, {Number: 2, ID: 6}: Conflicting,
	} {
		if actual := own.RelateTo(other); actual != expected {
			t.Errorf("%v.RelateTo(%v) = %d, expected %d", own, other, actual, expected)
		}
	}
}
