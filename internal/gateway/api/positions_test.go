package api_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
)

const (
	putPositions = "PUT /v1/sites/s00/positions"
	allPositions = `{"positions": {"s00-robot-0000": ["z01"], "s00-robot-0001": ["z01"], "s00-robot-0002": ["z02"]}}`
	noPositions  = `{"positions": {}}`
)

// delayReader is an empty reader that takes its value to read.
type delayReader time.Duration

func (d delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func (e endpoint) reportPositions(query, body string) client.PositionsResult {
	e.Helper()
	return decodeResponse[client.PositionsResult](e.sendRequest(putPositions+query, body).requireStatus(http.StatusOK))
}

func (e endpoint) getZones(name string) []string {
	e.Helper()
	return decodeResponse[client.Member](e.sendRequest("GET /v1/members/"+name, "").requireStatus(http.StatusOK)).Zones
}

func TestDelayedPositionRequestClearsNoZone(t *testing.T) {
	_, gateway := startFleet(t)
	getClearance := "GET /v1/messages/" + gateway.publishMessage(closureQuery, http.StatusAccepted).ID + "/clearance?zone=z01"
	gateway.sendRequest(getClearance+"&wait=30s", "").requireStatus(http.StatusOK)
	asOf := gateway.reportPositions("?source=clock", noPositions).LedgerTime
	delayedBody := io.MultiReader(strings.NewReader(allPositions), delayReader(2*time.Second))
	result := decodeResponse[client.PositionsResult](gateway.sendReader(putPositions+"?ttl=1s&as_of="+asOf, delayedBody).requireStatus(http.StatusOK))
	checkEqual(t, "lapsed", result.Lapsed, []string{robot0, robot1, robot2})
	checkEqual(t, "cause", decodeResponse[client.Clearance](gateway.sendRequest(getClearance, "")).Cause, "positions_stale")
	checkEqual(t, "lapsed after an empty report", gateway.reportPositions("", noPositions).Lapsed, result.Lapsed)

	checkEqual(t, "lapsed after a new report", gateway.reportPositions("?ttl=1m&as_of="+result.LedgerTime, allPositions).Lapsed, nil)
	gateway.sendRequest(getClearance, "").requireStatus(http.StatusOK)
}

func TestRefusedPositionReportChangesNothingAndReturnsATicket(t *testing.T) {
	_, gateway := startFleet(t)
	const move = `{"positions": {"s00-robot-0000": ["z03"]}}`
	asOf := "as_of=" + gateway.getTicket("s00")
	for _, test := range []struct {
		query, body, parameter string
		statusCode             int
	}{
		{"", move, "as_of", http.StatusPreconditionRequired},
		{"?as_of=null", move, "as_of", http.StatusUnprocessableEntity},
		{"?as_of=" + gateway.getTicket("s01"), move, "as_of", http.StatusUnprocessableEntity},
		{"?ttl=0s&" + asOf, move, "ttl", http.StatusUnprocessableEntity},
		{"?ttl=0.1ns&" + asOf, move, "ttl", http.StatusUnprocessableEntity},
		{"?ttl=-1s&" + asOf, move, "ttl", http.StatusUnprocessableEntity},
		{"?ttl=61s&" + asOf, move, "ttl", http.StatusUnprocessableEntity},
		{"?lookahead=121s&" + asOf, move, "lookahead", http.StatusUnprocessableEntity},
		{"?lookahead=-1s&" + asOf, move, "lookahead", http.StatusUnprocessableEntity},
		{"?lookahead=3&" + asOf, move, "lookahead", http.StatusBadRequest},
		{"?lookahead=3s", `{"positions": {}, "lookahead": "4s"}`, "lookahead", http.StatusBadRequest},
		{"?ttl=none&" + asOf, move, "ttl", http.StatusBadRequest},
		{"?source=a", `{"positions": {}, "source": "b"}`, "source", http.StatusBadRequest},
		{"?" + asOf, `{"positions": {"s00-robot-0000": ["z03"], "nobody": []}}`, "positions", http.StatusUnprocessableEntity},
	} {
		problem := gateway.sendRequest(putPositions+test.query, test.body).checkProblem(test.statusCode, test.parameter)
		checkEqual(t, "zones after "+test.query, gateway.getZones(robot0), []string{"z01"})
		gateway.reportPositions("?as_of="+problem.LedgerTime, allPositions)
	}
}

func TestConcurrentReportsGiveTheUnionOfTheirZones(t *testing.T) {
	_, gateway := startFleet(t)
	moveRobot := func(asOf, zone string) client.PositionsResult {
		return gateway.reportPositions("?ttl=1m&as_of="+asOf, `{"positions": {"s00-robot-0000": ["`+zone+`"]}}`)
	}
	shared := gateway.getTicket("s00")
	moveRobot(shared, "z02")
	result := moveRobot(shared, "z03")
	checkEqual(t, "lapsed", result.Lapsed, nil)
	checkEqual(t, "zones", gateway.getZones(robot0), []string{"z02", "z03"})
	moveRobot(result.LedgerTime, "z01")
	checkEqual(t, "zones after a later report", gateway.getZones(robot0), []string{"z01"})
}

func TestDelayedReportOfTheGoClientHasLapsed(t *testing.T) {
	const ttl = 2 * time.Second
	fleet, _ := startFleet(t)
	delayed := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Method == http.MethodPut {
			time.Sleep(ttl)
		}
		gateway.ServeHTTP(writer, request)
	})
	result, err := delayed.MeasurePositions(t.Context(), "s00", func(context.Context) (client.Positions, error) {
		return client.Positions{Positions: map[string][]string{robot0: {"z01"}}, TTL: new(client.TTL(ttl))}, nil
	})
	requireNoError(t, err)
	checkEqual(t, "position has lapsed", slices.Contains(result.Lapsed, robot0), true)
}

func TestOnlyAStatedSettingOfAnAdministratorSwitchesLapsing(t *testing.T) {
	fleet, admin := startFleet(t)
	putSettings := func(caller endpoint, fields string) response {
		return caller.sendWithTicket("PUT /v1/sites/s00/settings", `{"robot_classes": ["robot"]`+fields+`}`)
	}
	for _, step := range []struct {
		fields   string
		expected bool
	}{{"", true}, {`, "positions_never_lapse": false`, false}, {"", false}, {`, "positions_never_lapse": true`, true}} {
		settings := decodeResponse[client.Settings](putSettings(admin, step.fields).requireStatus(http.StatusOK))
		checkEqual(t, "positions_never_lapse after "+step.fields, settings.PositionsNeverLapse, step.expected)
	}
	feed := endpoint{t, admin.url, token.Issue(fleet.Authority.Key, token.Claims{Actions: []token.Action{token.Position}})}
	putSettings(feed, `, "positions_never_lapse": true`).requireStatus(http.StatusForbidden)
}
