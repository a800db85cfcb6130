package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// findLateDelivery returns the first violation of P5's delay among seeds, or nil. Any other violation fails the test.
// Each change of the protocol changes which seeds show a bug, so one seed would not do.
// The scenario of each expected failure shows its bug with at least half of the seeds tried.
func findLateDelivery(t *testing.T, path string, seeds ...uint64) error {
	return findSymptom(t, path, getLateDelivery, seeds)
}

// findSymptom simulates the scenario at path with each of seeds, until getSymptom returns an error.
func findSymptom(t *testing.T, path string, getSymptom func(*testing.T, uint64, *report.Report) error, seeds []uint64) error {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	for _, seed := range seeds {
		loaded, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		loaded.Seed = seed
		if err := getSymptom(t, seed, executeScenario(t, loaded)); err != nil {
			return err
		}
	}
	return nil
}

// getLateDelivery returns the first violation of P5's delay in result, or nil. Any other violation fails the test.
func getLateDelivery(t *testing.T, seed uint64, result *report.Report) error {
	for rule := range result.ViolationsByRule {
		if rule != checker.RuleHealthyDelay {
			t.Fatalf("seed %d breaks another promise: %q", seed, result.ViolationDetails)
		}
	}
	if len(result.ViolationDetails) > 0 {
		return fmt.Errorf("seed %d: %s", seed, result.ViolationDetails[0])
	}
	return nil
}

func TestFailoverOnALossyLinkAddsAtMostTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K28", findLateDelivery(t, "testdata/lossier-relay-failure.yaml", 1, 2, 3, 4, 5, 6, 7, 8))
}

func TestPauseOfTheOnlyGatewayAddsAtMostTwoSecondsToATransfer(t *testing.T) {
	knownbug.ExpectFailure(t, "K29", findLateDelivery(t, "testdata/only-gateway.yaml", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16))
}

func TestHeavyLossAddsAtMostTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K32", findLateDelivery(t, "testdata/heavy-loss.yaml", 1, 2, 3, 4))
}

func TestClosureBehindALossyPatchIsAtMostTwoSecondsLate(t *testing.T) {
	knownbug.ExpectFailure(t, "K37", findLateDelivery(t, "testdata/lossy-patch.yaml", 1, 2, 3, 4, 5, 6, 7, 8))
}

func TestThrottleOfOneOfTwoGatewaysAddsAtMostTwoSecondsToAPatch(t *testing.T) {
	if err := findLateDelivery(t, "testdata/throttled-pair.yaml", 1, 2, 3, 4); err != nil {
		t.Error(err)
	}
}

func TestMildThrottleOfAGatewayAddsAtMostTwoSecondsToAPatch(t *testing.T) {
	if err := findLateDelivery(t, "testdata/mild-throttle.yaml", 1, 2, 3, 4); err != nil {
		t.Error(err)
	}
}

func TestThrottleOfTheOnlyGatewayAddsAtMostTwoSecondsToAPatch(t *testing.T) {
	knownbug.ExpectFailure(t, "RELAYS-6", findLateDelivery(t, "testdata/throttled-only-gateway.yaml", 1, 2, 3, 4))
}

func TestClearanceAfterTheRestartOfASoleVoterIsAtMostTwoSecondsLate(t *testing.T) {
	if err := findLateDelivery(t, "testdata/sole-voter.yaml", 1, 2, 3, 4); err != nil {
		t.Error(err)
	}
}

func TestPatchesBesideDoorsOnAFullRadioAddAtMostTwoSeconds(t *testing.T) {
	if err := findLateDelivery(t, "testdata/patches-beside-doors.yaml", 4, 3, 2, 1); err != nil {
		t.Error(err)
	}
}

func TestPatchReachesARobotBetweenTheEndOfItsThrottleAndTheExpiry(t *testing.T) {
	if err := findLateDelivery(t, "testdata/throttled-patches.yaml", 1, 4, 2, 3); err != nil {
		t.Error(err)
	}
}

// These scenarios have the triggers of K31, K33 and K38.
func TestReturningRobotsAndTwoPausedGatewaysAddAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"return-from-throttle.yaml", "return-to-broadcasts.yaml", "two-paused-gateways.yaml", "two-paused-relays.yaml"} {
		t.Run(name, func(t *testing.T) {
			if err := findLateDelivery(t, "testdata/"+name, 3); err != nil {
				t.Error(err)
			}
		})
	}
}

// stallProcessors pauses every node for stallDuration in each 400 ms from second 20 to 28 of the plan. The checker does not learn of that.
func (s *simulation) stallProcessors(stallDuration time.Duration) {
	if !s.isChecked { // The plan has not started.
		s.scheduleAfter(readinessInterval, func() { s.stallProcessors(stallDuration) })
		return
	}
	pause, indexes := &scenario.Fault{Action: scenario.ActionPause}, make([]int, len(s.nodes))
	for index := range indexes {
		indexes[index] = index
	}
	for at := 20 * time.Second; at < 28*time.Second; at += 400 * time.Millisecond {
		s.Schedule(at, func() { s.Apply(pause, indexes, func(error) {}) })
		s.Schedule(at+stallDuration, func() { s.Undo(pause, indexes, func(error) {}) })
	}
}

// findLateDeliveryBesideStalls adds stalls to a scenario whose robots return at second 21. The stalls alone must keep P5.
// TestReturningRobotsAndTwoPausedGatewaysAddAtMostTwoSeconds requires the same of the return alone.
func findLateDeliveryBesideStalls(t *testing.T, path string, stallDuration time.Duration) error {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	findSymptom := func(hasFaults bool) error {
		loaded, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		simulation, err := newSimulation(loaded, Options{Tick: time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		plan := loaded.BuildPlan()
		if !hasFaults {
			plan.Faults = nil
		}
		simulation.stallProcessors(stallDuration)
		result, err := simulation.executePlan(t.Context(), plan)
		if err != nil {
			t.Fatal(err)
		}
		return getLateDelivery(t, loaded.Seed, result)
	}
	if err := findSymptom(false); err != nil {
		t.Fatalf("with the stalls alone: %v", err)
	}
	return findSymptom(true)
}

func TestReturnFromAThrottleWhileProcessorsStallAddsAtMostTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K31", findLateDeliveryBesideStalls(t, "testdata/return-from-throttle.yaml", 220*time.Millisecond))
}

func TestReturnFromAPauseWhileProcessorsStallAddsAtMostTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K33", findLateDeliveryBesideStalls(t, "testdata/return-to-broadcasts.yaml", 150*time.Millisecond))
}

// Only 1 of 1,000 seeds shows random-2, so the test has all that are known. A change of the protocol can make some of them pass.
func TestCombinedRandomFaultsAddAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	var symptom error
	for _, seed := range []uint64{9606205, 9601880, 9601059, 9607905, 9603213, 8300469, 8501590, 9603068, 9603181, 9605033, 9605869, 9608694, 8500750, 202} {
		result, err := executeGenerated(t.Context(), newGenerator(seed), Options{}, nil, func(*scenario.Plan, *noise, [][]int) {})
		if err != nil {
			t.Fatal(err)
		}
		if result.Passed {
			continue
		}
		if len(result.ViolationsByRule) != 1 || result.ViolationsByRule[checker.RuleHealthyDelay] == 0 {
			t.Fatalf("seed %d breaks another promise: %q, %q", seed, result.ViolationDetails, result.Failures)
		}
		control, err := executeGenerated(t.Context(), newGenerator(seed), Options{}, nil, func(plan *scenario.Plan, _ *noise, _ [][]int) {
			plan.Faults, plan.VoterChanges = nil, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if !control.Passed {
			t.Fatalf("seed %d fails without its faults: %q, %q", seed, control.ViolationDetails, control.Failures)
		}
		symptom = fmt.Errorf("seed %d: %s", seed, result.ViolationDetails[0])
		break
	}
	knownbug.ExpectFailure(t, "random-2", symptom)
}
