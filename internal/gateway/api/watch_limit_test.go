package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestWaitsReadAgainWhileNoWatchIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		x := newScriptedExchange(func(operation protocol.Operation) *protocol.Response {
			if query, found := operation.(*protocol.ClearanceQuery); found && !query.Watch {
				return &protocol.Response{Clearance: &protocol.Clearance{Clear: time.Since(startedAt) >= time.Second}}
			}
			if query, found := operation.(*protocol.StatusQuery); found && !query.Watch {
				return &protocol.Response{Status: &protocol.Status{Outcome: protocol.OutcomeComplete}}
			}
			return &protocol.Response{Err: &protocol.Error{Code: protocol.Overloaded}}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		clearance := x.waitForClearance(ctx, protocol.ClearanceQuery{}, &client.Clearance{})
		status := x.waitForOutcome(&protocol.Status{}, protocol.LevelDelivered, time.Minute)
		if !clearance.Clear || status.Outcome != protocol.OutcomeComplete || time.Since(startedAt) > 2*time.Second {
			t.Errorf("clear is %t and the outcome %s after %s, expected clear and complete within 2s", clearance.Clear, status.Outcome, time.Since(startedAt))
		}
	})
}
