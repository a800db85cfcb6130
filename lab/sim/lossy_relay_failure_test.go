package sim

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// At 3% loss too few seeds show K28 to require its symptom.
func TestFailoverAtThreePercentLossBreaksNoPromiseExceptTheDelay(t *testing.T) {
	if symptom := findLateDelivery(t, "testdata/lossy-relay-failure.yaml", 1, 2, 3, 4, 5, 6, 7, 8); symptom != nil {
		knownbug.ExpectFailure(t, "K28", symptom)
	}
}
