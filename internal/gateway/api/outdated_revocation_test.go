package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// revokingGateway has a ledger that knows every named token as revoked.
type revokingGateway struct{ Gateway }

func (revokingGateway) Call(_ context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	response := &protocol.Response{}
	if request.TokenID != "" {
		response.Err = &protocol.Error{Code: protocol.Unavailable, Parameter: protocol.TokenParameter, Detail: "revoked"}
	}
	handle(response)
	return nil
}

func TestGatewayPassesOnALedgersRefusalOfAToken(t *testing.T) {
	for operation, expected := range map[protocol.Operation]int{&protocol.HealthQuery{}: http.StatusUnauthorized, &protocol.Expire{}: http.StatusServiceUnavailable} {
		x := newTestExchange(&server{gateway: revokingGateway{}}, nil, 0)
		x.claims.ID = "revoked"
		x.request.Header.Set(authorizationHeader, "Bearer secret")
		_, err := x.callLedger("s00", &protocol.Request{Operation: operation}, time.Minute)
		if client.GetStatusCode(err) != expected || strings.Contains(x.convertError(err).Value, "secret") {
			t.Errorf("error of %T is %#v, expected status %d without the token", operation, err, expected)
		}
	}
}
