package api_test

import (
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestClearanceFollowsPositionsAndOverrides(t *testing.T) {
	fleet, gateway := startFleet(t)
	fleet.StopNode(robot2)
	id := gateway.publishMessage(closureQuery, http.StatusAccepted).ID
	requestLine := "GET /v1/messages/" + id + "/clearance?zone=z01"
	cleared := decodeResponse[client.Clearance](gateway.sendRequest(requestLine+"&wait=30s", "").requireStatus(http.StatusOK))
	checkEqual(t, "clearance", cleared, client.Clearance{Clear: true, Total: 2, Blocking: []client.Blocker{}})

	gateway.sendRequest("PUT /v1/sites/s00/positions", "\ufeff"+`{"positions": {"s00-robot-0002": ["z01", "z02"]}, "source_sequence": 5}`+"\r\n").requireStatus(http.StatusOK)
	gateway.sendRequest("PUT /v1/sites/s00/positions?source_sequence=4", `{"positions": {"s00-robot-0002": ["z02"]}}`).checkProblem(http.StatusConflict, "source_sequence")
	for _, suffix := range []string{"", "&wait=50ms"} {
		blocked := decodeResponse[client.Clearance](gateway.sendRequest(requestLine+suffix, "").requireStatus(http.StatusConflict))
		checkEqual(t, "clearance", blocked, client.Clearance{Total: 3, Blocking: []client.Blocker{{Name: robot2, Cause: "pending"}}})
	}

	// After a stall, a gateway cannot tell that the request followed the move, and asks for a repetition.
	apitest.WaitUntil(t, "the immobilization is accepted", func() bool {
		answer := gateway.sendRequest("PUT /v1/members/"+robot2+"/immobilization", `{"duration": "1h", "reason": "battery removed"}`)
		if strings.Contains(string(answer.body), "while the request was delayed") {
			return false
		}
		answer.requireStatus(http.StatusOK)
		return true
	})
	overridden := decodeResponse[client.Clearance](gateway.sendRequest(requestLine, "").requireStatus(http.StatusOK))
	checkEqual(t, "caller of the override", overridden.Immobilized[0].Caller, "admin")

	gateway.publishMessage(closureQuery, http.StatusAccepted)
	superseded := decodeResponse[client.Clearance](gateway.sendRequest(requestLine+"&wait=24h", "").requireStatus(http.StatusConflict))
	checkEqual(t, "cause", superseded.Cause, "superseded")
}

func TestClearanceWatchIsNotClearWithoutAQuorum(t *testing.T) {
	fleet, gateway := startFleet(t)
	id := gateway.publishMessage(closureQuery, http.StatusAccepted).ID
	next, stop := iter.Pull2(fleet.Client.WatchClearance(t.Context(), id, "z01", client.LevelDelivered))
	defer stop()
	readUntil := func(condition func(*client.Clearance) bool) {
		t.Helper()
		for {
			clearance, err, isOpen := next()
			if err != nil || !isOpen {
				t.Fatalf("the watch ended: %v", err)
			} else if condition(clearance) {
				return
			}
		}
	}
	readUntil(func(clearance *client.Clearance) bool { return clearance.Clear })
	requireNoError(t, fleet.Client.SetPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot2: {}}}))
	readUntil(func(clearance *client.Clearance) bool { return len(clearance.Blocking) == 1 })
	// After a stall, the order of the two reports is unknown, and the answer asks for a repetition.
	apitest.WaitUntil(t, "the position is valid", func() bool {
		result, err := fleet.Client.ReportPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot2: {"z02"}}})
		requireNoError(t, err)
		return len(result.Lapsed) == 0
	})
	readUntil(func(clearance *client.Clearance) bool { return clearance.Clear })
	fleet.StopNode("s00-gateway-0001")
	fleet.StopNode("s00-gateway-0002")
	readUntil(func(clearance *client.Clearance) bool {
		return !clearance.Clear && clearance.Cause == client.CauseSilence
	})
}

func TestOnlyNoneDisablesThePositionTTL(t *testing.T) {
	fleet, gateway := startFleet(t)
	requestLine := "GET /v1/messages/" + gateway.publishMessage(closureQuery, http.StatusAccepted).ID + "/clearance?zone=z01"
	isStale := func() bool {
		return decodeResponse[client.Clearance](gateway.sendRequest(requestLine, "")).Cause == "positions_stale"
	}
	gateway.sendRequest(requestLine+"&wait=30s", "").requireStatus(http.StatusOK)
	gateway.sendRequest("PUT /v1/sites/s00/positions?ttl=1ms", `{"positions": {}}`).requireStatus(http.StatusOK)
	apitest.WaitUntil(t, "the ttl has passed", isStale)
	for _, ttl := range []string{"0s", "0", "0.1ns", "-1s", "9000h"} {
		gateway.sendRequest("PUT /v1/sites/s00/positions", `{"positions": {}, "ttl": "`+ttl+`"}`).checkProblem(http.StatusUnprocessableEntity, "ttl")
		gateway.sendRequest("PUT /v1/sites/s00/positions?ttl="+ttl, `{"positions": {}}`).checkProblem(http.StatusUnprocessableEntity, "ttl")
	}
	checkEqual(t, "staleness after the rejections", isStale(), true)
	requireNoError(t, fleet.Client.SetPositions(t.Context(), "s00", client.Positions{TTL: new(client.NoTTL)}))
	gateway.sendRequest(requestLine, "").requireStatus(http.StatusOK)
}
