package api_test

import (
	"crypto/ed25519"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestTokenScopesAreEnforced(t *testing.T) {
	fleet, admin := startFleet(t)
	issue := func(claims token.Claims) endpoint {
		return endpoint{t, admin.url, token.Issue(fleet.Authority.Key, claims)}
	}
	otherID := admin.publishMessage("sender=s00/other&to=site", http.StatusAccepted).ID

	foreignKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, text := range []string{
		"", "nonsense", token.Issue(foreignKey, token.Claims{Actions: []token.Action{token.Admin}}),
		issue(token.Claims{Actions: []token.Action{token.Admin}, NotAfter: time.Now().Unix() - 1}).token,
	} {
		endpoint{t, admin.url, text}.sendRequest("GET /v1/sites", "").checkProblem(http.StatusUnauthorized, "Authorization")
	}

	door := issue(token.Claims{Actions: []token.Action{token.Publish}, Sites: []string{"s00"}, Senders: []message.Sender{"s00/closures"}})
	ownID := door.publishMessage(closureQuery+"&wait=30s", http.StatusOK).ID
	door.sendRequest("POST /v1/messages?sender=s00/other&to=site=s00", "").checkProblem(http.StatusForbidden, "sender")
	door.sendRequest("POST /v1/messages?sender=s00/closures&to=class=robot", "").checkProblem(http.StatusForbidden, "to")
	door.sendRequest("POST /v1/messages/"+otherID+"/expire", "").checkProblem(http.StatusForbidden, "id")
	door.sendRequest("PUT /v1/sites/s00/positions", "{}").checkProblem(http.StatusForbidden, "Authorization")
	if listed := decodeResponse[client.MessagePage](door.sendRequest("GET /v1/messages", "")).Messages; len(listed) != 1 || listed[0].ID != ownID {
		t.Errorf("listed messages are %+v, expected only %s", listed, ownID)
	}

	issue(token.Claims{Actions: []token.Action{token.Read}}).sendRequest("POST /v1/messages?"+closureQuery, "").checkProblem(http.StatusForbidden, "Authorization")
	siteAdmin := issue(token.Claims{Actions: []token.Action{token.Admin}, Sites: []string{"s01"}})
	siteAdmin.sendRequest("DELETE /v1/members/"+robot0, "").checkProblem(http.StatusForbidden, "name")
	siteAdmin.sendRequest("PUT /v1/sites/s00/positions", "{}").checkProblem(http.StatusForbidden, "site")
	siteAdmin.sendRequest("DELETE /v1/tokens/a", "").checkProblem(http.StatusForbidden, "Authorization")
	checkEqual(t, "member count", len(decodeResponse[client.MemberList](siteAdmin.sendRequest("GET /v1/members", "")).Members), 4)
}

func TestRevocationReachesEveryGatewayAndEndsStreams(t *testing.T) {
	fleet, admin := startFleet(t)
	text := token.Issue(fleet.Authority.Key, token.Claims{ID: "0123456789abcdef", Name: "door", Actions: []token.Action{token.Read}})
	reader, err := client.New(client.Config{Addresses: fleet.URLs, Token: text})
	requireNoError(t, err)
	defer reader.Close()
	id := admin.publishMessage(closureQuery, http.StatusAccepted).ID
	var streamErr error
	for _, streamErr = range reader.WatchClearance(t.Context(), id, "z01", client.LevelDelivered) {
		requireNoError(t, fleet.Client.RevokeToken(t.Context(), "0123456789abcdef", time.Time{}))
	}
	checkEqual(t, "status that ends the stream", client.GetStatusCode(streamErr), http.StatusUnauthorized)
	for _, url := range fleet.URLs {
		apitest.WaitUntil(t, url+" rejects the token", func() bool {
			return endpoint{t, url, text}.sendRequest("GET /v1/sites/s00", "").statusCode == http.StatusUnauthorized
		})
	}
}

func TestRevocationRejectsTextThatIsNoTokenID(t *testing.T) {
	_, admin := startFleet(t)
	admin.sendRequest("DELETE /v1/tokens/door", "").checkProblem(http.StatusBadRequest, "token_id")
}

func TestMonitoringNeedsNoToken(t *testing.T) {
	_, admin := startFleet(t)
	admin.publishMessage(closureQuery, http.StatusAccepted)
	anonymous := endpoint{t, admin.url, ""}
	for _, path := range []string{"/healthz", "/readyz", "/openapi.json"} {
		anonymous.sendRequest("GET "+path, "").requireStatus(http.StatusOK)
	}
	metrics := string(anonymous.sendRequest("GET /metrics", "").requireStatus(http.StatusOK).body)
	for _, line := range []string{`kernwick_http_requests_total{method="POST",route="/v1/messages",code="202"} 1`, "kernwick_ready 1"} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("metrics lack %q:\n%s", line, metrics)
		}
	}
}
