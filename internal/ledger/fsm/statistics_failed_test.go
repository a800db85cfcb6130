package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestStatisticsHaveTheTimeOfTheLastFailure(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Minute)
	id := f.mustPublish(ledgertest.NewClosure("z0"))
	ledgertest.ExpectEqual(t, "last failure while the message is pending", 0, f.ComputeMessageStatistics(0)[message.Safety].LastFailedAt)
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Refused, 0, ledgertest.Robot0))
	failedAt := f.Stamp.Wall.ToTime().Unix()
	f.advanceTime(48 * time.Hour)
	f.restoreFromSnapshot()
	statistics := f.ComputeMessageStatistics(0)
	ledgertest.ExpectEqual(t, "last failure of a safety message", failedAt, statistics[message.Safety].LastFailedAt)
	ledgertest.ExpectEqual(t, "last failure of a bulk message", 0, statistics[message.Bulk].LastFailedAt)
	if failedAt == 0 {
		t.Error("the fixture's wall time is 0, which means no failure")
	}
}
