package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/token"
)

const (
	putPositions = "PUT /v1/sites/s00/positions"
	allPositions = `{"positions": {"s00-robot-0000": ["z01"], "s00-robot-0001": ["z01"], "s00-robot-0002": ["z02"]}}`
)

// delayReader is an empty reader that takes its value to read.
type delayReader time.Duration

func (d delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func TestDelayedPositionRequestClearsNoZone(t *testing.T) {
	_, gateway := startFleet(t)
	getClearance := "GET /v1/messages/" + gateway.publishMessage(closureQuery, http.StatusAccepted).ID + "/clearance?zone=z01"
	gateway.sendRequest(getClearance+"&wait=30s", "").requireStatus(http.StatusOK)
	earlier := decodeResponse[client.PositionsResult](gateway.sendRequest(putPositions, allPositions).requireStatus(http.StatusOK))
	checkLapsed := func(delayedResponse response) {
		t.Helper()
		checkEqual(t, "lapsed", decodeResponse[client.PositionsResult](delayedResponse.requireStatus(http.StatusOK)).Lapsed, []string{robot0, robot1, robot2})
		checkEqual(t, "cause", decodeResponse[client.Clearance](gateway.sendRequest(getClearance, "")).Cause, "positions_stale")
	}
	checkLapsed(gateway.sendReader(putPositions+"?ttl=1s", io.MultiReader(strings.NewReader(allPositions), delayReader(3*time.Second))))
	checkLapsed(gateway.sendRequest(putPositions+"?ttl=2s&as_of="+earlier.LedgerTime, allPositions))

	gateway.sendRequest(putPositions+"?as_of=yesterday", allPositions).checkProblem(http.StatusUnprocessableEntity, "as_of")
	gateway.sendRequest(putPositions+"?source=a", `{"positions": {}, "source": "b"}`).checkProblem(http.StatusBadRequest, "source")
	// Shortly after a pause of the process, a report may be older than its predecessor, and a feed must repeat it.
	apitest.WaitUntil(t, "no position is listed as lapsed", func() bool {
		result := gateway.sendRequest(putPositions+"?ttl=1h&source=vendor", allPositions).requireStatus(http.StatusOK)
		return len(decodeResponse[client.PositionsResult](result).Lapsed) == 0
	})
	gateway.sendRequest(getClearance, "").requireStatus(http.StatusOK)
	checkEqual(t, "source", decodeResponse[client.Member](gateway.sendRequest("GET /v1/members/"+robot0, "")).PositionSource, "vendor")
}

func TestOnlyAnAdministratorSwitchesLapsingOff(t *testing.T) {
	fleet, admin := startFleet(t)
	feed := endpoint{t, admin.url, token.Issue(fleet.Authority.Key, token.Claims{Actions: []token.Action{token.Position}})}
	feed.sendRequest(putPositions+"?ttl=none", `{"positions": {}}`).checkProblem(http.StatusForbidden, "ttl")
}
