package kernwick_test

import (
	"testing"

	"github.com/kernwick/kernwick"
)

func TestExampleStopsTheRobotAtAGap(t *testing.T) {
	entry := kernwick.Entry{Gap: &kernwick.Gap{}}
	entry.ID.Sender = limitSender
	if limit, err := applyEntry(speedLimit{MetersPerSecond: 2}, entry); err != nil || limit.MetersPerSecond != 0 {
		t.Errorf("applyEntry returned %+v and %v, expected a limit of 0", limit, err)
	}
}
