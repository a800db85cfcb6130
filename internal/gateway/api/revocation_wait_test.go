package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// laggingLedgerGateway has a site s01 whose ledger learns of the revocation of tokenID after some calls, and a silent site s02.
type laggingLedgerGateway struct {
	Gateway
	tokenID            string
	remainingCallCount int
}

func (g *laggingLedgerGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", RevokedTokens: []roster.RevokedToken{{ID: g.tokenID}}}, {Site: "s01"}, {Site: "s02"}}
}

func (g *laggingLedgerGateway) Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	response := &protocol.Response{Health: &protocol.Health{}}
	switch {
	case site == "s02":
		<-ctx.Done()
		return ctx.Err()
	case site == "s01" && request.TokenID == g.tokenID:
		if g.remainingCallCount--; g.remainingCallCount <= 0 {
			response.Err = &protocol.Error{Code: protocol.Unavailable, Parameter: protocol.TokenParameter}
		}
	}
	handle(response)
	return nil
}

// connectedGateway is a laggingLedgerGateway without the silent site.
type connectedGateway struct{ laggingLedgerGateway }

func (g *connectedGateway) GetRosters() []*roster.Roster {
	return g.laggingLedgerGateway.GetRosters()[:2]
}

func TestRevocationThatEverySiteConfirmsIsAnsweredWith200(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &connectedGateway{laggingLedgerGateway{tokenID: strings.Repeat("a", 16), remainingCallCount: 3}}
		x := newTestExchange(&server{gateway: gateway, site: "s00"}, nil, 0)
		x.rosters = gateway.GetRosters()
		x.request.SetPathValue("token_id", gateway.tokenID)
		err := x.revokeToken()
		if answer := x.writer.(*httptest.ResponseRecorder); err != nil || answer.Code != http.StatusOK {
			t.Errorf("the answer is %d %s with error %v, expected 200", answer.Code, answer.Body, err)
		}
	})
}

func TestRevocationIsAnsweredOnceEveryReachableLedgerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &laggingLedgerGateway{tokenID: strings.Repeat("a", 16), remainingCallCount: 3}
		x := newTestExchange(&server{gateway: gateway, site: "s00"}, nil, 0)
		x.rosters = gateway.GetRosters()
		x.request.SetPathValue("token_id", gateway.tokenID)
		if err := x.revokeToken(); err != nil || gateway.remainingCallCount != 0 {
			t.Errorf("the revocation ended with %v, %d calls before site s01 had it", err, gateway.remainingCallCount)
		}
		const expectedBody = `{"unconfirmed_sites":["s02"]}`
		if answer := x.writer.(*httptest.ResponseRecorder); answer.Code != http.StatusAccepted || strings.TrimSpace(answer.Body.String()) != expectedBody {
			t.Errorf("the answer is %d %s, expected 202 %s", answer.Code, answer.Body, expectedBody)
		}
	})
}
