package historymodel

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

var isExhaustive = flag.Bool("exhaustive", false, "also search the configurations that take minutes")

type searchResult struct {
	stateCount int
	found      violation
	// trace has the steps to the first state with a violation that ends the search.
	trace []string
}

// searchStates visits every reachable state, or stops at the first with one of the violations in stopAt.
func (c *configuration) searchStates(stopAt violation) (result searchResult) {
	seeds := [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	initial := newInitialState()
	initial.normalize()
	queue, parents, visited := []state{initial}, []int32{-1}, map[[2]uint64]struct{}{}
	for index := 0; index < len(queue); index++ {
		current := queue[index]
		result.stateCount, result.found = index+1, result.found|current.findViolations()
		if result.found&stopAt != 0 {
			for ; index > 0; index = int(parents[index]) {
				result.trace = append(result.trace, c.describeStep(&queue[parents[index]], &queue[index]))
			}
			slices.Reverse(result.trace)
			break
		}
		c.expandState(&current, func(next state, _ string, _ ...uint8) {
			next.normalize()
			key := [2]uint64{maphash.Comparable(seeds[0], next), maphash.Comparable(seeds[1], next)}
			if _, isVisited := visited[key]; !isVisited {
				visited[key], queue, parents = struct{}{}, append(queue, next), append(parents, int32(index))
			}
		})
	}
	return result
}

func (c *configuration) describeStep(from, to *state) (description string) {
	c.expandState(from, func(next state, format string, operands ...uint8) {
		if next.normalize(); next == *to {
			arguments := make([]any, len(operands))
			for i, operand := range operands {
				arguments[i] = operand
			}
			description = fmt.Sprintf(format, arguments...)
		}
	})
	return description
}

const (
	anyViolation = lostEntry | falseClear | silentOpen | falseCompleteness | halt
	// An excluded voter that runs can accept a closure which stops no robot, and is halted on contact.
	forkViolations = silentOpen | halt
)

var (
	// replacements keep three voters, demotions leave two, and migrations end on a sole voter that was none at first.
	replacements = []gatewaySet{0b0111, 0b1011, 0b1101}
	demotions    = []gatewaySet{0b0111, 0b0011, 0b1001}
	migrations   = []gatewaySet{0b1001, 0b1000}
	// The first three gateways are interchangeable, so these represent the survivors of a first recovery.
	distinctSurvivors = []gatewaySet{0b0001, 0b0011, 0b0111, 0b1000, 0b1001}
	smallSurvivors    = []gatewaySet{0b0001, 0b0010, 0b1000, 0b0011}
)

func TestProtocolIsSafe(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, test := range []struct {
		name      string
		config    configuration
		permitted violation
		isLarge   bool
	}{
		{name: "power cuts, wipes and a rollback", config: configuration{wipeCount: 3, rollbackCount: 1, robotWipeCount: 1}},
		{name: "a replacement", config: configuration{voterChangeCount: 1, voterSets: replacements[1:2], wipeCount: 1, rollbackCount: 1}},
		{name: "a demotion and its reversal", config: configuration{voterChangeCount: 2, voterSets: demotions[:2], rollbackCount: 1}},
		{name: "a migration", config: configuration{voterChangeCount: 2, voterSets: migrations}},
		{name: "a recovery", config: configuration{
			recoveryCount: 1, survivorSets: distinctSurvivors, wipeCount: 1, allowsAbsentRobot: true,
		}},
		{name: "two recoveries with an outdated counter", permitted: halt, config: configuration{
			recoveryCount: 2, survivorSets: smallSurvivors, wipeCount: 1, allowsAbsentRobot: true, hasOutdatedCounter: true,
		}},
		{name: "excluded voters keep running", permitted: forkViolations, config: configuration{
			exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: []gatewaySet{0b0001, 0b1000},
		}},
		{name: "former voters are recovered while their successor runs", isLarge: true, permitted: forkViolations, config: configuration{
			exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: []gatewaySet{0b0111}, voterChangeCount: 1, voterSets: migrations[1:],
		}},

		{name: "replacements", isLarge: true, config: configuration{voterChangeCount: 2, voterSets: replacements, wipeCount: 1, rollbackCount: 1}},
		{name: "demotions", isLarge: true, config: configuration{voterChangeCount: 2, voterSets: demotions, wipeCount: 1, rollbackCount: 1}},
		{name: "a recovery after wipes and a rollback", isLarge: true, permitted: falseCompleteness, config: configuration{
			recoveryCount: 1, wipeCount: 3, rollbackCount: 1, robotWipeCount: 1, allowsAbsentRobot: true,
		}},
		{name: "a recovery and a replacement", isLarge: true, config: configuration{
			recoveryCount: 1, survivorSets: distinctSurvivors, voterChangeCount: 1, voterSets: replacements[1:2], allowsAbsentRobot: true,
		}},
		{name: "excluded voters keep running, with a wipe", isLarge: true, permitted: forkViolations, config: configuration{
			exclusion: excludedKeepRunning, recoveryCount: 1, wipeCount: 1,
		}},
		{name: "excluded voters keep running, twice, with an outdated counter", isLarge: true, permitted: forkViolations | falseCompleteness, config: configuration{
			exclusion: excludedKeepRunning, recoveryCount: 2, survivorSets: smallSurvivors, hasOutdatedCounter: true,
		}},
	} {
		if test.isLarge && !*isExhaustive {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := test.config.searchStates(anyViolation &^ test.permitted)
			if unexpected := result.found &^ test.permitted; unexpected != 0 {
				t.Fatalf("%s after:\n%s", violationNames[unexpected&-unexpected], strings.Join(result.trace, "\n"))
			}
			t.Logf("%d states", result.stateCount)
		})
	}
}

type counterexampleTest struct {
	name     string
	config   configuration
	expected violation
}

func runCounterexampleTests(t *testing.T, tests []counterexampleTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := test.config.searchStates(test.expected)
			if result.trace == nil {
				t.Fatalf("none of %d states has a %s", result.stateCount, violationNames[test.expected])
			}
			t.Log(strings.Join(result.trace, "; "))
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	testtier.SkipUnlessLong(t)
	fork := func(removed mutant) configuration {
		return configuration{exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: []gatewaySet{0b0001}, mutant: removed}
	}
	runCounterexampleTests(t, []counterexampleTest{
		{"an empty disk counts in a cold start", configuration{wipeCount: 1, rollbackCount: 1, mutant: emptyDiskCounts}, lostEntry},
		{"empty disks start by themselves", configuration{wipeCount: 3, mutant: emptyDisksStart}, lostEntry},
		{"a cold start needs only the charter's voters",
			configuration{voterChangeCount: 2, voterSets: migrations, mutant: coldStartUsesCharterVoters}, lostEntry},
		{"a change needs only the new voters",
			configuration{voterChangeCount: 1, voterSets: migrations, mutant: changeNeedsOnlyNewVoters}, lostEntry},
		{"a recovered ledger serves at once", configuration{recoveryCount: 1, mutant: recoveryServesAtOnce}, silentOpen},
		{"evidence halts nothing", fork(evidenceIsIgnored), falseClear},
		{"the feed returns to a lower history", fork(feedAcceptsLowerHistory), falseClear},
		{"a resume does not wait", fork(resumeSkipsWait), falseClear},
		{"a resume needs no marker", fork(resumeSkipsMarker), falseClear},
		{"a second recovery forgets the wait of the first", configuration{
			exclusion: excludedKeepRunning, recoveryCount: 2, survivorSets: []gatewaySet{0b0001}, mutant: recoveryForgetsWait,
		}, falseClear},
		{"a resume waits only if a known voter is excluded", configuration{
			exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: []gatewaySet{0b0111},
			voterChangeCount: 1, voterSets: migrations[1:], mutant: resumeWaitsOnlyForExclusions,
		}, falseClear},
	})
}

func TestEachAssumptionIsNeeded(t *testing.T) {
	testtier.SkipUnlessLong(t)
	survivors := []gatewaySet{0b0001, 0b1000}
	runCounterexampleTests(t, []counterexampleTest{
		{"a majority is rolled back", configuration{rollbackCount: 2}, lostEntry},
		{"excluded voters keep running, and a robot is wiped",
			configuration{exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: survivors, robotWipeCount: 1}, falseClear},
		{"excluded voters keep running, and a robot is absent",
			configuration{exclusion: excludedKeepRunning, recoveryCount: 1, survivorSets: survivors, allowsAbsentRobot: true}, falseClear},
		{"excluded voters return with their disks",
			configuration{exclusion: excludedMayRestart, recoveryCount: 1, survivorSets: survivors, allowsAbsentRobot: true}, falseClear},
	})
}
