package roster

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestKeySumsLocateEachReplacedMember(t *testing.T) {
	const memberCount = 200
	original := &Roster{Members: make([]Member, memberCount)}
	sums := original.ComputeKeySums()
	if unmatched := (&Roster{Members: make([]Member, memberCount+1)}).SelectUnmatched(memberCount, sums); !unmatched.IsEmpty() {
		t.Errorf("%d members of a longer roster are unmatched, expected none", unmatched.Len())
	}
	for index := range memberCount {
		forked := &Roster{Members: slices.Clone(original.Members)}
		forked.Members[index].PublicKey[0] = 1
		unmatched := forked.SelectUnmatched(memberCount, sums)
		if !unmatched.Contains(memberset.Index(index)) || unmatched.Len() > max(1, memberCount-index-singleSegmentCount+1) {
			t.Errorf("index %d is replaced, and %v are unmatched", index, slices.Collect(unmatched.All()))
		}
	}
}
