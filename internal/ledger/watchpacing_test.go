package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/messagewatch"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestReturningDevicesShareTheReportsOfOldMessages(t *testing.T) {
	const messageCount, pausedCount = 400, 10
	s := newLoadedSite(t, pausedCount)
	var lastID message.ID
	var watches []*responseLog
	for range messageCount {
		lastID = s.mustCall(newPrioritizedRequest(message.Normal, "", "")).Status.ID
		watches = append(watches, s.callLeader(&protocol.Request{Operation: &protocol.EventsQuery{ID: lastID}}))
	}
	countReports := func() (count int) {
		for _, watch := range watches {
			count += len(watch.responses)
		}
		return count
	}
	s.runFor(100 * time.Millisecond)
	s.confirmDelivery(lastID, s.answering...)
	s.runFor(messagewatch.LateProgressAge + time.Second)
	earlierCount := countReports()
	for index := range pausedCount - 1 {
		s.confirmDelivery(lastID, ledgertest.Robot0+memberset.Index(index))
		s.runFor(20 * time.Millisecond)
	}
	s.runFor(time.Second)
	if count := countReports() - earlierCount; count > 2*messageCount {
		t.Errorf("the receipts of %d devices caused %d reports, expected at most 2 for each of %d messages", pausedCount-1, count, messageCount)
	}
	for _, watch := range watches {
		ledgertest.ExpectEqual(t, "pending targets", 1, watch.getLast().Events.PendingCount)
	}
	s.confirmDelivery(lastID, ledgertest.Robot0+pausedCount-1)
	s.runFor(20 * time.Millisecond)
	for _, watch := range watches {
		ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, watch.getLast().Events.Outcome)
	}
}
