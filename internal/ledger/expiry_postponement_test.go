package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const shortRetention = 2 * time.Second

func (f *fixture) registerNextStartOfRobot0() {
	previous := f.members.states[robot0].Lock.Latest
	f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: uint64(previous) + 1, Expected: previous}})
}

// runWithRestartedTarget gives test a message with shortRetention, recent or archived, to the robots of s00. robot0 has just restarted.
func runWithRestartedTarget(t *testing.T, test func(t *testing.T, f *fixture, id message.ID)) {
	for _, isArchived := range []bool{false, true} {
		t.Run(fmt.Sprintf("archived=%t", isArchived), func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.registerNextStartOfRobot0()
			id := f.mustPublish(newPublish("site=s00,class=robot", func(p *Publish) { p.Sender, p.Retention = "s00/short", shortRetention }))
			if f.advanceTime(0); isArchived {
				f.archiveAll(4)
				expectEqual(t, "location", inArchive, f.mustFind(id).progress.location)
			}
			test(t, f, id)
		})
	}
}

// measureTimeUntilExpiry calls step, which may be nil, before each tick.
func (f *fixture) measureTimeUntilExpiry(id message.ID, step func()) time.Duration {
	start := f.elapsed
	for !f.mustFind(id).progress.isExpired() && f.elapsed-start < time.Minute {
		if step != nil {
			step()
		}
		f.advanceTime(expiryRecheckInterval)
	}
	return f.elapsed - start
}

func TestWithheldReceiptOfARestartedTargetCountsAfterTheRetention(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		f.advanceTime(5 * time.Second)
		f.reloadSnapshot()
		f.mergeFacts("s00", newFact(id, receipt.Delivered, 2, robot0))
		expectEqual(t, "time until the other targets expire", expiryRecheckInterval, f.measureTimeUntilExpiry(id, nil))
		expectEqual(t, "restarted target", PeerDelivered, f.mustGetPeer(id, "s00-robot-0").State)
		expectEqual(t, "absent target", ReasonExpired, f.mustGetPeer(id, "s00-robot-1").Reason)
	})
}

func TestPostponedExpiryIsBounded(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		expectEqual(t, "retention with a silent target", withheldReceiptTimeout, f.measureTimeUntilExpiry(id, nil))
	})
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		expectEqual(t, "retention with repeated restarts", shortRetention+maxExpiryPostponement, f.measureTimeUntilExpiry(id, f.registerNextStartOfRobot0))
	})
}

func TestExpireEndsAPostponedRetention(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		f.advanceTime(shortRetention)
		expectEqual(t, "state before the call", PeerPending, f.mustGetPeer(id, "s00-robot-0").State)
		f.mustSubmit(&Request{Operation: &Expire{ID: id}})
		expectEqual(t, "reason", ReasonExpired, f.mustGetPeer(id, "s00-robot-0").Reason)
	})
}

func TestRestartPostponesOnlyTheMessagesThatAwaitThatMember(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		for _, to := range []string{"name=s00-robot-1", "site=s01"} {
			other := f.mustPublish(newPublish(to, func(p *Publish) { p.Sender, p.Retention = id.Sender, shortRetention }))
			if f.advanceTime(0); f.PageLength > 0 {
				f.archiveAll(4)
			}
			expectEqual(t, "retention to "+to, shortRetention, f.measureTimeUntilExpiry(other, nil))
		}
	})
}

func TestPostponedClosureClearsNoZoneAfterItsRetention(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.registerNextStartOfRobot0()
	closure := newClosure("z0")
	closure.Retention = shortRetention
	id := f.mustPublish(closure)
	f.advanceTime(shortRetention)
	expectEqual(t, "state", PeerPending, f.mustGetPeer(id, "s00-robot-0").State)
	expectEqual(t, "cause", CauseExpired, f.findMessageCause(f.mustFind(id), "z0", f.Stamp.Upper))
}

func TestWithholdingOfAnotherSitePostponesAnExpiry(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		for _, test := range []struct {
			member    memberset.Index
			retention time.Duration
		}{{robot0, withheldReceiptTimeout}, {scanner, shortRetention}} {
			f, _ := newLapsingFixture(t)
			id := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Retention = shortRetention }))
			if f.advanceTime(0); isArchived {
				f.archiveAll(4)
			}
			f.stampAndApply(&command{Withholdings: []withholding{{Site: "s01", Members: memberset.Of(test.member)}}})
			f.reloadSnapshot()
			expectEqual(t, fmt.Sprintf("retention of %+v", test), test.retention, f.measureTimeUntilExpiry(id, nil))
		}
	}
}

func TestLapsedWithholdingsAreDropped(t *testing.T) {
	f, _ := newLapsingFixture(t)
	for range 20 {
		f.elapsed += time.Second
		f.stampAndApply(&command{Withholdings: []withholding{{Site: "s01", Members: memberset.Of(robot0)}}})
	}
	expectEqual(t, "withholdings", int(withheldReceiptTimeout/time.Second), len(f.Withholdings))
}
