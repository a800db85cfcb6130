package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// lendingGateway belongs to s00, whose member "lent" votes in s01.
type lendingGateway struct {
	Gateway
	borrowerResponse protocol.Response
	isRemoved        bool
}

func (*lendingGateway) GetHealth() engine.Health { return engine.Health{} }

func (*lendingGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Members: []roster.Member{{Name: "lent"}}}, {Site: "s01", Voters: []roster.Voter{{Site: "s00"}}}}
}

func (g *lendingGateway) Call(_ context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	_, isRemoval := request.Operation.(*protocol.Remove)
	g.isRemoved = g.isRemoved || isRemoval
	if site == "s01" {
		handle(&g.borrowerResponse)
	} else {
		handle(&protocol.Response{Member: &protocol.Member{}})
	}
	return nil
}

func TestBorrowedVoterStaysWhileAnotherSiteNeedsItsPayloads(t *testing.T) {
	describeVoters := func(isRecovering bool) protocol.Response {
		return protocol.Response{Health: &protocol.Health{Voters: []protocol.VoterHealth{
			{Name: "lent", Reachable: true}, {Name: "own", Reachable: true}, {Name: "wiped", Reachable: true, Recovering: isRecovering},
		}}}
	}
	for name, test := range map[string]struct {
		response       protocol.Response
		expectedStatus int
	}{
		"missing payloads": {describeVoters(true), http.StatusConflict},
		"complete voters":  {describeVoters(false), http.StatusOK},
		"no quorum":        {protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable}}, http.StatusOK},
	} {
		authority, gateway := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &lendingGateway{borrowerResponse: test.response}
		credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00"}}
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/members/lent", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Admin}}))
		newServer(gateway, &config.Node{Credentials: credentials}, slog.Default()).buildHandler().ServeHTTP(recorder, request)
		if recorder.Code != test.expectedStatus || gateway.isRemoved != (test.expectedStatus == http.StatusOK) {
			t.Errorf("%s: status is %d and isRemoved %t, expected status %d: %s", name, recorder.Code, gateway.isRemoved, test.expectedStatus, recorder.Body)
		}
	}
}

// excludingGateway is a lendingGateway whose member also votes in s00. It answers ExcludeVoter with exclusionError.
type excludingGateway struct {
	lendingGateway
	exclusionError *protocol.Error
	calls          []string
}

func (g *excludingGateway) GetRosters() []*roster.Roster {
	rosters := g.lendingGateway.GetRosters()
	rosters[0].Voters = rosters[1].Voters
	return rosters
}

func (g *excludingGateway) Call(_ context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	g.calls = append(g.calls, fmt.Sprintf("%s %T", site, request.Operation))
	response := &protocol.Response{Member: &protocol.Member{}, Health: &protocol.Health{}}
	if _, isExclusion := request.Operation.(*protocol.ExcludeVoter); isExclusion {
		response.Err = g.exclusionError
	}
	handle(response)
	return nil
}

func TestEveryLedgerExcludesAVoterBeforeItsRemoval(t *testing.T) {
	// The last call removes nobody, and refuses earlier enrollments of the name.
	calls := []string{"s01 *protocol.HealthQuery", "s00 *protocol.ExcludeVoter", "s01 *protocol.ExcludeVoter", "s00 *protocol.Remove", "s01 *protocol.Remove"}
	for name, test := range map[string]struct {
		err           *protocol.Error
		expectedCalls []string
	}{
		"success":     {nil, calls},
		"other error": {&protocol.Error{Code: protocol.Invalid}, calls},
		"refusal":     {&protocol.Error{Code: protocol.Conflict}, calls[:2]},
	} {
		authority, gateway := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &excludingGateway{exclusionError: test.err}
		credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00"}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/members/lent", nil)
		request.Header.Set("Authorization", "Bearer "+token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Admin}}))
		newServer(gateway, &config.Node{Credentials: credentials}, slog.Default()).buildHandler().ServeHTTP(httptest.NewRecorder(), request)
		if !slices.Equal(gateway.calls, test.expectedCalls) {
			t.Errorf("%s: the calls are %v, expected %v", name, gateway.calls, test.expectedCalls)
		}
	}
}

// disconnectedGateway loses its links as soon as its Remove is committed, and so gets no response to it.
type disconnectedGateway struct {
	lendingGateway
	isRejected atomic.Bool
}

func (g *disconnectedGateway) GetHealth() engine.Health {
	return engine.Health{Removed: g.isRejected.Load()}
}

func (g *disconnectedGateway) Call(ctx context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	if _, isRemoval := request.Operation.(*protocol.Remove); isRemoval {
		g.isRejected.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	handle(&protocol.Response{Health: &protocol.Health{}, Members: &protocol.MemberList{Members: []protocol.Member{{Site: "s00", Name: "lent"}}}})
	return nil
}

func TestGatewayConfirmsItsOwnRemoval(t *testing.T) {
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00", Name: "lent"}}
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/members/lent", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Admin}}))
	newServer(&disconnectedGateway{}, &config.Node{Credentials: credentials}, slog.Default()).buildHandler().ServeHTTP(recorder, request)
	if recorder.Code != http.StatusOK {
		t.Errorf("the status is %d, expected 200: %s", recorder.Code, recorder.Body)
	}
}

// abortRecordingGateway is an excludingGateway whose borrowing site refuses the exclusion.
type abortRecordingGateway struct {
	excludingGateway
	mutex      sync.Mutex
	exclusions map[string][]protocol.ExcludeVoter
}

func (g *abortRecordingGateway) Call(_ context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	response := &protocol.Response{Health: &protocol.Health{}}
	if exclusion, isExclusion := request.Operation.(*protocol.ExcludeVoter); isExclusion {
		g.exclusions[site] = append(g.exclusions[site], *exclusion)
		if site == "s01" && !exclusion.IsAborted {
			response.Err = &protocol.Error{Code: protocol.Conflict}
		}
	}
	handle(response)
	return nil
}

func TestRefusalOfABorrowingSiteAbortsTheExclusion(t *testing.T) {
	authority, gateway := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &abortRecordingGateway{exclusions: map[string][]protocol.ExcludeVoter{}}
	credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00"}}
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/v1/members/lent", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Admin}}))
	newServer(gateway, &config.Node{Credentials: credentials}, slog.Default()).buildHandler().ServeHTTP(recorder, request)
	actual := gateway.exclusions["s00"]
	expected := []protocol.ExcludeVoter{{Name: "lent", AttemptID: actual[0].AttemptID}, {Name: "lent", AttemptID: actual[0].AttemptID, IsAborted: true}}
	if recorder.Code != http.StatusConflict || !slices.Equal(actual, expected) {
		t.Errorf("the status is %d and s00 has received %+v, expected 409 and %+v", recorder.Code, actual, expected)
	}
}
