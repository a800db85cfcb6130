package fsm

import (
	"errors"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestStatisticsCountAFailedMessageWithAPendingTarget(t *testing.T) {
	f, _ := newLapsingFixture(t)
	isCounted := func() bool {
		return slices.ContainsFunc(f.ComputeMessageStatistics(0), func(statistics protocol.MessageStatistics) bool {
			return statistics.Priority == message.Safety && statistics.PendingCount > 0
		})
	}
	id := f.mustPublish(ledgertest.NewClosure("z0"))
	if !isCounted() {
		t.Fatal("the pending message is not counted")
	}
	f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Refused, 0, ledgertest.Robot0))
	var symptom error
	if !isCounted() {
		symptom = errors.New("after one refusal, no statistic shows that another required target is pending")
	}
	knownbug.ExpectFailure(t, "t-runbooks-7", symptom)
}
