package audit

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// appendSkewedRange is appendRange under a leader whose clock is behind by skew.
func (v *testVoter) appendSkewedRange(first, last uint64, skew Time) *testVoter {
	for number := first; number <= last; number++ {
		event := newEvent(number)
		event.Time -= skew
		v.Append(&event)
		v.driver.RunFor(flushDelay)
	}
	return v
}

func TestFirstFilesFromAClockIn1970ExpireWithTheNextFile(t *testing.T) {
	v := startVoter(t).skipAgeMeasurement()
	v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+12*hour
	expectMerge(t, "1-12", 12, Filter{}, v.appendSkewedRange(1, 3, startTime).appendRange(4, 12))
	v.wallTime += hour
	expectMerge(t, "gap 5-13", 13, Filter{}, v.appendRange(13, 13))
}

func TestFilesAfterTheClockSteppedBackExpireWithTheNextFile(t *testing.T) {
	for _, skew := range []Time{startTime, 5000 * hour} {
		v := startVoter(t).skipAgeMeasurement()
		v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+14*hour
		expectMerge(t, "gap 2-14", 14, Filter{}, v.appendRange(1, 2).appendSkewedRange(3, 5, skew).appendRange(6, 14))
		v.wallTime += hour
		expectMerge(t, "gap 7-15", 15, Filter{}, v.appendRange(15, 15))
	}
}

func TestEventsOfAFailedSyncAreDurableAfterARestart(t *testing.T) {
	v := startVoter(t).appendRange(1, 5)
	v.disk.SetSyncError(syscall.EIO)
	v.disk = v.appendRange(6, 6).disk.Clone()
	v.openLog()
	v.disk = v.appendRange(1, 8).disk.Crash(nil)
	v.openLog()
	expectMerge(t, "1-8", 8, Filter{}, v)
}

func TestRaisedDiskBoundEndsTheAlertButNotTheGap(t *testing.T) {
	for name, hasEmptyMarker := range map[string]bool{"own marker": false, "marker of a release": true} {
		t.Run(name, func(t *testing.T) {
			v := startVoter(t)
			expectTruncation := func(maxBytes int64, first, last uint64, expected bool) {
				t.Helper()
				v.maxBytes = maxBytes
				v.openLog()
				_, _, gaps := mergeVoters(t, last, Filter{}, v.appendRange(first, last))
				if usage := v.GetUsage(); len(gaps) != 1 || !gaps[0].IsTruncated || usage.IsTruncated != expected {
					t.Fatalf("with MaxBytes %d, gaps are %+v and usage is %+v", maxBytes, gaps, usage)
				}
			}
			expectTruncation(16<<10, 1, 200, true)
			if hasEmptyMarker {
				storetest.Require(t, store.ReplaceFile(v.disk, truncationMarker, nil))
				expectTruncation(16<<10, 201, 200, true)
				expectTruncation(1<<30, 201, 201, false)
			} else {
				expectTruncation(32<<10, 201, 201, false)
			}
			expectTruncation(32<<10, 202, 500, true)
			expectTruncation(32<<10, 501, 500, true)
		})
	}
}
