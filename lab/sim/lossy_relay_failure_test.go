package sim

import "testing"

func TestFailoverAtThreePercentLossAddsAtMostTwoSeconds(t *testing.T) {
	if err := findLateDelivery(t, "testdata/lossy-relay-failure.yaml", 1, 2, 3, 4, 5, 6, 7, 8); err != nil {
		t.Error(err)
	}
}
