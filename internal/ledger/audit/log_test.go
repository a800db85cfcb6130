package audit

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	testEpoch      = 7
	startTime Time = 1_800_000_000_000
	hour           = Time(time.Hour / time.Millisecond)
)

// testVoter runs a Log on an in-memory disk.
type testVoter struct {
	*Log
	t        testing.TB
	disk     *store.MemFS
	driver   *storetest.Driver
	wallTime Time
	maxBytes int64
}

func startVoter(t testing.TB) *testVoter {
	v := &testVoter{t: t, disk: store.NewMemFS(), wallTime: startTime, maxBytes: 1 << 30}
	v.openLog()
	return v
}

func (v *testVoter) openLog() {
	v.driver = storetest.NewDriver()
	v.Log = NewLog(Config{
		FS: v.disk, Submit: v.driver.Submit, WallTime: func() time.Time { return v.wallTime.ToUTC() },
		Logger: slog.New(slog.DiscardHandler), Retention: 10 * 24 * time.Hour, MaxBytes: v.maxBytes,
	})
	v.driver.Advance = v.Advance
}

// newEvent returns the publish of the message with sequence number, which happens number hours after startTime.
func newEvent(number uint64) Event {
	return Event{
		Position: Position{Epoch: testEpoch, Number: number}, Kind: KindPublish, Time: startTime + Time(number)*hour, Caller: "door",
		Message:     MessageID{Sender: "s00/closures", Epoch: testEpoch, Sequence: number},
		Publication: &Publication{Subject: "z01", Digest: message.ComputeDigest(fmt.Append(nil, number))},
	}
}

// appendRange writes each event in a block of its own.
func (v *testVoter) appendRange(first, last uint64) *testVoter {
	for number := first; number <= last; number++ {
		v.Append(new(newEvent(number)))
		v.driver.RunFor(flushDelay)
	}
	return v
}

func TestWriteOfManyEventsIsALongJob(t *testing.T) {
	v := startVoter(t)
	var isLong []bool
	v.archive.config.Submit = func(next job.Job) {
		isLong = append(isLong, next.IsLong)
		v.driver.Submit(next)
	}
	for number := range uint64(minLongJobEventCount) {
		v.Append(new(newEvent(number + 1)))
	}
	v.appendRange(minLongJobEventCount+1, minLongJobEventCount+2)
	if !slices.Equal(isLong, []bool{true, false}) {
		t.Errorf("IsLong of the jobs is %v, expected true and then false", isLong)
	}
}

func (v *testVoter) listFiles() []string {
	names, err := v.disk.List()
	storetest.Require(v.t, err)
	return names
}

func (v *testVoter) overwriteBytes(name string, offset int64, data []byte) {
	file, err := v.disk.Open(name)
	if err != nil {
		file, err = v.disk.Create(name)
	}
	storetest.Require(v.t, err)
	_, err = file.WriteAt(data, offset)
	storetest.Require(v.t, err)
}

// mergeVoters treats a nil voter as silent. It describes the result as runs of numbers and gaps, such as "1-5 gap 8-9".
func mergeVoters(t testing.TB, head uint64, filter Filter, voters ...*testVoter) (description string, events []Event, gaps []Gap) {
	byName := map[string]*testVoter{}
	for i, voter := range voters {
		byName[fmt.Sprint("voter-", i)] = voter
	}
	var runs [][2]uint64
	merge := Merge{
		Voters: slices.Sorted(maps.Keys(byName)), Unreachable: slices.Collect(maps.Keys(byName)), Filter: filter,
		Fetch: func(name string, query Query) (page *Page, err error) {
			if byName[name] == nil {
				return nil, errors.New("timeout")
			}
			err = byName[name].Read(query, func(result *Page) { page = result })
			byName[name].driver.RunFor(0)
			return page, err
		},
		HandleEvents: func(page []Event) error {
			for _, event := range page {
				if number, last := event.Position.Number, len(runs)-1; last >= 0 && runs[last][1] != 0 && runs[last][1] == number-1 {
					runs[last][1] = number
				} else {
					runs = append(runs, [2]uint64{number, number})
				}
			}
			events = append(events, page...)
			return nil
		},
		HandleGap: func(gap Gap) error {
			runs, gaps = append(runs, [2]uint64{}), append(gaps, gap)
			return nil
		},
	}
	if head > 0 {
		merge.Head = &Position{Epoch: testEpoch, Number: head}
	}
	storetest.Require(t, merge.Run())
	for _, run := range runs {
		if run[0] == 0 {
			description += " gap"
		} else {
			description += fmt.Sprintf(" %d-%d", run[0], run[1])
		}
	}
	return description[min(1, len(description)):], events, gaps
}

func expectMerge(t *testing.T, expected string, head uint64, filter Filter, voters ...*testVoter) []Gap {
	t.Helper()
	actual, _, gaps := mergeVoters(t, head, filter, voters...)
	if actual != expected {
		t.Fatalf("merged log is %q, expected %q", actual, expected)
	}
	return gaps
}

func TestMergeFillsEachVotersGapsAndReportsTheRest(t *testing.T) {
	a, b := startVoter(t).appendRange(1, 30).appendRange(61, 90), startVoter(t).appendRange(20, 70)
	expectMerge(t, "1-90", 90, Filter{}, a, b)
	expectMerge(t, "1-90", 90, Filter{}, nil, b, a)
	expectMerge(t, "gap 20-70 gap", 90, Filter{}, b, startVoter(t))
	expectMerge(t, "65-66", 90, Filter{Since: startTime + 65*hour, Until: startTime + 66*hour}, a)
	expectMerge(t, "gap 77-77", 90, Filter{Message: newEvent(77).Message}, a)
	expectMerge(t, "", 90, Filter{Kinds: []Kind{KindReceipt}}, a, b)
	gap := expectMerge(t, "1-30 gap 61-90", 90, Filter{}, a, nil)[0]
	if gap.Since != startTime+30*hour || gap.Until != startTime+61*hour || !slices.Equal(gap.SilentVoters, []string{"voter-1"}) {
		t.Errorf("gap is %+v", gap)
	}
	if gap := expectMerge(t, "1-90 gap", 0, Filter{}, a, b)[0]; !gap.IsEndUnknown {
		t.Errorf("gap without a head is %+v", gap)
	}
}

func TestGapAtTheEndOfAnEpochIsDetected(t *testing.T) {
	for previous, expected := range map[uint64]string{5: "1-5 1-1 gap", 6: "1-5 gap 1-1 gap"} {
		v := startVoter(t).appendRange(1, 5)
		v.Append(&Event{Position: Position{Epoch: testEpoch + 1, Number: 1}, Previous: Position{Epoch: testEpoch, Number: previous}, Time: startTime})
		expectMerge(t, expected, 0, Filter{}, v)
	}
}

func TestLongLogIsReadInBoundedPages(t *testing.T) {
	const count = 100_000
	v := startVoter(t)
	for number := range uint64(count) {
		event := newEvent(number + 1)
		event.Time = startTime
		v.Append(&event)
	}
	if page := v.archive.readPage(Query{}); !page.Range.isEmpty() {
		t.Fatal("events were written without a job")
	}
	expectMerge(t, "1-100000", count, Filter{}, v)
	if page := v.archive.readPage(Query{}); len(page.Events) > maxPageBytes || page.Range.Last.Number == count {
		t.Errorf("first page has %d bytes and ends at %d", len(page.Events), page.Range.Last.Number)
	}
}

func TestCrashDuringAWriteKeepsEarlierEventsAndReplayAddsNoDuplicates(t *testing.T) {
	for seed := range uint64(40) {
		v := startVoter(t).appendRange(1, 23)
		var crashed *store.MemFS
		remainingCount, live := int(seed%10), v.disk
		v.disk.SetHook(func(store.Operation, string) {
			remainingCount--
			if remainingCount == -1 {
				crashed = live.Crash(storetest.NewRandom(seed))
			}
		})
		v.appendRange(24, 30)
		v.disk = crashed
		v.openLog()
		expectMerge(t, "1-40", 40, Filter{}, v.appendRange(20, 40))
	}
}

func TestEventsOutlastAFailingDisk(t *testing.T) {
	for _, fail := range []func(*store.MemFS, error){(*store.MemFS).SetWriteError, (*store.MemFS).SetSyncError} {
		v := startVoter(t).appendRange(1, 5)
		fail(v.disk, syscall.ENOSPC)
		if !v.appendRange(6, 10).GetUsage().IsFailing {
			t.Error("usage does not report the failure")
		}
		fail(v.disk, nil)
		v.driver.RunFor(2 * flushDelay)
		v.disk = v.disk.Crash(nil)
		v.openLog()
		expectMerge(t, "1-10", 10, Filter{}, v)
	}
}

func TestDamagedBlockIsAGapUnlessAnotherVoterHasIt(t *testing.T) {
	v := startVoter(t).appendRange(1, 30)
	v.overwriteBytes(v.listFiles()[0], int64(len(fileHeader))+20, []byte("damage"))
	expectMerge(t, "gap 25-30", 30, Filter{}, v)
	expectMerge(t, "1-30", 30, Filter{}, v, startVoter(t).appendRange(1, 30))
}

func TestPruningByAgeNeedsBothClocks(t *testing.T) {
	v := startVoter(t).skipAgeMeasurement()
	v.wallTime += 10_000 * hour
	expectMerge(t, "1-200", 200, Filter{}, v.appendRange(1, 200))
	v.wallTime = startTime
	expectMerge(t, "1-300", 300, Filter{}, v.appendRange(201, 300))
	v.wallTime = startTime + 301*hour
	if gap := expectMerge(t, "gap 49-301", 301, Filter{}, v.appendRange(301, 301))[0]; gap.IsTruncated {
		t.Errorf("gap is %+v, expected no truncation", gap)
	}
}

func TestRetentionBelowADayBoundsTheLog(t *testing.T) {
	v := startVoter(t).skipAgeMeasurement()
	v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+20*hour
	expectMerge(t, "gap 12-20", 20, Filter{}, v.appendRange(1, 20))
}

func TestFileFromAClockInTheFutureExpiresWithTheNextFile(t *testing.T) {
	v := startVoter(t)
	skewed := newEvent(1)
	skewed.Time += 10_000 * hour
	v.Append(&skewed)
	v.driver.RunFor(flushDelay)
	v.openLog() // Seals the file.
	v.skipAgeMeasurement()
	v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+10*hour
	expectMerge(t, "1-10", 10, Filter{}, v.appendRange(2, 10))
	v.wallTime += hour
	expectMerge(t, "gap 3-11", 11, Filter{}, v.appendRange(11, 11))
}

func TestDiskBoundIsReportedAlsoAfterARestart(t *testing.T) {
	v := startVoter(t)
	v.maxBytes = 16 << 10
	v.openLog()
	v.appendRange(1, 200).openLog()
	_, events, gaps := mergeVoters(t, 200, Filter{}, v)
	if usage := v.GetUsage(); len(gaps) != 1 || !gaps[0].IsTruncated || !usage.IsTruncated || usage.Oldest != events[0].Time || v.disk.Size() > v.maxBytes {
		t.Errorf("gaps are %+v, usage is %+v, and the files have %d bytes", gaps, usage, v.disk.Size())
	}
}

var goldenEvents = []Event{newEvent(1), {
	Position: Position{Epoch: testEpoch, Number: 2}, Kind: KindClearance, Time: startTime + 2*hour, Caller: "door", Message: newEvent(1).Message,
	Site: "s01", Members: memberset.Of(3, 4, 70), Zones: []string{"z01"}, State: "state", Detail: "detail", Duration: time.Second,
	Decision: &Decision{
		IsWatch: true, Level: "applied", Cause: "expired", Blockers: []Blocker{{Member: 3, Cause: "pending"}},
		Overrides: []Override{{Name: "robot", Reason: "parked", Caller: "admin", Until: startTime}},
	},
}}

// goldenFile is a sealed file of format version 1 with goldenEvents.
const goldenFile = "4b57415501000000f800000036b4899082848200008207021b000001a318933e801b000001a318ca2d0058dc28b52ffd00009d0600940ca700820000" +
	"0104021b000001a318933e800364646f6f720482000005836c7330302f636c6f737572657307010c8900637a303160600000000058206b86b273ff34" +
	"fce19d6b804eff5a3f5747ada4eaa22f1d49c01e52ddb7875b4bad008200000106ca2d000663733031074504030241010881637a3031096573746174" +
	"650a6664657461696c0b1a3b9aca000d86f5f4676170706c69656467657870697265648182036770656e64696e67818465726f626f74667061726b65" +
	"646561646d696e1b000001a3185c50000210065e18d173cd4900000054791cc782848200008207021b000001a318933e801b000001a318ca2d00a16c" +
	"7330302f636c6f737572657382836c7330302f636c6f73757265730701836c7330302f636c6f7375726573070108010000"

func TestGoldenTruncationMarker(t *testing.T) {
	if expected := "audit-truncated"; truncationMarker != expected {
		t.Errorf("the marker is %s, expected %s", truncationMarker, expected)
	}
}

func startVoterWithFile(t testing.TB, content []byte) *testVoter {
	v := startVoter(t)
	v.overwriteBytes(formatFileName(goldenEvents[0].Position), 0, content)
	return v
}

// The compressor may change its output, so the test compares what a file decodes to, and the bytes before compression.
func TestGoldenFile(t *testing.T) {
	content, err := hex.DecodeString(goldenFile)
	storetest.Require(t, err)
	_, events, gaps := mergeVoters(t, 2, Filter{Message: newEvent(1).Message}, startVoterWithFile(t, content))
	if difference := cmp.Diff(goldenEvents, events, cmpopts.EquateComparable(Position{}, MessageID{}, Publication{}, Blocker{}, Override{})); difference != "" || gaps != nil {
		t.Errorf("gaps are %v, and events differ (-expected +actual):\n%s", gaps, difference)
	}
	const expected = "ad008207020106021b000001a318ca2d000364646f6f720482000005836c7330302f636c6f737572657307010663733031074504030241010881637a" +
		"3031096573746174650a6664657461696c0b1a3b9aca000d86f5f4676170706c69656467657870697265648182036770656e64696e67818465726f62" +
		"6f74667061726b65646561646d696e1b000001a3185c5000"
	if actual := hex.EncodeToString(appendCBOR(nil, &goldenEvents[1])); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}

	content[magicBytes] = 2
	v := startVoterWithFile(t, content)
	expectMerge(t, "gap", 2, Filter{}, v)
	if v.disk.Size() != int64(len(content)) {
		t.Error("a file of a later version was changed")
	}
	if holes := v.archive.listHoles(goldenEvents[1].Position); len(holes) != 1 {
		t.Errorf("the holes are %+v, expected one for the events of that file", holes)
	}
}

func FuzzFile(f *testing.F) {
	content, _ := hex.DecodeString(goldenFile)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) { mergeVoters(t, 2, Filter{}, startVoterWithFile(t, content)) })
}

func FuzzEvents(f *testing.F) {
	f.Add(appendCBOR(nil, &goldenEvents[1]))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = decodeEvents(data)
		_, _ = decodeEvents(compressEvents(data))
	})
}

// BenchmarkWrite measures the jobs' cost of one event, in batches of 500 with one publish to 15 receipts.
func BenchmarkWrite(b *testing.B) {
	v, number, random := startVoter(b), uint64(0), rand.New(storetest.NewRandom(1))
	events := make([]Event, 500)
	for b.Loop() {
		b.StopTimer()
		for i := range events {
			number++
			events[i] = newEvent(number / 16)
			events[i].Position.Number, events[i].Time = number, startTime+Time(number*10+random.Uint64N(10))
			if number%16 != 0 {
				events[i].Kind, events[i].Caller, events[i].State, events[i].Publication = KindReceipt, "", StateDelivered, nil
				for range 25 {
					events[i].Members.Add(memberset.Index(random.IntN(633)))
				}
			}
		}
		b.StartTimer()
		storetest.Require(b, v.archive.writeEvents(v.driver.Now, events))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(number), "ns/event")
	b.ReportMetric(float64(v.disk.Size())/float64(number), "bytes/event")
}

func TestOnlyAFollowerThatStaysBehindDropsEventsWhileItsDiskWorks(t *testing.T) {
	const burstCount = maxPendingEventCount + 1000
	for _, isLeader := range []bool{true, false} {
		v := startVoter(t)
		v.SetLeader(isLeader)
		// The first job is slow, and so is unfinished throughout.
		v.archive.config.Submit = func(job.Job) {}
		v.appendRange(1, 1)
		event := newEvent(1)
		appendEvents := func(count int) {
			for range count {
				event.Position.Number++
				v.Append(&event)
			}
		}
		appendEvents(burstCount)
		v.driver.RunFor(2 * maxFullDuration)
		v.Advance(v.driver.Now)
		appendEvents(1)
		if expected := map[bool]int{true: burstCount + 1, false: burstCount}[isLeader]; len(v.pending) != expected || !v.IsBacklogged() {
			t.Errorf("a voter with isLeader=%t has %d pending events, expected a backlog of %d", isLeader, len(v.pending), expected)
		}
	}
}

func TestSilenceOfAReachableVoterIsNoGap(t *testing.T) {
	merge := Merge{
		Voters: []string{"a"}, Head: &Position{Epoch: testEpoch, Number: 1},
		Fetch:     func(string, Query) (*Page, error) { return nil, ErrBusy },
		HandleGap: func(Gap) error { return nil },
	}
	if err := merge.Run(); !errors.Is(err, ErrVoterSilent) {
		t.Errorf("the error is %v, expected ErrVoterSilent", err)
	}
}

func TestCompleterReportsEventsThatAreMissingAtTheStart(t *testing.T) {
	var gaps []Gap
	completer := Completer{
		Voters: []string{"a"}, Fetch: func(string, Query) (*Page, error) { return nil, errors.New("timeout") },
		HandleGap: func(gap Gap) { gaps = append(gaps, gap) },
	}
	if err := completer.FillThrough(Position{Epoch: testEpoch, Number: 248}); err != nil || len(gaps) != 1 || len(gaps[0].SilentVoters) != 1 {
		t.Errorf("the gaps are %+v and the error is %v, expected one with a silent voter", gaps, err)
	}
}
