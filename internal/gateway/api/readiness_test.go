package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func (e endpoint) waitUntilNotReady(expectedDetail string) {
	e.Helper()
	apitest.WaitUntil(e.T, "/readyz fails with "+expectedDetail, func() bool {
		readiness := e.sendRequest("GET /readyz", "")
		return readiness.statusCode == http.StatusServiceUnavailable && strings.Contains(string(readiness.body), expectedDetail)
	})
}

func TestRemovedGatewayReportsItsRemoval(t *testing.T) {
	const name, expectedDetail = "s01-gateway-0000", "s01-gateway-0000 was removed from site s01"
	fleet, gateway := startFleet(t)
	removed := endpoint{t, fleet.URLs[3], fleet.AdminToken}
	apitest.WaitUntil(t, "every voter of s01 has caught up", func() bool {
		site := decodeResponse[client.Site](gateway.sendRequest("GET /v1/sites/s01", ""))
		return site.Quorum && !slices.ContainsFunc(site.Voters, func(voter client.Voter) bool { return voter.Recovering || !voter.Reachable })
	})
	gateway.sendRequest("DELETE /v1/members/"+name, "").requireStatus(http.StatusOK)
	removed.waitUntilNotReady(expectedDetail)
	removed.sendRequest("POST /v1/messages?"+closureQuery, "payload").checkDetail(http.StatusServiceUnavailable, "", expectedDetail)
	fleet.StopNode(name)
	fleet.StartNode(name)
	removed.waitUntilNotReady(expectedDetail)
}

func TestGatewayIsNotReadyWhileItIsStale(t *testing.T) {
	fleet, gateway := startFleet(t)
	fleet.StopNode("s00-gateway-0001")
	fleet.StopNode("s00-gateway-0002")
	gateway.waitUntilNotReady("gateway is stale")
	gateway.sendRequest("GET /healthz", "").requireStatus(http.StatusOK)
	fleet.StartNode("s00-gateway-0001")
	fleet.StartNode("s00-gateway-0002")
	apitest.WaitUntil(t, "/readyz succeeds", func() bool { return gateway.sendRequest("GET /readyz", "").statusCode == http.StatusOK })
}
