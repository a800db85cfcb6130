package roster

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
)

func TestEditsAreEncodedAndAreNoRevocation(t *testing.T) {
	expected := &Roster{Site: "s00", Version: 2, Settings: Settings{RobotClasses: []string{"robot"}}, Edits: Edits{{Epoch: 1 << 47, Version: 2}}}
	reader := codec.NewReader(expected.Append(nil))
	actual := Read(&reader)
	if !slices.Equal(actual.Edits, expected.Edits) || len(actual.RevokedTokens) != 0 {
		t.Errorf("the decoded roster is %+v, expected %+v", actual, expected)
	}
}

func TestRosterSupersedesEachOfItsAncestors(t *testing.T) {
	ancestors := []*Roster{{Site: "s00", Version: GenesisVersion}}
	for index := range uint64(4 * maxEditCount) {
		next := ancestors[index].CloneNextVersion()
		next.AddEdits(Edit{Epoch: 1 + index/2, Version: next.Version})
		for _, ancestor := range ancestors {
			if !next.Supersedes(ancestor) {
				t.Fatalf("edits %v do not supersede %v", next.Edits, ancestor.Edits)
			}
		}
		ancestors = append(ancestors, next)
	}
}
