package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnswerOfASupersededHistoryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history atomic.Value
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(HistoryHeader, history.Load().(string))
			respondWith(http.StatusOK, `{"clear": true, "ticket": "s00~ticket"}`)(writer, request)
		})
		for _, step := range []struct {
			history   string
			isRefused bool
		}{{"s00=1", false}, {"s00=2", false}, {"s00=1", true}, {"s01=1", false}, {"s00=2", false}} {
			history.Store(step.history)
			_, clearanceErr := client.GetZoneClearance(t.Context(), "s00", "z0", LevelDelivered)
			_, ticketErr := client.GetTicket(t.Context(), "s00")
			for _, err := range []error{clearanceErr, ticketErr} {
				if _, isRefused := errors.AsType[*SupersededHistoryError](err); isRefused != step.isRefused || !isRefused && err != nil {
					t.Errorf("the answer of %s gives the error %v", step.history, err)
				}
			}
		}
	})
}

func TestWatchIsNotClearOnceItsHistoryIsSuperseded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Type", "text/event-stream")
			for startedAt := time.Now(); request.Context().Err() == nil; time.Sleep(HeartbeatInterval) {
				fmt.Fprintf(writer, "event: clearance\ndata: {\"clear\": true, \"history\": \"s00=1\", \"valid_for_ms\": 2000, \"elapsed_ms\": %d}\n\n",
					time.Since(startedAt).Milliseconds())
				_ = http.NewResponseController(writer).Flush()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var results []bool
		for clearance, err := range client.WatchZoneClearance(ctx, "s00", "z0", LevelDelivered) {
			if err == nil {
				results = append(results, clearance.Clear)
				_ = client.histories.admitHistory("s00=2")
			}
		}
		cancel()
		if len(results) < 2 || !results[0] || results[1] || results[len(results)-1] {
			t.Errorf("the watch has yielded clear as %v, expected true and then only false", results)
		}
		time.Sleep(2 * HeartbeatInterval)
	})
}

func TestResumeKeepsTheOperatorsTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, func(string) http.HandlerFunc { return refuseTicket(http.StatusPreconditionFailed, "later") })
		if err := client.ResumeSite(t.Context(), "s00", Resumption{Ticket: "checked"}); GetStatusCode(err) != http.StatusPreconditionFailed {
			t.Errorf("error is %v, expected status 412", err)
		}
		log.expectTickets(t, "checked")
	})
}
