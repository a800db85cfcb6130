package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func newPublisherStep(publisherID uint64, key, after string) *Request {
	return &Request{Operation: newPublish("class=robot", func(p *Publish) { p.PublisherID, p.IdempotencyKey, p.After = publisherID, key, after })}
}

func TestOtherPublishersEvictNoAcceptedPredecessor(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.mustSubmit(newPublisherStep(1, "first", ""))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		for index := range maxNonceCount {
			f.mustSubmit(newPublisherStep(2, fmt.Sprint(index), ""))
		}
		f.restoreFromSnapshot()
		expectError(t, f.submitRequest(newPublisherStep(3, "second", "first")).err, PreconditionFailed, "after")
		f.mustSubmit(newPublisherStep(1, "second", "first"))
	}
}

func newTimedPublish(callTime uint64, key string) *Request {
	return &Request{Nonce: callTime, CallTime: callTime, Operation: newPublish("class=robot", func(p *Publish) { p.IdempotencyKey, p.Retention = key, time.Hour })}
}

func TestDelayedCopyOfAPurgedPublishIsRefused(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.mustSubmit(newTimedPublish(900, "retained"))
		f.advanceTime(5 * time.Minute)
		accepted, replay := newTimedPublish(1000, "purged"), newTimedPublish(3000, "purged")
		id := f.mustSubmit(accepted).entry.getID()
		f.advanceTime(5 * time.Minute)
		for range 2 {
			expectEqual(t, "ID of the replay", id, f.mustSubmit(replay).entry.getID())
		}
		f.mustSubmit(newTimedPublish(4000, "later"))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		f.restoreFromSnapshot()
		f.mustSubmit(&Request{Operation: &Expire{ID: id}})
		f.stampAndApply(&command{PurgeBefore: f.Stamp.Lower + 1})
		f.restoreFromSnapshot()

		expectError(t, f.submitRequest(accepted).err, Gone, callIDParameter)
		expectError(t, f.submitRequest(replay).err, Gone, callIDParameter)
		expectError(t, f.applyRejection(accepted, errorf(NoCapacity, "retention", "full")).err, Gone, callIDParameter)
		expectEqual(t, "isReplay of a retained message", true, f.mustSubmit(newTimedPublish(900, "retained")).isReplay)
		f.mustSubmit(newTimedPublish(1001, "new"))
		otherSender := newTimedPublish(1, "new")
		otherSender.AsPublish().Sender = "s00/slow-clock"
		f.mustSubmit(otherSender)
	}
}

func TestPurgedCallFromTheFutureRefusesNoCurrentCall(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(2 * time.Hour)
	id := f.mustSubmit(newTimedPublish(1<<50, "future")).entry.getID()
	inFlight := newTimedPublish(uint64(f.Stamp.Wall)/uint64(time.Millisecond), "current")
	f.mustSubmit(&Request{Operation: &Expire{ID: id}})
	f.stampAndApply(&command{PurgeBefore: f.Stamp.Lower + 1})
	f.mustSubmit(inFlight)
}

func TestDelayedCopyOfAPurgedPublishIsRefusedByALeaderWithASlowClock(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(f.limits.History)
	clockLag := 4 * f.limits.History
	accepted := newTimedPublish((f.Stamp.Wall + wallTime(clockLag)).toCallTime(), "")
	id := f.mustSubmit(accepted).entry.getID()
	f.mustSubmit(&Request{Operation: &Expire{ID: id}})
	f.advanceTime(f.limits.History + time.Second)
	_, err := f.findEntry(id)
	expectEqual(t, "code for the purged message", Gone, err.Code)

	var symptom error
	if err := f.submitRequest(accepted).err; err == nil {
		symptom = errors.New("the delayed copy was accepted as a new message")
	} else {
		expectError(t, err, Gone, callIDParameter)
	}
	knownbug.ExpectFailure(t, "t-core-3", symptom)
}
