package api

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// outdatedWatchGateway reports clear in a watch, as a leader does whose clock has stopped since the watch began.
type outdatedWatchGateway struct {
	Gateway
	singleRead *protocol.Response
}

func (g outdatedWatchGateway) Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	if request.Operation.(*protocol.ClearanceQuery).Watch {
		return distantGateway{}.Call(ctx, site, request, handle)
	}
	handle(g.singleRead)
	return nil
}

func TestClearanceWaitIsClearOnlyByASingleRead(t *testing.T) {
	for name, singleRead := range map[string]*protocol.Response{
		"clear":   {Clearance: &protocol.Clearance{Clear: true}},
		"blocked": {Clearance: &protocol.Clearance{}},
		"failed":  {Err: &protocol.Error{Code: protocol.Overloaded}},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestExchange(&server{gateway: outdatedWatchGateway{singleRead: singleRead}}, nil, 0)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if clearance := x.waitForClearance(ctx, protocol.ClearanceQuery{}, &client.Clearance{}); clearance.Clear != (name == "clear") {
				t.Errorf("with a single read that is %s, the wait returns %+v", name, clearance)
			}
		})
	}
}

// queryRecorder keeps the first query, and fails every call.
type queryRecorder struct {
	Gateway
	first *protocol.ClearanceQuery
}

func (g *queryRecorder) Call(_ context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	g.first = cmp.Or(g.first, request.Operation.(*protocol.ClearanceQuery))
	handle(&protocol.Response{Err: &protocol.Error{Code: protocol.Invalid}})
	return nil
}

func TestWatchOfAWaitSkipsTheClockProofAndAStreamDoesNot(t *testing.T) {
	for _, isWait := range []bool{true, false} {
		recorder, query := &queryRecorder{}, protocol.ClearanceQuery{Zone: "z00"}
		x := newTestExchange(&server{gateway: recorder, metrics: newServerMetrics(&uploadBudget{})}, nil, 0)
		if isWait {
			x.waitForClearance(t.Context(), query, &client.Clearance{})
		} else if x.serveClearanceStream(query) == nil {
			t.Error("the stream ignores the ledger's error")
		}
		if !recorder.first.Watch || recorder.first.SkipsClockProof != isWait {
			t.Errorf("with isWait %t, the query is %+v", isWait, recorder.first)
		}
	}
}
