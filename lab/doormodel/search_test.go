package doormodel

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

var isExhaustive = flag.Bool("exhaustive", false, "also search the configurations that take minutes")

// searchViolation visits every reachable state, or returns the shortest trace to one for which isViolation holds.
func searchViolation[State comparable](initial State, expand func(*State, func(State, string)), isViolation func(*State) bool) (stateCount int, trace []string) {
	queue, parents, visited := []State{initial}, []int32{-1}, map[State]struct{}{initial: {}}
	for index := 0; index < len(queue); index++ {
		current := queue[index]
		if isViolation(&current) {
			for ; index > 0; index = int(parents[index]) {
				trace = append(trace, describeStep(expand, queue[parents[index]], queue[index]))
			}
			slices.Reverse(trace)
			break
		}
		expand(&current, func(next State, _ string) {
			if _, isVisited := visited[next]; !isVisited {
				visited[next], queue, parents = struct{}{}, append(queue, next), append(parents, int32(index))
			}
		})
	}
	return len(queue), trace
}

func describeStep[State comparable](expand func(*State, func(State, string)), from, to State) (description string) {
	expand(&from, func(next State, step string) {
		if next == to {
			description = step
		}
	})
	return description
}

// searchStates returns the shortest trace to a collision, if there is one.
// clearCount counts the states in which the zone is clear although the robot lacks the closure.
func (c *configuration) searchStates() (stateCount, clearCount int, trace []string) {
	initial := c.newInitialState()
	initial.normalize()
	expand := func(s *state, emit func(state, string)) {
		c.expandState(s, func(next state, step string) {
			next.normalize()
			emit(next, step)
		})
	}
	stateCount, trace = searchViolation(initial, expand, func(s *state) bool {
		if s.isOccupied && !s.robot.hasClosure {
			clearCount++
		}
		return s.hasCollision
	})
	return stateCount, clearCount, trace
}

func (c configuration) withMutant(removed mutant) configuration {
	c.mutant = removed
	return c
}

func (c configuration) withReturnRule(rule returnRule) configuration {
	c.returnRule = rule
	return c
}

// Each mutant is searched in a configuration that TestRulesAreSafe searches without it.
var (
	suspensions     = configuration{limits: counts{closures: 1, suspensions: 2}, datesBlocks: true}
	parks           = configuration{limits: counts{closures: 1, suspensions: 1, parks: 1}}
	spare           = configuration{limits: counts{closures: 1}, isSpare: true}
	longerLimit     = configuration{limits: counts{closures: 1, suspensions: 1, limitChanges: 1}}
	shorterLimit    = configuration{limits: counts{closures: 1, suspensions: 1, limitChanges: 1, restarts: 1}, startsLong: true}
	lookahead       = configuration{limits: counts{closures: 1, lapseSwitches: 2}, hasFeed: true, delaysReports: true}
	lookaheadLimits = configuration{limits: counts{closures: 1, limitChanges: 1, restarts: 1}, hasFeed: true, startsLong: true}
	noGuarantee     = configuration{limits: counts{closures: 1, suspensions: 1}, hasFeed: true, lacksGuarantee: true}
	messageClosure  = configuration{limits: counts{closures: 1, suspensions: 1}, ignoresClosure: true}
)

var endedBlocks = configuration{limits: counts{closures: 1, suspensions: 2}, returnRule: relayRequiresNewAge, keepsEndedBlocks: true}

func TestRulesAreSafe(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, test := range []struct {
		name    string
		config  configuration
		isLarge bool
	}{
		{name: "suspensions", config: suspensions},
		{name: "suspensions, ended by the relay's rule", config: suspensions.withReturnRule(relayRequiresNewAge)},
		{name: "a second suspension keeps the first", config: endedBlocks},
		{name: "a park", config: parks},
		{name: "a park, ended by the relay's rule", config: parks.withReturnRule(relayRequiresNewAge)},
		{name: "a spare", config: spare},
		{name: "a spare, started by the relay's rule", config: spare.withReturnRule(relayRequiresNewAge)},
		{name: "a longer limit", config: longerLimit},
		{name: "a shorter limit", config: shorterLimit},
		{name: "lookahead", config: lookahead},
		{name: "lookahead and a shorter limit", config: lookaheadLimits},
		{name: "no stop guarantee", config: noGuarantee},
		{name: "a message for a class that only zones gate", config: messageClosure},
		{name: "a reopening", config: configuration{limits: counts{closures: 2, suspensions: 1}}},

		{name: "every block and a shorter limit", isLarge: true, config: configuration{
			limits: counts{closures: 1, suspensions: 1, parks: 1, limitChanges: 1, restarts: 1}, startsLong: true, returnRule: relayRequiresNewAge,
		}},
		{name: "a reopening and a park, ended by the relay's rule", isLarge: true, config: configuration{
			limits: counts{closures: 2, suspensions: 1, parks: 1}, returnRule: relayRequiresNewAge,
		}},
		{name: "lookahead, a suspension and a longer limit", isLarge: true, config: configuration{
			limits: counts{closures: 1, suspensions: 1, limitChanges: 1}, hasFeed: true,
		}},
	} {
		if test.isLarge && !*isExhaustive {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			stateCount, clearCount, trace := test.config.searchStates()
			if trace != nil {
				t.Fatalf("the robot moves in a clear zone after:\n%s", strings.Join(trace, "\n"))
			}
			if expected := !test.config.ignoresClosure; clearCount > 0 != expected {
				t.Errorf("the zone is clear without the robot's closure in %d states; expected any: %t", clearCount, expected)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachRuleAndAssumptionIsNeeded(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for name, config := range map[string]configuration{
		"the wait omits braking_time":                        suspensions.withMutant(waitOmitsBrakingTime),
		"the wait omits the limit of an earlier start":       shorterLimit.withMutant(waitOmitsEarlierLimit),
		"a suspension counts from its proposal":              suspensions.withMutant(blockCountsFromProposal),
		"a new leader takes a suspension for old":            suspensions.withMutant(newLeaderTakesBlockForOld),
		"a date applies to a later suspension":               suspensions.withMutant(blockDateNamesNoRecord),
		"an age reaches a relay that lacks the feed":         suspensions.withMutant(ageOvertakesFeed),
		"a suspended robot gets a lease":                     suspensions.withMutant(suspendedRobotGetsLease),
		"a return needs only a commit":                       suspensions.withMutant(returnNeedsNoState),
		"a return checks the state when it is proposed":      suspensions.withMutant(returnChecksStateOnlyAtProposal),
		"an ended suspension covers a later closure":         endedBlocks.withMutant(endedBlockCoversLaterClosure),
		"a park counts at once":                              parks.withMutant(parkCountsAtOnce),
		"a parked robot gets a lease":                        parks.withMutant(parkedRobotGetsLease),
		"unparking needs only a commit":                      parks.withMutant(unparkNeedsNoState),
		"a spare gets a lease":                               spare.withMutant(spareGetsLease),
		"a spare needs only a position":                      spare.withMutant(spareNeedsNoState),
		"lookahead need not cover braking_time":              lookaheadLimits.withMutant(lookaheadOmitsBrakingTime),
		"lookahead covers only the declared limit":           lookaheadLimits.withMutant(lookaheadUsesDeclaredLimit),
		"lookahead covers only the latest start's limit":     lookaheadLimits.withMutant(lookaheadOmitsEarlierLimit),
		"lookahead counts after the deadline":                lookahead.withMutant(lookaheadOutlastsDeadline),
		"lookahead counts without a deadline":                lookahead.withMutant(lookaheadNeedsNoDeadline),
		"lookahead survives a new deadline":                  lookahead.withMutant(lookaheadSurvivesNewDeadline),
		"lookahead survives a report without one":            lookahead.withMutant(lookaheadSurvivesLaterReport),
		"the deadline counts from the report's commit":       lookahead.withMutant(deadlineCountsFromCommit),
		"a lapsed position keeps its zones":                  noGuarantee.withMutant(lapsedRobotKeepsItsZones),
		"a suspension replaces the stop guarantee":           noGuarantee.withMutant(suspensionReplacesGuarantee),
		"a permit's end replaces the receipt of a message":   messageClosure.withMutant(permitReplacesReceiptOfMessage),
		"the robot is faster than its position feed assumes": {limits: counts{closures: 1}, hasFeed: true, hasFastRobot: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, _, trace := config.searchStates()
			if trace == nil {
				t.Fatalf("none of %d states has a collision", stateCount)
			}
			t.Log(strings.Join(trace, "; "))
		})
	}
}
