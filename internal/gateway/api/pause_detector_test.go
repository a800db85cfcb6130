package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

func TestChangeWithoutATicketIsRefusedJustAfterALongPause(t *testing.T) {
	now := monotonic.Time(time.Hour)
	x := newScriptedExchange(func(protocol.Operation) *protocol.Response { return &protocol.Response{} })
	x.pauses.minPause, x.pauses.readClock = time.Minute, func() monotonic.Time { return now }
	for _, step := range []struct {
		elapsed        time.Duration
		issued         ticket.Ticket
		expectedStatus int
	}{
		{0, ticket.Ticket{}, 0},
		{time.Minute, ticket.Ticket{}, 0},
		{2 * time.Minute, ticket.Ticket{}, http.StatusServiceUnavailable},
		{0, ticket.Ticket{Epoch: 1}, 0},
		{pauseBacklogTime, ticket.Ticket{}, 0},
	} {
		now = now.Add(step.elapsed)
		_, err := x.callLedger("s00", &protocol.Request{Ticket: step.issued, Operation: &protocol.Publish{}}, time.Minute)
		if client.GetStatusCode(err) != step.expectedStatus {
			t.Errorf("error is %v, expected %+v", err, step)
		}
	}
}
