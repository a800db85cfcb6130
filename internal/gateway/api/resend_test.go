package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestResendOfAPurgedMessageIsReplayedOrGone(t *testing.T) {
	for answer, expected := range map[*protocol.Response]int{
		{Status: &protocol.Status{Replayed: true}}:                                 0,
		{Err: &protocol.Error{Code: protocol.Invalid, Parameter: resendParameter}}: http.StatusGone,
	} {
		x := newScriptedExchange(func(operation protocol.Operation) *protocol.Response {
			if _, isPublish := operation.(*protocol.Publish); isPublish {
				return answer
			}
			return &protocol.Response{Err: &protocol.Error{Code: protocol.Gone}}
		})
		if _, err := x.submitPublish(&protocol.Publish{Sender: "s00/a", ResendOf: "s00~a~7~1"}, time.Minute); client.GetStatusCode(err) != expected {
			t.Errorf("error is %v, expected status %d", err, expected)
		}
	}
}
