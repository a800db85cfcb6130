package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
)

// slowingGateway delays each response of a watch 200 ms more than the one before.
type slowingGateway struct {
	Gateway
	madeAt time.Time
}

func (g *slowingGateway) Call(_ context.Context, _ string, _ *ledger.Request, handle func(*ledger.Response) bool) error {
	response := &ledger.Response{Clearance: &ledger.Clearance{Clear: true, ValidFor: ledger.MaxClearanceValidity}, More: true}
	for g.madeAt = time.Now(); handle(response); g.madeAt = g.madeAt.Add(ledger.ClearanceHeartbeatInterval) {
		time.Sleep(ledger.ClearanceHeartbeatInterval + 200*time.Millisecond)
		response.Elapsed += ledger.ClearanceHeartbeatInterval
	}
	return nil
}

func TestRisingDelayDoesNotExtendAClearance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, eventCount := &slowingGateway{}, 0
		x := newTestExchange(&server{gateway: gateway}, nil, 0)
		err := x.watchClearance(t.Context(), ledger.ClearanceQuery{}, func(event *ledger.Clearance) bool {
			if validity := time.Since(gateway.madeAt) + event.ValidFor; validity != ledger.MaxClearanceValidity {
				t.Errorf("event %d holds until %v after the ledger made it, expected %v", eventCount, validity, ledger.MaxClearanceValidity)
			}
			eventCount++
			return eventCount < 10
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
