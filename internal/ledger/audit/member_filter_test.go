package audit

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestMemberFilterSelectsADecisionThatReliesOnItsImmobilization(t *testing.T) {
	for name, expectedCount := range map[string]int{"r1": 1, "r2": 0} {
		filter := Filter{Members: map[string]memberset.Set{"": memberset.Of(1)}, MemberName: name}
		if events := filter.SelectEvents([]Event{{Decision: &Decision{Overrides: []Override{{Name: "r1"}}}}}); len(events) != expectedCount {
			t.Errorf("filter for %s selects %d events, expected %d", name, len(events), expectedCount)
		}
	}
}
