package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/internal/ledger"
)

// clockGateway answers each request with one ledger time.
type clockGateway struct{ restartedGateway }

func (clockGateway) Call(_ context.Context, _ string, _ *ledger.Request, handle func(*ledger.Response) bool) error {
	handle(&ledger.Response{Time: ledger.Time{Timeline: 1, Upper: 1 << 60}})
	return nil
}

func TestArrivalTimeIsAnEstimateOfTheIssueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 64 {
			request := &ledger.Request{Operation: &ledger.SetPositions{}}
			if _, err := newTestExchange(&server{gateway: clockGateway{}}, nil, 0).callLedgerAsOfArrival("s00", request); err != nil || request.IssuedAt == request.IssuedAt.AsReading() {
				t.Fatalf("the issue time is %+v and the error %v, expected an estimate", request.IssuedAt, err)
			}
		}
	})
}
