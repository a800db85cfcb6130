package sim

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestLargeZoneStateReachesASlowRobotAsDeltas(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessLong(t)
	loaded, err := scenario.Load("testdata/large-zone-state.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if result := executeScenario(t, loaded); !result.Passed {
		t.Errorf("failures %q, violations %q", result.Failures, result.ViolationDetails)
	}
}
