package audit

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestCopierTakesAPageThatContinuesIntoTheNextEpoch(t *testing.T) {
	last, next := Position{Epoch: testEpoch, Number: 5}, Position{Epoch: testEpoch + 1, Number: 1}
	source, v := startVoter(t).appendRange(1, 5), startVoter(t)
	c := v.startCopier(0, source)
	for _, voter := range []*testVoter{source, v} {
		voter.Append(&Event{Position: next, Previous: last, Time: startTime})
	}
	c.head = next
	c.expectMissingAfter(time.Minute, 0)
	storetest.Require(t, v.Read(Query{}, func(page *Page) {
		if events, err := decodeEvents(page.Events); len(events) != 6 {
			t.Errorf("the voter has %d events with error %v, expected 6", len(events), err)
		}
	}))
	v.driver.RunFor(time.Second)
}

func TestCopierWaitsForASilentVoterThatHasNotFailed(t *testing.T) {
	c := startVoter(t).startCopier(30, nil, startVoter(t))
	c.copier.config.MayHaveFailed = func(monotonic.Time, string) bool { return false }
	c.expectMissingAfter(time.Minute, 30)
	c.sources["0"] = startVoter(t).appendRange(1, 30)
	c.expectMissingAfter(time.Minute, 0)
	expectMerge(t, "1-30", 30, Filter{}, c.voter)
}

func TestRepeatedQueriesDoNotFillASlowLink(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const eventCount, pageDuration = 60000, time.Second
	source := startVoter(t)
	for number := range uint64(eventCount) {
		event := newEvent(number + 1)
		event.Time = startTime
		source.Append(&event)
	}
	undelayed := startVoter(t).startCopier(eventCount, source)
	undelayed.expectMissingAfter(time.Minute, 0)
	c := startVoter(t).startCopier(eventCount, source)
	var queued []func()
	sendQuery := c.copier.config.SendQuery
	c.copier.config.SendQuery = func(name string, id uint64, query Query) {
		queued = append(queued, func() { sendQuery(name, id, query) })
	}
	for range 2 * undelayed.queryCount {
		c.voter.driver.RunFor(pageDuration)
		if len(queued) > 0 {
			queued[0]()
			queued = queued[1:]
		}
	}
	c.expectMissingAfter(0, 0)
}

// failingFS fails each Open with err, unless that is nil.
type failingFS struct {
	store.FS
	err error
}

func (f *failingFS) Open(name string) (store.File, error) {
	if f.err != nil {
		return nil, f.err
	}
	return f.FS.Open(name)
}

func TestCopierAsksASourceAgainThatCouldNotReadItsFiles(t *testing.T) {
	for err, missingCount := range map[error]uint64{syscall.EMFILE: 30, syscall.EIO: 0} {
		t.Run(err.Error(), func(t *testing.T) {
			source := startVoter(t).appendRange(1, 30)
			files := &failingFS{FS: source.disk, err: err}
			source.archive.config.FS = files
			c := startVoter(t).startCopier(30, source)
			c.expectMissingAfter(2*time.Second, 30)
			// A damaged disk must not block its own replacement.
			c.expectMissingAfter(10*time.Minute, missingCount)
			files.err = nil
			c.expectMissingAfter(2*time.Minute, 0)
			expectMerge(t, "1-30", 30, Filter{}, c.voter)
		})
	}
}
