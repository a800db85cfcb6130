package kernwick

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChangesOfATreeAreExactlyItsChangedSenders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	versions := []Cursor{{}}
	for step := range uint64(2000) {
		cursor := versions[max(0, len(versions)-1-random.IntN(3))]
		for range random.IntN(3) {
			cursor.Advance(ID{Sender: fmt.Sprint("s/", random.IntN(300)), Epoch: 1, Sequence: step + 1})
		}
		base := versions[max(0, len(versions)-1-random.IntN(1+random.IntN(100)))].tree
		versions = append(versions, cursor)
		var expected, actual []string
		cursor.tree.visitPositions(func(p *position) {
			if p.ranges != base.findRanges(p.sender) {
				expected = append(expected, p.sender)
			}
		})
		cursor.tree.visitChanges(base, func(p *position) { actual = append(actual, p.sender) })
		if !slices.Equal(actual, expected) {
			t.Fatalf("step %d: the changes are %v, expected %v", step, actual, expected)
		}
	}
}
