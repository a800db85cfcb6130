package sim

import (
	"regexp"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestProcessorLimitsOnlyItsOwnNodes(t *testing.T) {
	t.Parallel()
	small, err := scenario.Load("../../scenarios/small.yaml")
	if err != nil {
		t.Fatal(err)
	}
	script, err := StartScript(t.Context(), small, ScriptOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer script.Close()
	const confinedRobot, otherRobot = "s00-robot-0000", "s00-robot-0001"
	processor := script.AddProcessor(Processor{Nodes: regexp.MustCompile(confinedRobot), DatagramCost: time.Millisecond})
	for _, step := range []struct {
		coreCount float64
		isCurrent bool
	}{{1, true}, {0.0001, false}, {0.5, true}} {
		const duration = 5 * time.Second
		processor.CoreCount, processor.BusyTime = step.coreCount, 0
		script.Run(duration)
		if limit := time.Duration(step.coreCount * float64(duration)); processor.BusyTime == 0 || processor.BusyTime > limit {
			t.Errorf("BusyTime is %v with CoreCount %v, expected above 0 and at most %v", processor.BusyTime, step.coreCount, limit)
		}
		for name, expected := range map[string]bool{confinedRobot: step.isCurrent, otherRobot: true} {
			if staleness := script.GetHealth(name).Staleness; staleness < time.Second != expected {
				t.Errorf("%s has a staleness of %v with CoreCount %v, expected isCurrent %t", name, staleness, step.coreCount, expected)
			}
		}
	}
}
