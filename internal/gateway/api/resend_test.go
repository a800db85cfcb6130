package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestResendOfAPurgedMessageIsReplayedOrGone(t *testing.T) {
	for answer, expected := range map[*ledger.Response]int{
		{Status: &ledger.Status{Replayed: true}}:                               0,
		{Err: &ledger.Error{Code: ledger.Invalid, Parameter: resendParameter}}: http.StatusGone,
	} {
		x := newScriptedExchange(func(operation ledger.Operation) *ledger.Response {
			if _, isPublish := operation.(*ledger.Publish); isPublish {
				return answer
			}
			return &ledger.Response{Err: &ledger.Error{Code: ledger.Gone}}
		})
		if _, err := x.submitPublish(&ledger.Publish{Sender: "s00/a", ResendOf: "s00~a~7~1"}, time.Minute); client.GetStatusCode(err) != expected {
			t.Errorf("error is %v, expected status %d", err, expected)
		}
	}
}
