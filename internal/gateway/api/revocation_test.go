package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
)

func newRevokedExchange() *exchange {
	uploads := &uploadBudget{}
	x := newTestExchange(&server{gateway: restartedGateway{}, uploads: uploads, metrics: newServerMetrics(uploads)}, strings.NewReader("body"), 4)
	x.claims.ID = "revoked"
	return x
}

func TestTokenThatIsRevokedDuringAnUploadIsRejected(t *testing.T) {
	x := newRevokedExchange()
	_, _, err := x.readBody(controlPool, 100)
	if usedBytes := x.uploads.getUsedBytes(controlPool); client.GetStatusCode(err) != http.StatusUnauthorized || usedBytes != 0 {
		t.Errorf("error is %v with %d bytes reserved, expected status 401 and 0 bytes", err, usedBytes)
	}
}

func TestTokenThatIsRevokedDuringAWaitGetsNoAnswer(t *testing.T) {
	x := newRevokedExchange()
	x.request.Method = http.MethodGet
	x.query, _ = parseQuery("wait=1m", []string{"wait"})
	if err := writeJSON(x, http.StatusOK, client.Clearance{}); client.GetStatusCode(err) != http.StatusUnauthorized {
		t.Errorf("error is %v, expected status 401", err)
	}
}

func TestRevocationEndsAStreamBeforeItsNextHeartbeat(t *testing.T) {
	x := newRevokedExchange()
	synctest.Test(t, func(t *testing.T) {
		stream := newEventStream(x)
		stream.heartbeatInterval = client.MaxHeartbeatInterval
		ctx := stream.startWatch()
		stream.flushEvents()
		time.Sleep(tokenCheckInterval)
		synctest.Wait()
		if cause := context.Cause(ctx); client.GetStatusCode(cause) != http.StatusUnauthorized {
			t.Errorf("the stream ended with %v, expected status 401", cause)
		}
		_ = stream.finishStream(nil)
	})
}
