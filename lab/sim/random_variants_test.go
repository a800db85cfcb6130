package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

var variantRunCount = flag.Uint64("variant-runs", 16, "the number of seeds of each variant of the random runs")

// randomVariant changes random runs in a way that ExecuteRandom never draws.
type randomVariant struct {
	newGenerator func(seed uint64) *generator
	amend        func(g *generator, plan *scenario.Plan, drawn *noise, voters [][]int)
	// toleratedRules are those that an open bug breaks in this variant.
	toleratedRules []checker.Rule
}

func checkVariant(t *testing.T, variant randomVariant) {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	for seed := range *variantRunCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var description strings.Builder
			g := variant.newGenerator(seed)
			result, err := executeGenerated(t.Context(), g, Options{}, &description, func(plan *scenario.Plan, drawn *noise, voters [][]int) {
				if variant.amend != nil {
					variant.amend(g, plan, drawn, voters)
				}
			})
			if err != nil {
				t.Fatalf("%v\n%s", err, &description)
			}
			for _, rule := range variant.toleratedRules {
				delete(result.ViolationsByRule, rule)
			}
			hasOtherFailure := slices.ContainsFunc(result.Failures, func(failure string) bool { return !strings.HasPrefix(failure, "violations is") })
			if len(result.ViolationsByRule) > 0 || hasOtherFailure {
				t.Errorf("%v\n%s\n%s", result.ViolationsByRule, strings.Join(slices.Concat(result.Failures, result.ViolationDetails), "\n"), &description)
			}
		})
	}
}

// failMajority replaces the faults that can destroy a gateway's data by overlapping ones of most voters of a ledger, which keep their disks.
func failMajority(g *generator, plan *scenario.Plan, _ *noise, voters [][]int) {
	plan.Faults = slices.DeleteFunc(plan.Faults, func(event scenario.FaultEvent) bool {
		return event.Action.ReplacesDisk() && (len(event.Nodes) == 0 || g.scenario.Nodes[event.Nodes[0]].IsGateway())
	})
	for index := range plan.VoterChanges {
		plan.VoterChanges[index].NextFault = nil
	}
	ledger, overlapAt := drawOne(g, voters...), g.drawDuration(time.Second, randomDuration-time.Second)
	for _, index := range g.Perm(len(ledger))[:len(ledger)/2+1] {
		action := drawOne(g, scenario.ActionPause, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionIsolate)
		event := g.drawEvent(action, overlapAt-g.drawDuration(0, time.Second), 4*time.Second, ledger[index])
		event.For += overlapAt - event.At
		plan.Faults = append(plan.Faults, event)
	}
	slices.SortStableFunc(plan.Faults, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
}

func TestRandomRunsWithAFailedMajorityPass(t *testing.T) {
	checkVariant(t, randomVariant{newGenerator: newGenerator, amend: failMajority})
}

// K32 delays deliveries at this loss. TestHeavyLossAddsAtMostTwoSeconds shows that.
func TestRandomRunsWithHeavyLossAndTheLongestDelayAreOnlyLate(t *testing.T) {
	checkVariant(t, randomVariant{
		newGenerator: func(seed uint64) *generator {
			g := newGenerator(seed)
			g.scenario.FindClass(scenario.RobotClass).Loss = 0.1
			return g
		},
		amend: func(_ *generator, _ *scenario.Plan, drawn *noise, _ [][]int) {
			drawn.MaxDelay, drawn.Reordering = datagram.MaxLifetime, max(drawn.Reordering, 0.01)
		},
		toleratedRules: []checker.Rule{checker.RuleHealthyDelay},
	})
}

// A purge hides a later loss of the message.
func TestRandomRunsWithAShortHistoryPassWithTheDefault(t *testing.T) {
	checkVariant(t, randomVariant{newGenerator: func(seed uint64) *generator {
		g := newGenerator(3*seed + 1)
		g.scenario.History = 0
		return g
	}})
}
