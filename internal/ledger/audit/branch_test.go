package audit

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func (v *testVoter) beginEpoch(epoch message.Epoch, previousNumber uint64) *testVoter {
	v.Append(&Event{Position: Position{Epoch: epoch, Number: 1}, Previous: Position{Epoch: testEpoch, Number: previousNumber}, Time: startTime})
	v.driver.RunFor(flushDelay)
	return v
}

func TestEventsOfALostLeaderDoNotHideRecoveredOnes(t *testing.T) {
	const lostEpoch, recoveredEpoch = testEpoch + 1, testEpoch + 100
	survivor := startVoter(t).appendRange(1, 5).beginEpoch(recoveredEpoch, 5)
	returned := startVoter(t).appendRange(1, 3).beginEpoch(lostEpoch, 3).beginEpoch(recoveredEpoch, 5)
	expectMerge(t, "1-5 1-1 gap", 0, Filter{}, returned, survivor)
	expectMerge(t, "1-3 gap 1-1 1-1 gap", 0, Filter{}, returned)

	returned = startVoter(t).appendRange(1, 3).beginEpoch(lostEpoch, 3)
	c := returned.startCopier(0, survivor)
	c.head = Position{Epoch: recoveredEpoch, Number: 1}
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-5 1-1 1-1 gap", 0, Filter{}, returned)
}

func TestFirstFilesFromAPlausibleWrongClockStayForTheRetention(t *testing.T) {
	v := startVoter(t)
	expectMerge(t, "1-8", 8, Filter{}, v.appendHourly(1, 3, 5000*hour).appendHourly(4, 8, 0))
	expectMerge(t, "gap 5-13", 13, Filter{}, v.appendHourly(9, 13, 0))
}
