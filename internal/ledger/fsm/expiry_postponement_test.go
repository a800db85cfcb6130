package fsm

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const shortRetention = 2 * time.Second

func (f *fixture) registerNextStartOfRobot0() {
	previous := f.Members.States[ledgertest.Robot0].Lock.Latest
	f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: uint64(previous) + 1, Expected: previous}})
}

// runWithRestartedTarget gives test a message with shortRetention, recent or archived, to the robots of s00. robot0 has just restarted.
func runWithRestartedTarget(t *testing.T, test func(t *testing.T, f *fixture, id message.ID)) {
	for _, isArchived := range []bool{false, true} {
		t.Run(fmt.Sprintf("archived=%t", isArchived), func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.registerNextStartOfRobot0()
			id := f.mustPublish(ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.Sender, p.Retention = "s00/short", shortRetention }))
			if f.advanceTime(0); isArchived {
				f.archiveAll(4)
				ledgertest.ExpectEqual(t, "location", messages.InArchive, f.mustFind(id).Progress.Location)
			}
			test(t, f, id)
		})
	}
}

// measureTimeUntilExpiry calls step, which may be nil, before each tick.
func (f *fixture) measureTimeUntilExpiry(id message.ID, step func()) time.Duration {
	start := f.elapsed
	for !f.mustFind(id).Progress.IsExpired() && f.elapsed-start < time.Minute {
		if step != nil {
			step()
		}
		f.advanceTime(core.ExpiryRecheckInterval)
	}
	return f.elapsed - start
}

func TestWithheldReceiptOfARestartedTargetCountsAfterTheRetention(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		f.advanceTime(5 * time.Second)
		f.reloadSnapshot()
		f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 2, ledgertest.Robot0))
		ledgertest.ExpectEqual(t, "time until the other targets expire", core.ExpiryRecheckInterval, f.measureTimeUntilExpiry(id, nil))
		ledgertest.ExpectEqual(t, "restarted target", protocol.PeerDelivered, f.mustGetPeer(id, "s00-robot-0").State)
		ledgertest.ExpectEqual(t, "absent target", protocol.ReasonExpired, f.mustGetPeer(id, "s00-robot-1").Reason)
	})
}

func TestPostponedExpiryIsBounded(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		ledgertest.ExpectEqual(t, "retention with a silent target", core.WithheldReceiptTimeout, f.measureTimeUntilExpiry(id, nil))
	})
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		ledgertest.ExpectEqual(t, "retention with repeated restarts", shortRetention+core.MaxExpiryPostponement, f.measureTimeUntilExpiry(id, f.registerNextStartOfRobot0))
	})
}

func TestExpireEndsAPostponedRetention(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		f.advanceTime(shortRetention)
		ledgertest.ExpectEqual(t, "state before the call", protocol.PeerPending, f.mustGetPeer(id, "s00-robot-0").State)
		f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
		ledgertest.ExpectEqual(t, "reason", protocol.ReasonExpired, f.mustGetPeer(id, "s00-robot-0").Reason)
	})
}

func TestRestartPostponesOnlyTheMessagesThatAwaitThatMember(t *testing.T) {
	runWithRestartedTarget(t, func(t *testing.T, f *fixture, id message.ID) {
		for _, to := range []string{"name=s00-robot-1", "site=s01"} {
			other := f.mustPublish(ledgertest.NewPublish(to, func(p *protocol.Publish) { p.Sender, p.Retention = id.Sender, shortRetention }))
			if f.advanceTime(0); f.PageLength > 0 {
				f.archiveAll(4)
			}
			ledgertest.ExpectEqual(t, "retention to "+to, shortRetention, f.measureTimeUntilExpiry(other, nil))
		}
	})
}

func TestPostponedClosureClearsNoZoneAfterItsRetention(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.registerNextStartOfRobot0()
	closure := ledgertest.NewClosure("z0")
	closure.Retention = shortRetention
	id := f.mustPublish(closure)
	f.advanceTime(shortRetention)
	ledgertest.ExpectEqual(t, "state", protocol.PeerPending, f.mustGetPeer(id, "s00-robot-0").State)
	ledgertest.ExpectEqual(t, "cause", protocol.CauseExpired, f.FindMessageCause(f.mustFind(id), "z0", f.Stamp.Upper))
}

func TestWithholdingOfAnotherSitePostponesAnExpiry(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		for _, test := range []struct {
			member    memberset.Index
			retention time.Duration
		}{{ledgertest.Robot0, core.WithheldReceiptTimeout}, {ledgertest.Scanner, shortRetention}} {
			f, _ := newLapsingFixture(t)
			id := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = shortRetention }))
			if f.advanceTime(0); isArchived {
				f.archiveAll(4)
			}
			f.stampAndApply(&Command{Withholdings: []core.Withholding{{Site: "s01", Members: memberset.Of(test.member)}}})
			f.reloadSnapshot()
			ledgertest.ExpectEqual(t, fmt.Sprintf("retention of %+v", test), test.retention, f.measureTimeUntilExpiry(id, nil))
		}
	}
}

func TestLapsedWithholdingsAreDropped(t *testing.T) {
	f, _ := newLapsingFixture(t)
	for range 20 {
		f.elapsed += time.Second
		f.stampAndApply(&Command{Withholdings: []core.Withholding{{Site: "s01", Members: memberset.Of(ledgertest.Robot0)}}})
	}
	ledgertest.ExpectEqual(t, "withholdings", int(core.WithheldReceiptTimeout/time.Second), len(f.Withholdings))
}
