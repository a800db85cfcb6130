package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/lab/scenario"
)

// In this run, replaced links cancel the first two registration requests of a copy.
func TestCopyWhoseLinksAreReplacedIsADuplicateWithinFourSeconds(t *testing.T) {
	t.Parallel()
	result, err := executeGenerated(t.Context(), newGenerator(9500345), Options{}, nil, func(*scenario.Plan, *noise, [][]int) {})
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	for _, detail := range result.ViolationDetails {
		if !strings.HasSuffix(detail, "is a duplicate") {
			t.Fatalf("the run breaks another promise: %s", detail)
		}
		symptom = errors.New(detail)
	}
	knownbug.ExpectFailure(t, "random-4", symptom)
}
