package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kernwick/kernwick/client"
)

// The counts meet the threshold at both levels, but the receipt that is applied comes from an unverified site.
func TestRepeatedPublishTakesItsOutcomeFromTheLedger(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
		outcome := client.OutcomeComplete
		if request.URL.Query().Get("level") == string(client.LevelApplied) {
			outcome = client.OutcomePending
		}
		fmt.Fprintf(writer, `{"id": "s00~a~1~1", "outcome": %q, "threshold_count": 1, "required": {"total": 2, "delivered": 2, "applied": 1}}`, outcome)
	}))
	defer gateway.Close()
	t.Setenv(apiVariable, gateway.URL)
	t.Setenv(tokenVariable, "token")
	operator{T: t}.runCommand("publish - --sender s00/a --to team=red --threshold 1 --level applied --wait 0", exitCodePending)
}
