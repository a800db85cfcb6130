package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

// outdatedWatchGateway reports clear in a watch, as a leader does whose clock has stopped since the watch began.
type outdatedWatchGateway struct {
	Gateway
	singleRead *ledger.Response
}

func (g outdatedWatchGateway) Call(ctx context.Context, site string, request *ledger.Request, handle func(*ledger.Response) bool) error {
	if request.Operation.(*ledger.ClearanceQuery).Watch {
		return distantGateway{}.Call(ctx, site, request, handle)
	}
	handle(g.singleRead)
	return nil
}

func TestClearanceWaitIsClearOnlyByASingleRead(t *testing.T) {
	for name, singleRead := range map[string]*ledger.Response{
		"clear":   {Clearance: &ledger.Clearance{Clear: true}},
		"blocked": {Clearance: &ledger.Clearance{}},
		"failed":  {Err: &ledger.Error{Code: ledger.Overloaded}},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestExchange(&server{gateway: outdatedWatchGateway{singleRead: singleRead}}, nil, 0)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if clearance := x.waitForClearance(ctx, ledger.ClearanceQuery{}, &client.Clearance{}); clearance.Clear != (name == "clear") {
				t.Errorf("with a single read that is %s, the wait returns %+v", name, clearance)
			}
		})
	}
}
