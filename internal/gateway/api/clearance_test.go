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

	gateway.sendRequest("PUT /v1/sites/s00/positions?as_of="+gateway.getTicket("s00"), "\ufeff"+`{"positions": {"s00-robot-0002": ["z01", "z02"]}}`+"\r\n").requireStatus(http.StatusOK)
	for _, suffix := range []string{"", "&wait=50ms"} {
		blocked := decodeResponse[client.Clearance](gateway.sendRequest(requestLine+suffix, "").requireStatus(http.StatusConflict))
		checkEqual(t, "clearance", blocked, client.Clearance{Total: 3, Blocking: []client.Blocker{{Name: robot2, Cause: "pending"}}})
	}

	gateway.sendWithTicket("PUT /v1/members/"+robot2+"/immobilization", `{"duration": "1h", "reason": "battery removed"}`).requireStatus(http.StatusOK)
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
	late := client.Enrollment{Name: "late", Class: "robot", PublicKey: []byte(strings.Repeat("k", 32)), Zones: []string{"z01"}}
	_, err := fleet.Client.EnrollMember(t.Context(), "s00", late)
	requireNoError(t, err)
	readUntil(func(clearance *client.Clearance) bool { return len(clearance.Blocking) == 1 })
	requireNoError(t, apitest.MoveMember(t.Context(), fleet.Client, "s00", late.Name, "z02"))
	readUntil(func(clearance *client.Clearance) bool { return clearance.Clear })
	fleet.StopNode("s00-gateway-0001")
	fleet.StopNode("s00-gateway-0002")
	readUntil(func(clearance *client.Clearance) bool {
		return !clearance.Clear && clearance.Cause == client.CauseSilence
	})
}
