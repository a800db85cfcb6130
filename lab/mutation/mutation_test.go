package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/report"
)

const moduleRoot = "../.."

var requireNoError = testcheck.RequireNoError

// writeOverlay writes a changed copy of each file, and returns the path of the overlay that names the copies.
func writeOverlay(t *testing.T, replacements []replacement) string {
	t.Helper()
	directory, copies := t.TempDir(), map[string]string{}
	for index, change := range replacements {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		requireNoError(t, err)
		source, err := os.ReadFile(path)
		requireNoError(t, err)
		if count := strings.Count(string(source), change.anchor); count != 1 || copies[path] != "" {
			t.Fatalf("%s must have one replacement, whose anchor %q occurs once; it occurs %d times", change.path, change.anchor, count)
		}
		copies[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		requireNoError(t, os.WriteFile(copies[path], []byte(strings.Replace(string(source), change.anchor, change.text, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": copies})
	requireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildProduct returns the path of a kernwick binary with the replacements. With -short it only checks their anchors.
func buildProduct(t *testing.T, replacements []replacement) string {
	t.Helper()
	overlayPath, binaryPath := writeOverlay(t, replacements), filepath.Join(t.TempDir(), "kernwick")
	testtier.SkipUnlessFull(t)
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-overlay", overlayPath, "-o", binaryPath, "./cmd/kernwick")
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binaryPath
}

// runSimulation returns the report of one run. If the run crashed, that is empty but for its Failures.
func runSimulation(t *testing.T, binaryPath, scenario string, seed int) (result report.Report) {
	t.Helper()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	run := exec.CommandContext(t.Context(), binaryPath, "lab", "sim", filepath.Join("testdata", scenario), "--seed", strconv.Itoa(seed), "--report", reportPath)
	output, runErr := run.CombinedOutput()
	data, err := os.ReadFile(reportPath)
	if err != nil || len(data) == 0 {
		return report.Report{Failures: []string{string(output)}}
	}
	requireNoError(t, json.Unmarshal(data, &result))
	if result.Passed != (runErr == nil) {
		t.Errorf("the report has passed=%v, but the command returned %v", result.Passed, runErr)
	}
	return result
}

func TestUnmodifiedProductPasses(t *testing.T) {
	t.Parallel()
	binaryPath := buildProduct(t, nil)
	for scenario, seeds := range scenarioSeeds {
		for _, seed := range seeds {
			if result := runSimulation(t, binaryPath, scenario, seed); !result.Passed {
				t.Errorf("%s with seed %d: violations %q, failures %q", scenario, seed, result.ViolationDetails, result.Failures)
			}
		}
	}
}

func TestCheckerReportsPlantedDefect(t *testing.T) {
	t.Parallel()
	for _, planted := range defects {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			binaryPath := buildProduct(t, append(planted.replacements, withoutInvariantChecks))
			for _, seed := range scenarioSeeds[planted.scenario] {
				result := runSimulation(t, binaryPath, planted.scenario, seed)
				t.Logf("seed %d: violations %v, failures %.200q", seed, result.ViolationsByRule, result.Failures)
				if !result.Passed && result.ViolationsByRule[planted.expectedRule] > 0 && (!planted.isOnlyRule || len(result.ViolationsByRule) == 1) {
					return
				}
			}
			t.Errorf("no run of %s violates the rule %q", planted.scenario, planted.expectedRule)
		})
	}
}
