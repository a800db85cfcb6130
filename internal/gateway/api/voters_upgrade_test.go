package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// callCountingGateway answers a health query with voters. It counts and fails every other ledger call.
type callCountingGateway struct {
	Gateway
	site      *roster.Roster
	voters    []ledger.VoterHealth
	callCount int
}

func (g *callCountingGateway) GetRosters() []*roster.Roster { return []*roster.Roster{g.site} }

func (g *callCountingGateway) Call(_ context.Context, _ string, request *ledger.Request, handleResponse func(*ledger.Response) bool) error {
	if _, isQuery := request.Operation.(*ledger.HealthQuery); isQuery {
		handleResponse(&ledger.Response{Health: &ledger.Health{Voters: g.voters}})
		return nil
	}
	g.callCount++
	return errors.New("the test has no ledger")
}

func TestReplacingEveryVoterOfAFirstReleaseSiteIsRefused(t *testing.T) {
	for _, test := range []struct {
		voters    string
		settings  roster.Settings
		isRefused bool
	}{
		{voters: `["n0", "n1", "n2"]`, isRefused: true},
		{voters: `["n0"]`, isRefused: true},
		{voters: `["n0", "n1", "unreachable"]`, isRefused: true},
		{voters: `["n0", "n1", "recovering"]`, isRefused: true},
		{voters: `["n0", "n1", "g0"]`},
		{voters: `["n0", "n1", "n2"]`, settings: roster.Settings{RobotClasses: []string{"robot"}}},
	} {
		gateway := &callCountingGateway{site: &roster.Roster{
			Site: "s00", Members: []roster.Member{{Name: "g0"}, {Name: "unreachable"}, {Name: "recovering"}},
			Voters: []roster.Voter{{Site: "s00"}, {Site: "s00", Index: 1}, {Site: "s00", Index: 2}}, Settings: test.settings,
		}}
		gateway.voters = []ledger.VoterHealth{{Name: "g0", Reachable: true}, {Name: "unreachable"}, {Name: "recovering", Reachable: true, Recovering: true}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", strings.NewReader(`{"voters": `+test.voters+`}`))
		request.SetPathValue("site", "s00")
		x := &exchange{server: &server{gateway: gateway, uploads: &uploadBudget{}}, writer: httptest.NewRecorder(), claims: &token.Claims{}, rosters: gateway.GetRosters(), request: request}
		err := x.setVoters()
		if isConflict := client.GetStatusCode(err) == http.StatusConflict; isConflict != test.isRefused || (gateway.callCount == 0) != test.isRefused {
			t.Errorf("setVoters for %+v returns %v after %d ledger calls", test, err, gateway.callCount)
		}
	}
}
