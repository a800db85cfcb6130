package sim

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// seedCountVariable names the environment variable that sets the number of seeds of every fault scenario.
const seedCountVariable = "KERNWICK_TEST_SEED_COUNT"

// defaultSeedCounts keeps the test near one minute of CPU time. One run of faults.yaml or flat.yaml takes about two.
var defaultSeedCounts = map[string]int{
	"faults.yaml": 0, "flat.yaml": 0, "targets/catch-up.yaml": 1, "targets/lossy-failover.yaml": 1,
	"cut-off-site.yaml": 3, "gossip.yaml": 1, "return-in-overload.yaml": 1,
}

func getSeedCount(t *testing.T, defaultCount int) int {
	text, isSet := os.LookupEnv(seedCountVariable)
	if !isSet {
		return defaultCount
	}
	count, err := strconv.Atoi(text)
	if err != nil {
		t.Fatalf("%s: %v", seedCountVariable, err)
	}
	return count
}

func executeScenario(t *testing.T, loaded *scenario.Scenario) *report.Report {
	t.Helper()
	simulation, err := newSimulation(loaded, Options{})
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulation.executePlan(t.Context(), loaded.BuildPlan())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// Each scenario runs with consecutive seeds, from its own on.
func TestFaultScenariosPass(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	for name, defaultCount := range defaultSeedCounts {
		for offset := range getSeedCount(t, defaultCount) {
			loaded, err := scenario.Load("../../scenarios/" + name)
			if err != nil {
				t.Fatal(err)
			}
			loaded.Seed += uint64(offset)
			t.Run(fmt.Sprintf("%s/%d", name, loaded.Seed), func(t *testing.T) {
				t.Parallel()
				if result := executeScenario(t, loaded); !result.Passed {
					t.Errorf("%s\nreplay: kernwick lab sim scenarios/%s --seed %d",
						strings.Join(slices.Concat(result.Failures, result.ViolationDetails), "\n"), name, loaded.Seed)
				}
			})
		}
	}
}
