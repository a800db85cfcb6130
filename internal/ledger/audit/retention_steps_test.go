package audit

import (
	"testing"
	"time"
)

// skipAgeMeasurement leaves pruning to the wall clocks.
func (v *testVoter) skipAgeMeasurement() *testVoter {
	v.archive.meter = ageMeter{checkpoints: ageCheckpoints{{Through: Position{Epoch: testEpoch + 1}, Age: 100_000 * time.Hour}}, isLoaded: true}
	return v
}

// appendHourly appends one event in each hour of real time, while both wall clocks are behind by skew. The retention is 8 hours.
func (v *testVoter) appendHourly(first, last uint64, skew Time) *testVoter {
	v.archive.config.Retention = 8 * time.Hour
	for number := first; number <= last; number++ {
		v.driver.RunFor(time.Hour - flushDelay)
		v.wallTime = newEvent(number).Time - skew
		v.appendSkewedRange(number, number, skew)
	}
	return v
}

func TestFilesFromAClockThatIsCorrectedTwiceStayForTheRetention(t *testing.T) {
	v := startVoter(t)
	expectMerge(t, "1-8", 8, Filter{}, v.appendHourly(1, 2, 200*hour).appendHourly(3, 4, 100*hour).appendHourly(5, 8, 0))
	expectMerge(t, "gap 3-10", 10, Filter{}, v.appendHourly(9, 10, 0))
}

func TestFilesFromAClockThatIsCorrectedInSmallStepsStayForTheRetention(t *testing.T) {
	v := startVoter(t)
	v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+20*hour
	expectMerge(t, "1-20", 20, Filter{}, v.appendRange(1, 20))
}

func TestMeasuredAgesOutlastARestart(t *testing.T) {
	v := startVoter(t).appendHourly(1, 6, 0).cutPower()
	expectMerge(t, "gap 4-12", 12, Filter{}, v.appendHourly(7, 12, 0))
}

func TestDamagedAgesStartAtZero(t *testing.T) {
	v := startVoter(t).appendHourly(1, 6, 0)
	v.overwriteBytes(agesFileName, frameHeaderBytes, []byte("damage"))
	v.openLog()
	expectMerge(t, "1-14", 14, Filter{}, v.appendHourly(7, 14, 0))
	expectMerge(t, "gap 7-15", 15, Filter{}, v.appendHourly(15, 15, 0))
}
