package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// revocationPeriod is the time between two revocations. Every gateway must know a revocation once the next is confirmed.
const revocationPeriod = 15 * time.Second

// tokenScopes has the arguments of `tokens create`, and the operations that docs/reference/http-api.md permits to such a token.
var tokenScopes = map[string]struct{ arguments, operations string }{
	"reader":         {"--action read", "read_message read_other_sender read_member read_other_site read_member_of_other_site"},
	"site-reader":    {"--action read --site north", "read_message read_other_sender read_member"},
	"publisher":      {"--action publish --site north --sender north/scoped", "publish read_message expire_message"},
	"site-publisher": {"--action publish --site north", "publish read_message expire_message publish_as_other_sender read_other_sender expire_other_sender"},
	"locator":        {"--action position --site north", "move"},
}

// tokenPublishes has the sender, and the start of the selector, of each operation that publishes.
var tokenPublishes = map[string]struct{ sender, selectorPrefix string }{
	"publish":                 {"north/scoped", "site=north,"},
	"publish_as_other_sender": {"north/unscoped", "site=north,"},
	"publish_from_other_site": {"south/unscoped", "site=north,"},
	"publish_to_other_site":   {"north/scoped", "site in (north,south),"},
	"publish_to_every_site":   {"north/scoped", ""},
}

type token struct {
	ID   string `json:"id"`
	Text string `json:"token"`
}

func (t *token) authorizeCall(c call) call { return c.withHeader("Authorization", "Bearer "+t.Text) }

// tokenProbe sends requests with scoped tokens. A permitted one changes nothing but its own senders.
type tokenProbe struct {
	*load
	tokens       map[string]*token
	calls        map[string]call
	publishCount int

	revokedMutex sync.Mutex
	revoked      []*token
}

func newTokenProbe(ctx context.Context, l *load) *tokenProbe {
	t := &tokenProbe{load: l, tokens: map[string]*token{}}
	for name, scope := range tokenScopes {
		t.tokens[name] = t.createToken(ctx, name, scope.arguments)
	}
	publishMessage := func(operation string, retention time.Duration) (path string) {
		p := t.newScopedPublish(operation)
		p.Retention = retention
		l.postUntilDefinite(ctx, p)
		return "/v1/messages/" + p.ID
	}
	// The retention of these two ends before the first request to expire them.
	own, otherSender := publishMessage("publish", time.Second), publishMessage("publish_as_other_sender", time.Second)
	otherSite, emptyReport := publishMessage("publish_from_other_site", record.LongRetention), map[string]any{"positions": struct{}{}}
	sleepFor(ctx, time.Second)
	t.calls = map[string]call{
		"read_message": newRead("%s", own), "read_other_sender": newRead("%s/peers", otherSender), "read_other_site": newRead("%s", otherSite),
		"read_member": newRead("/v1/members/north-s0"), "read_member_of_other_site": newRead("/v1/members/south-s0"), "read_rosters": newRead("/v1/rosters"),
		"expire_message":      {method: http.MethodPost, path: own + "/expire"},
		"expire_other_sender": {method: http.MethodPost, path: otherSender + "/expire"},
		"move":                {method: http.MethodPut, path: "/v1/sites/north/positions", body: emptyReport},
		"move_in_other_site":  {method: http.MethodPut, path: "/v1/sites/south/positions", body: emptyReport},
		"immobilize":          {method: http.MethodPut, path: "/v1/members/" + record.GatedRobot + "/immobilization", body: map[string]string{"duration": "0s"}},
	}
	return t
}

func (t *tokenProbe) createToken(ctx context.Context, name, arguments string) *token {
	output := t.repeatKernwick(ctx, nil, slices.Concat([]string{"tokens", "create", name, "--json", "--dir", t.fleetDirectory}, strings.Fields(arguments))...)
	return decodeBody[token](response{body: output})
}

func (t *tokenProbe) newScopedPublish(operation string) *record.Publish {
	t.publishCount++
	p := newPublish(tokenPublishes[operation].sender, t.publishCount)
	p.SelectorPrefix, p.Targets = tokenPublishes[operation].selectorPrefix, record.SelectNames("north", record.ClassScanner)
	return p
}

// sendRequests sends every operation with every token in a random order, at least once.
func (t *tokenProbe) sendRequests(ctx context.Context) {
	var cases [][2]string
	for name := range t.tokens {
		for _, operation := range slices.AppendSeq(slices.Collect(maps.Keys(t.calls)), maps.Keys(tokenPublishes)) {
			cases = append(cases, [2]string{name, operation})
		}
	}
	for isActive := true; isActive; {
		for _, index := range rand.Perm(len(cases)) {
			t.sendOperation(ctx, cases[index][0], cases[index][1])
			isActive = t.continueAfter(ctx, 50*time.Millisecond)
		}
	}
}

func (t *tokenProbe) sendOperation(ctx context.Context, tokenName, operation string) {
	var answer response
	expectedCode := http.StatusOK
	if request, isCall := t.calls[operation]; isCall {
		answer = t.sendUntilDefinite(ctx, t.tokens[tokenName].authorizeCall(request))
	} else {
		p := t.newScopedPublish(operation)
		p.HasScopedToken = true
		answer, expectedCode = t.sendUntilDefinite(ctx, t.tokens[tokenName].authorizeCall(newPublishCall(buildPublication(p)))), http.StatusAccepted
		t.recordPublishResponse(p, answer)
	}
	if !slices.Contains(strings.Fields(tokenScopes[tokenName].operations), operation) {
		expectedCode = http.StatusForbidden
	}
	t.recordComparison("token_scope", tokenName+" "+operation, answer.code, expectedCode)
}

func (t *tokenProbe) revokeTokens(ctx context.Context) {
	for isActive := true; isActive; isActive = t.continueAfter(ctx, revocationPeriod) {
		created := t.createToken(ctx, "revoked", "--action read")
		t.repeatKernwick(ctx, nil, "tokens", "revoke", created.ID)
		t.revokedMutex.Lock()
		t.revoked = append(t.revoked, created)
		t.revokedMutex.Unlock()
	}
}

func newRevokedCall(gateway string, revoked *token) call {
	request := revoked.authorizeCall(newRead("/v1/sites/north"))
	request.gateway = gateway
	return request
}

// probeRestarts makes a token that was revoked long ago the first request to a gateway that restarts, perhaps on an old disk.
func (t *tokenProbe) probeRestarts(ctx context.Context, gateway string) {
	for wasDown := false; t.continueAfter(ctx, 2*time.Millisecond); {
		t.revokedMutex.Lock()
		revoked := t.revoked
		t.revokedMutex.Unlock()
		if len(revoked) < 2 {
			continue
		}
		answer := t.sendOnce(ctx, newRevokedCall(gateway, revoked[len(revoked)-2]))
		if answer.isDefinite() {
			if wasDown || answer.code != http.StatusUnauthorized {
				t.recordComparison("token_revoked_at_start", gateway, answer.code, http.StatusUnauthorized)
			}
			sleepFor(ctx, 100*time.Millisecond)
		}
		wasDown = !answer.isDefinite()
	}
}

// sendRevokedTokens follows the final reads, when every revocation has had time to spread.
func (t *tokenProbe) sendRevokedTokens(ctx context.Context) {
	for _, gateway := range t.gatewayNames {
		for _, revoked := range t.revoked {
			if answer := t.sendOnce(ctx, newRevokedCall(gateway, revoked)); answer.isDefinite() { // Its machine may be destroyed.
				t.recordComparison("token_revoked", gateway, answer.code, http.StatusUnauthorized)
			}
		}
	}
}
