package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestWaitsReadAgainWhileNoWatchIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		x := newScriptedExchange(func(operation ledger.Operation) *ledger.Response {
			if query, found := operation.(*ledger.ClearanceQuery); found && !query.Watch {
				return &ledger.Response{Clearance: &ledger.Clearance{Clear: time.Since(startedAt) >= time.Second}}
			}
			if query, found := operation.(*ledger.StatusQuery); found && !query.Watch {
				return &ledger.Response{Status: &ledger.Status{Outcome: ledger.OutcomeComplete}}
			}
			return &ledger.Response{Err: &ledger.Error{Code: ledger.Overloaded}}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		clearance := x.waitForClearance(ctx, ledger.ClearanceQuery{}, &client.Clearance{})
		status := x.waitForOutcome(&ledger.Status{}, ledger.LevelDelivered, time.Minute)
		if !clearance.Clear || status.Outcome != ledger.OutcomeComplete || time.Since(startedAt) > 2*time.Second {
			t.Errorf("clear is %t and the outcome %s after %s, expected clear and complete within 2s", clearance.Clear, status.Outcome, time.Since(startedAt))
		}
	})
}
