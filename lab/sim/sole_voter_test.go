package sim

import "testing"

func TestClearanceAfterTheRestartOfASoleVoterAndItsRobotsIsAtMostTwoSecondsLate(t *testing.T) {
	if err := findLateDelivery(t, "testdata/sole-voter-site.yaml", 1, 2); err != nil {
		t.Error(err)
	}
}
