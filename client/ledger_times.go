package client

import (
	"context"
	"errors"
	"net/http"
)

const (
	// LedgerTimesHeader orders a change of members, settings or voters without any wall clock. It is first NoLedgerTimes, which the gateway answers
	// with status 428. In the repetition it is Problem.LedgerTimes, a semicolon, and the duration from the start of the call until that answer.
	LedgerTimesHeader = "Kernwick-Ledger-Times"
	// NoLedgerTimes is the first value of LedgerTimesHeader. A gateway of an earlier release ignores the header, and executes the change.
	NoLedgerTimes = "none"
)

// mutateInOrder is mutateResource for a change that must not take effect after a later change of another process either.
func mutateInOrder[T any](ctx context.Context, client *Client, mutation *request) (*T, error) {
	mutation.ledgerTimes, mutation.startedAt = NoLedgerTimes, client.readClock()
	return mutateResource[T](ctx, client, mutation)
}

func requiresLedgerTimes(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return found && problem.Status == http.StatusPreconditionRequired && problem.LedgerTimes != ""
}
