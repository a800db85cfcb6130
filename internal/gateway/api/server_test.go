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
	"github.com/kernwick/kernwick/internal/gateway/clearancewatch"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
)

func newTestExchange(apiServer *server, body io.Reader, contentLength int64) *exchange {
	if apiServer.identities == nil {
		apiServer.identities = newIdentityService(apiServer.gateway, &config.Node{}, slog.Default())
	}
	request := httptest.NewRequest(http.MethodPost, "/", body)
	request.ContentLength = contentLength
	return &exchange{server: apiServer, writer: httptest.NewRecorder(), request: request, claims: &token.Claims{}}
}

func TestUploadsOfOnePriorityCannotStarveAnother(t *testing.T) {
	shared := &server{gateway: restartedGateway{}, uploads: &uploadBudget{}}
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
	shared := &server{gateway: restartedGateway{}, uploads: &uploadBudget{}}
	_, _, err := newTestExchange(shared, strings.NewReader("short"), 100).readBody(controlPool, 100)
	if usedBytes := shared.uploads.getUsedBytes(controlPool); client.GetStatusCode(err) != http.StatusRequestTimeout || usedBytes != 0 {
		t.Errorf("error is %v with %d bytes reserved, expected status 408 and 0 bytes", err, usedBytes)
	}
}

// pausedGateway delivers a clear response late in its first watch, as a process does that was paused.
type pausedGateway struct {
	Gateway
	callCount int
}

func (g *pausedGateway) Call(ctx context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	g.callCount++
	handle(&protocol.Response{More: true, Clearance: &protocol.Clearance{}})
	if g.callCount == 1 {
		time.Sleep(10 * time.Second)
		if !handle(&protocol.Response{More: true, Clearance: &protocol.Clearance{Clear: true}}) {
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
		if clearance := x.waitForClearance(ctx, protocol.ClearanceQuery{}, &client.Clearance{}); clearance.Clear || gateway.callCount != 2 {
			t.Errorf("clearance is %+v after %d watches, expected not clear after 2", clearance, gateway.callCount)
		}
	})
}

// restartedGateway learns of a revocation at loadedAt.
type restartedGateway struct {
	Gateway
	loadedAt time.Time
}

func (g restartedGateway) GetHealth() engine.Health {
	return engine.Health{IsLoadingRosters: time.Now().Before(g.loadedAt)}
}

func (g restartedGateway) GetRosters() []*roster.Roster {
	if time.Now().Before(g.loadedAt) {
		return nil
	}
	return []*roster.Roster{{RevokedTokens: []roster.RevokedToken{{ID: "revoked"}}}}
}

func TestAuthorizationWaitsForTheRostersAfterAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newTestExchange(&server{gateway: restartedGateway{loadedAt: time.Now().Add(time.Second)}}, nil, 0)
		x.claims = &token.Claims{ID: "revoked", Actions: []token.Action{token.Read}}
		if err := x.authorizeActions(&route{actions: x.claims.Actions}); client.GetStatusCode(err) != http.StatusUnauthorized {
			t.Errorf("error is %v, expected status 401", err)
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

// distantGateway answers clear, with a round trip of roundTrip to the ledger.
type distantGateway struct {
	Gateway
	roundTrip time.Duration
}

func (g distantGateway) Call(ctx context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	response := &protocol.Response{Clearance: &protocol.Clearance{Clear: true, ValidFor: protocol.MaxClearanceValidity}, More: request.Operation.(*protocol.ClearanceQuery).Watch}
	for time.Sleep(g.roundTrip); ctx.Err() == nil && handle(response) && response.More; {
		time.Sleep(protocol.ClearanceHeartbeatInterval)
		response.Elapsed += protocol.ClearanceHeartbeatInterval
	}
	return ctx.Err()
}

func TestClearanceWatchOfADistantLedgerIsShortenedOrSaysWhyNot(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]protocol.Clearance{
		100 * time.Millisecond: {Clear: true, ValidFor: 900 * time.Millisecond},
		600 * time.Millisecond: {Clear: true, ValidFor: 400 * time.Millisecond},
		900 * time.Millisecond: {Cause: clearancewatch.CauseLedgerDistant, ValidFor: 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestExchange(&server{gateway: distantGateway{roundTrip: roundTrip}}, nil, 0)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			eventCount := 0
			err := x.watchClearance(ctx, protocol.ClearanceQuery{}, func(actual *protocol.Clearance) bool {
				if actual.Clear != expected.Clear || actual.Cause != expected.Cause || actual.ValidFor != expected.ValidFor {
					t.Errorf("round trip %s: clearance is %+v, expected %+v", roundTrip, actual, expected)
				}
				eventCount++
				return eventCount < 5
			})
			if waited := x.waitForClearance(ctx, protocol.ClearanceQuery{}, &client.Clearance{}); err != nil || !waited.Clear {
				t.Errorf("round trip %s: error of the watch is %v and result of a wait is %+v, expected nil and clear", roundTrip, err, waited)
			}
		})
	}
}

func TestClosureFitsBesideTheLargestSafetyUpload(t *testing.T) {
	shared := &server{gateway: restartedGateway{}, uploads: &uploadBudget{}, limits: protocol.Limits{}.WithDefaults()}
	shared.uploads.usedBytes[message.Safety] = int64(shared.limits.MaxPayloadBytes)
	if _, _, err := newTestExchange(shared, strings.NewReader("body"), 4).readBody(pool(message.Safety), client.MaxZonePayloadBytes); err != nil {
		t.Error(err)
	}
}
