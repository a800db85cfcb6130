package sim

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// In this run, replaced links cancel the first two registration requests of a copy.
func TestCopyWhoseLinksAreReplacedIsADuplicateWithinFourSeconds(t *testing.T) {
	t.Parallel()
	result, err := executeGenerated(t.Context(), newGenerator(9500345), Options{}, nil, func(*scenario.Plan, *noise, [][]int) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, detail := range result.ViolationDetails {
		t.Error(detail)
	}
}
