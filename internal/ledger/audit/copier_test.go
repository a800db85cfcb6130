package audit

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// testCopier copies from sources that answer at once. A nil source is silent.
type testCopier struct {
	*Log
	voter      *testVoter
	head       Position
	sources    map[string]*testVoter
	queryCount int
}

func (v *testVoter) startCopier(head uint64, sources ...*testVoter) *testCopier {
	c := &testCopier{Log: v.Log, voter: v, head: Position{Epoch: testEpoch, Number: head}, sources: map[string]*testVoter{}}
	for index, source := range sources {
		c.sources[fmt.Sprint(index)] = source
	}
	v.StartCopying(CopyConfig{
		GetHead:       func() Position { return c.head },
		ListSources:   func() []string { return slices.Sorted(maps.Keys(c.sources)) },
		MayHaveFailed: func(monotonic.Time, string) bool { return true },
		SendQuery: func(name string, id uint64, query Query) {
			c.queryCount++
			if c.sources[name] != nil {
				storetest.Require(v.t, c.sources[name].Read(query, func(page *Page) { c.HandlePage(name, id, page) }))
				c.sources[name].driver.RunFor(0)
			}
		},
	})
	return c
}

func (c *testCopier) expectMissingAfter(duration time.Duration, expected uint64) {
	c.voter.t.Helper()
	c.voter.driver.RunFor(duration)
	if actual := c.CountMissingEvents(); actual != expected {
		c.voter.t.Fatalf("CountMissingEvents = %d, expected %d", actual, expected)
	}
}

func (v *testVoter) cutPower() *testVoter {
	v.disk = v.disk.Crash(nil)
	v.openLog()
	return v
}

func TestCopierFillsEachHoleFromTheVoterThatHasIt(t *testing.T) {
	v := startVoter(t).appendRange(41, 50)
	c := v.startCopier(100, startVoter(t).appendRange(20, 70), nil, startVoter(t).appendRange(1, 30).appendRange(81, 110))
	if c.CountMissingEvents() == 0 {
		t.Fatal("the voter is caught up before it has looked at its files")
	}
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-70 gap 81-100 gap", 0, Filter{}, v)
	c.sources["1"] = startVoter(t).appendRange(60, 90)
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-100 gap", 0, Filter{}, v.cutPower())
	expectMerge(t, "75-75", 100, Filter{Message: newEvent(75).Message}, v)
}

func TestVoterIsNotCaughtUpWhileIsolatedOrWhileItsDiskFails(t *testing.T) {
	v := startVoter(t)
	c := v.startCopier(30, nil)
	c.expectMissingAfter(time.Minute, 30)
	c.sources["0"] = startVoter(t).appendRange(1, 30)
	v.disk.SetSyncError(syscall.EIO)
	c.expectMissingAfter(time.Minute, 30)
	v.disk.SetSyncError(nil)
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-30", 30, Filter{}, v.cutPower())
}

func TestCopyResumesAfterAPowerLossAtEveryOperation(t *testing.T) {
	testtier.SkipUnlessLong(t)
	source := startVoter(t)
	for number := range uint64(8000) {
		event := newEvent(number + 1)
		event.Time = startTime
		source.Append(&event)
	}
	v := startVoter(t)
	var disks []*store.MemFS
	v.disk.SetHook(func(store.Operation, string) {
		disks = append(disks, v.disk.Crash(storetest.NewRandom(uint64(len(disks)))))
	})
	v.startCopier(8000, source).expectMissingAfter(time.Minute, 0)
	for _, disk := range disks {
		resumed := startVoter(t)
		resumed.disk = disk
		resumed.cutPower().startCopier(8000, source).expectMissingAfter(time.Minute, 0)
		expectMerge(t, "1-8000", 8000, Filter{}, resumed.cutPower())
	}
}

func TestCopierTakesTheEventsOfALostHistory(t *testing.T) {
	v, first := startVoter(t), Position{Epoch: testEpoch + 1, Number: 1}
	c := v.startCopier(0, startVoter(t).appendRange(1, 5))
	v.Append(&Event{Position: first, Time: startTime})
	c.head = first
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-5 1-1 gap", 0, Filter{}, v)
}

// A restore gives this voter the events of the backup, while another has kept its disk.
func TestCopierTakesTheEventsThatFollowABackup(t *testing.T) {
	v, first := startVoter(t).appendRange(1, 3), Position{Epoch: testEpoch + 1, Number: 1}
	v.archive.config.ListLosses = func() []Loss { return []Loss{{Epoch: first.Epoch}} }
	c := v.startCopier(3, startVoter(t).appendRange(1, 5))
	v.Append(&Event{Position: first, Previous: c.head, Kind: KindHistoryLost, Time: startTime})
	c.head = first
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-5 1-1 gap", 0, Filter{}, v)
}

func TestPrunedEventsAreNotCopiedAgain(t *testing.T) {
	v := startVoter(t).skipAgeMeasurement().appendRange(1, 300)
	c := v.startCopier(300, startVoter(t).appendRange(1, 300))
	c.expectMissingAfter(time.Minute, 0)
	v.wallTime, c.queryCount = startTime+300*hour, 0
	expectMerge(t, "gap 49-300", 300, Filter{}, v)
	c.expectMissingAfter(time.Minute, 0)
	if c.queryCount > 0 {
		t.Fatalf("the copier sent %d queries for pruned events", c.queryCount)
	}
}

func TestCopiedEventsExpireLikeTheOriginals(t *testing.T) {
	v := startVoter(t).skipAgeMeasurement()
	v.startCopier(300, startVoter(t).appendRange(1, 300)).expectMissingAfter(time.Minute, 0)
	v.wallTime = startTime + 300*hour
	expectMerge(t, "gap 49-300", 300, Filter{}, v)
}

func TestCopiedEventsExpireOneRetentionAfterTheCopy(t *testing.T) {
	v := startVoter(t)
	v.archive.config.Retention = 8 * time.Hour
	v.startCopier(6, startVoter(t).appendRange(1, 6)).expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-13", 13, Filter{}, v.appendHourly(7, 13, 0))
	expectMerge(t, "gap 8-16", 16, Filter{}, v.appendHourly(14, 16, 0))
}
