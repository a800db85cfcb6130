package api

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// cutOffGateway loses its ledger after the first response of a watch.
type cutOffGateway struct{ restartedGateway }

func (cutOffGateway) Call(ctx context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	handle(&protocol.Response{More: true, Clearance: &protocol.Clearance{ValidFor: protocol.MaxClearanceValidity}})
	<-ctx.Done()
	return ctx.Err()
}

func TestClearanceWatchEndsWhenItsLedgerFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		x, startedAt := newTestExchange(&server{gateway: cutOffGateway{}, metrics: newServerMetrics(&uploadBudget{})}, nil, 0), time.Now()
		recorder := httptest.NewRecorder()
		x.request, x.writer = x.request.WithContext(ctx), recorder
		err := x.serveClearanceStream(protocol.ClearanceQuery{})
		if err != nil || !strings.Contains(recorder.Body.String(), `"status":503`) || time.Since(startedAt) != protocol.MaxClearanceValidity {
			t.Errorf("error is %v after %s and the events %.300q, expected an event with status 503 after 1s", err, time.Since(startedAt), recorder.Body)
		}
		if actual := recorder.Header().Get(client.HeartbeatHeader); actual != "250ms" {
			t.Errorf("heartbeat interval is %q, expected 250ms", actual)
		}
	})
}
