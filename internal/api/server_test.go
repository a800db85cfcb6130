package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/token"
)

func newTestExchange(shared *server, body io.Reader, contentLength int64) *exchange {
	request := httptest.NewRequest(http.MethodPost, "/", body)
	request.ContentLength = contentLength
	return &exchange{server: shared, writer: httptest.NewRecorder(), request: request, claims: &token.Claims{}}
}

func TestUploadsOfOnePriorityCannotStarveAnother(t *testing.T) {
	shared := &server{uploads: &uploadBudget{}}
	read := func(priority message.Priority, size int) (func(), error) {
		_, release, err := newTestExchange(shared, strings.NewReader(strings.Repeat("x", size)), int64(size)).readBody(pool(priority), minPoolBytes)
		return release, err
	}
	release, err := read(message.Bulk, minPoolBytes)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := read(message.Bulk, 1<<20); client.GetStatusCode(err) != http.StatusTooManyRequests {
		t.Errorf("error of a second large upload is %v, expected status 429", err)
	}
	_, safetyErr := read(message.Safety, minPoolBytes)
	_, smallErr := read(message.Safety, 1024)
	release()
	_, laterErr := read(message.Bulk, 1<<20)
	if err := errors.Join(safetyErr, smallErr, laterErr); err != nil {
		t.Error(err)
	}
}

func TestATruncatedUploadFailsAndReleasesItsMemory(t *testing.T) {
	shared := &server{uploads: &uploadBudget{}}
	_, _, err := newTestExchange(shared, strings.NewReader("short"), 100).readBody(controlPool, 100)
	if usedBytes := shared.uploads.getUsedBytes(controlPool); client.GetStatusCode(err) != http.StatusBadRequest || usedBytes != 0 {
		t.Errorf("error is %v with %d bytes reserved, expected status 400 and 0 bytes", err, usedBytes)
	}
}

// pausedGateway delivers a clear response late in its first watch, as a process does that was paused.
type pausedGateway struct {
	Gateway
	callCount int
}

func (g *pausedGateway) Call(ctx context.Context, _ string, _ *ledger.Request, handle func(*ledger.Response) bool) error {
	g.callCount++
	handle(&ledger.Response{More: true, Clearance: &ledger.Clearance{}})
	if g.callCount == 1 {
		time.Sleep(10 * time.Second)
		if !handle(&ledger.Response{More: true, Clearance: &ledger.Clearance{Clear: true}}) {
			return nil
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAClearanceWaitDiscardsResponsesThatWereQueuedDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &pausedGateway{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		x := newTestExchange(&server{gateway: gateway, logger: slog.Default()}, nil, 0)
		if clearance := x.waitForClearance(ctx, ledger.ClearanceQuery{}, &client.Clearance{}); clearance.Clear || gateway.callCount != 2 {
			t.Errorf("clearance is %+v after %d watches, expected not clear after 2", clearance, gateway.callCount)
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	f.Add("after=s00~5~s01~7&wait=1s&attribute=a=b", []byte(`{"positions": {"a": ["z"]}, "ttl": "1s"}`))
	f.Fuzz(func(t *testing.T, rawQuery string, body []byte) {
		query, queryErr := parseQuery(rawQuery, []string{"after", "wait", attributeParameter})
		query.getWait()
		parseOptional(&query, "after", parseCursors)
		_, attributeErr := parseAttributes(query.values[attributeParameter])
		_, bodyErr := decodeJSON[client.Positions](body)
		for _, err := range []error{queryErr, query.err, attributeErr, bodyErr} {
			if err != nil && client.GetStatusCode(err) != http.StatusBadRequest {
				t.Errorf("error %v is not a problem with status 400", err)
			}
		}
	})
}
