package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// upgradedGateway belongs to a site with settings, whose ledger has a success under executedNonce only.
type upgradedGateway struct {
	Gateway
	executedNonce uint64
	member        roster.Member
}

func (g *upgradedGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Members: []roster.Member{g.member}, Settings: roster.Settings{RobotClasses: []string{"robot"}}}}
}

func (g *upgradedGateway) Call(_ context.Context, _ string, request *ledger.Request, handle func(*ledger.Response) bool) error {
	response := &ledger.Response{}
	if request.Nonce != g.executedNonce && request.AlternateNonce != g.executedNonce {
		response.Err = &ledger.Error{Code: ledger.Conflict}
	}
	handle(response)
	return nil
}

func TestEnrollmentBeforeTheUpgradeIsRecognizedByItsCopy(t *testing.T) {
	gateway := &upgradedGateway{member: roster.Member{Name: "scanner-0", Class: "scanner", Removed: true}}
	enrollment := buildEnrollOperation(&gateway.member)
	original := &ledger.Request{Operation: enrollment}
	original.SetNonces("call", "s00", []*roster.Roster{{Site: "s00"}})
	gateway.executedNonce = original.Nonce
	for callID, expected := range map[string]bool{"call": true, "other": false} {
		x := &exchange{server: &server{gateway: gateway}, claims: &token.Claims{}, rosters: gateway.GetRosters(), request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)}
		x.request.Header.Set(client.CallIDHeader, callID)
		if isCopy, err := x.isEnrollmentCopy("s00", enrollment, []ledger.Enroll{*enrollment}); isCopy != expected || err != nil {
			t.Errorf("isEnrollmentCopy for call ID %q returns %t and %v, expected %t", callID, isCopy, err, expected)
		}
	}
}
