package checker

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRestartedVotersNeedAnAdmittedMajorityOrEveryVoter(t *testing.T) {
	voters := []int{0, 1, 2, 3, 4}
	fleet := &scenario.Scenario{Nodes: make([]scenario.Node, len(voters)), Sites: make([]scenario.Site, 1)}
	// Voter 4 is paused from 1 to 9 s, and the first restartedCount voters are down from 2 to 3 s.
	for restartedCount, expected := range map[int]intervals{1: nil, 2: {{2 * second, 9*second + 1}}, 4: {{2 * second, 9*second + 1}}} {
		h := newHealth(fleet, &Timeline{Voters: [][]int{voters}, Faults: []Fault{
			{Interval: Interval{second, 9 * second}, Action: scenario.ActionPause, Nodes: voters[4:]},
			{Interval: Interval{2 * second, 3 * second}, Action: scenario.ActionKill, Nodes: voters[:restartedCount]},
		}})
		if !slices.Equal(h.outages[0], expected) {
			t.Errorf("with %d restarted voters, the outages are %v, expected %v", restartedCount, h.outages[0], expected)
		}
	}
}
