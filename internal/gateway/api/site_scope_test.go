package api_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/token"
)

func TestSiteTokenSeesNoTargetOfAnotherSite(t *testing.T) {
	fleet, administrator := startFleet(t)
	const other = "s01-robot-0000"
	reader := endpoint{t, administrator.url, token.Issue(fleet.Authority.Key, token.Claims{Name: "reader", Actions: []token.Action{token.Admin}, Sites: []string{"s00"}})}
	reader.sendRequest("GET /v1/rosters", "").checkProblem(http.StatusForbidden, "Authorization")
	id := administrator.publishMessage("sender=s00/maps&to=class=robot&priority=safety&wait=1m", http.StatusOK).ID
	for _, path := range []string{"/v1/messages/" + id + "/peers", "/v1/messages/" + id + "/events", "/v1/messages?peer=" + other, "/v1/audit?message=" + id} {
		for caller, expected := range map[endpoint]bool{administrator: true, reader: false} {
			if body := caller.sendRequest("GET "+path, "").requireStatus(http.StatusOK).body; bytes.Contains(body, []byte(other)) != expected {
				t.Errorf("GET %s returns %s, expected %s to be listed: %t", path, body, other, expected)
			}
		}
	}
}

func TestEmptyIdempotencyKeyIsRejected(t *testing.T) {
	_, gateway := startFleet(t)
	gateway.sendRequest("POST /v1/messages?sender=s00/maps&to=class=robot", "", "Idempotency-Key", " ").checkProblem(http.StatusBadRequest, "Idempotency-Key")
}
