package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestGatewayThatRejectsBeforeASilentOneAnswersBecomesPreferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == firstGateway {
				staySilent(writer, request)
				return
			}
			writer.Header().Set("Content-Type", ProblemContentType)
			respondWith(http.StatusGone, `{"status": 410, "detail": "purged"}`)(writer, request)
		})
		for _, expected := range []time.Duration{DefaultFailoverDelay, 0} {
			startedAt := time.Now()
			_, err := client.GetStatus(t.Context(), "m1", "")
			if actual := time.Since(startedAt); GetStatusCode(err) != http.StatusGone || actual != expected {
				t.Errorf("error is %v after %v, expected status 410 after %v", err, actual, expected)
			}
		}
	})
}
