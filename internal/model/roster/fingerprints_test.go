package roster

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestOnlyAReplacedMemberIsUnmatched(t *testing.T) {
	const memberCount = 100
	fingerprints := (&Roster{Members: make([]Member, memberCount)}).ListFingerprints()
	for _, length := range []int{memberCount - 31, memberCount, memberCount + 1} {
		for index := range min(length, memberCount) {
			forked := &Roster{Members: make([]Member, length)}
			forked.Members[index].PublicKey[0] = 1
			if unmatched := forked.SelectUnmatched(fingerprints); !slices.Equal(unmatched, memberset.Of(memberset.Index(index))) {
				t.Fatalf("index %d of %d is replaced, and %v are unmatched", index, length, slices.Collect(unmatched.All()))
			}
		}
	}
}
