package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// stalledGateway answers no request, except publishes if acceptsPublishes. GetRosters waits for coreGate, as for a busy core.
type stalledGateway struct {
	Gateway
	acceptsPublishes bool
	coreGate         chan struct{}
}

func (*stalledGateway) GetHealth() engine.Health { return engine.Health{} }

func (g *stalledGateway) GetRosters() (rosters []*roster.Roster) {
	if g.coreGate != nil {
		<-g.coreGate
	}
	for index := range 7 {
		rosters = append(rosters, &roster.Roster{Site: fmt.Sprintf("s%02d", index)})
	}
	return rosters
}

func (g *stalledGateway) Call(ctx context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	if request.AsPublish() != nil && g.acceptsPublishes {
		handle(&protocol.Response{Status: &protocol.Status{Outcome: protocol.OutcomePending}})
		return nil
	}
	<-ctx.Done()
	return ctx.Err()
}

// publisher sends publishes to the API of a gateway of s00, in a synctest bubble.
type publisher struct {
	t        *testing.T
	handler  http.Handler
	token    string
	requests sync.WaitGroup
}

func newPublisher(t *testing.T, gateway Gateway) *publisher {
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00"}}
	p := &publisher{
		t: t, handler: newServer(gateway, &config.Node{Credentials: credentials}, slog.Default()).buildHandler(),
		token: token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Publish}}),
	}
	t.Cleanup(p.requests.Wait)
	return p
}

// requireWaitingCount sends 10 more requests than expectedCount, and requires that those 10 get expectedCode at once.
func (p *publisher) requireWaitingCount(query string, expectedCount, expectedCode int) {
	p.t.Helper()
	const excessCount = 10
	codes := make(chan int, expectedCount+excessCount)
	for range cap(codes) {
		p.requests.Go(func() {
			request := httptest.NewRequestWithContext(p.t.Context(), http.MethodPost, "/v1/messages?to=class=robot&"+query, strings.NewReader("x"))
			request.Header.Set("Authorization", "Bearer "+p.token)
			recorder := httptest.NewRecorder()
			p.handler.ServeHTTP(recorder, request)
			codes <- recorder.Code
		})
		synctest.Wait()
	}
	if len(codes) != excessCount {
		p.t.Errorf("%s: %d requests wait, expected %d", query, cap(codes)-len(codes), expectedCount)
	}
	for len(codes) > 0 {
		if code := <-codes; code != expectedCode {
			p.t.Errorf("%s: status is %d, expected %d", query, code, expectedCode)
		}
	}
}

func TestPublishesThatWaitForALedgerAreBoundedForEachPriorityAndSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPublisher(t, &stalledGateway{})
		// The second pass shows that the timeouts of the first have released their slots.
		for range 2 {
			for _, site := range []string{"s01", "s02", "s03", "s04"} {
				p.requireWaitingCount("sender="+site+"/a", maxSiteSubmissionCount, http.StatusTooManyRequests)
			}
			p.requireWaitingCount("sender=s05/a", 0, http.StatusTooManyRequests)
			p.requireWaitingCount("sender=s00/a", maxOwnSubmissionCount, http.StatusTooManyRequests)
			p.requireWaitingCount("sender=s00/a&priority=safety", maxOwnSubmissionCount, http.StatusTooManyRequests)
			p.requests.Wait()
		}
	})
}

func TestPublishesThatWaitForTheCoreAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &stalledGateway{coreGate: make(chan struct{})}
		newPublisher(t, gateway).requireWaitingCount("sender=s00/a", maxOwnSubmissionCount, http.StatusTooManyRequests)
		close(gateway.coreGate)
	})
}

func TestAcceptedPublishWithoutAWaitSlotIsAnsweredPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPublisher(t, &stalledGateway{acceptsPublishes: true})
		p.requireWaitingCount("sender=s00/a&wait=1h", maxOutcomeWaitCount, http.StatusConflict)
		p.requireWaitingCount("sender=s00/a&wait=1h&priority=safety", maxOutcomeWaitCount, http.StatusConflict)
	})
}
