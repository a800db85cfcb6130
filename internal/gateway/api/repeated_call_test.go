package api_test

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestCopyOfARejectedResendIsRejectedAfterTargetsHaveExpired(t *testing.T) {
	running, gateway := startFleet(t)
	running.StopNode("s00-robot-0001")
	id := gateway.publishMessage("sender=s00/maps&to=name=s00-robot-0001", http.StatusAccepted).ID
	resend := "POST /v1/messages?sender=s00/maps&to=site&resend_of=" + id
	gateway.sendRequest(resend, "map", client.CallIDHeader, "first").checkProblem(http.StatusUnprocessableEntity, "resend_of")
	gateway.sendRequest("POST /v1/messages/"+id+"/expire", "").requireStatus(http.StatusOK)
	gateway.sendRequest(resend, "map", client.CallIDHeader, "first").checkProblem(http.StatusUnprocessableEntity, "resend_of")
	gateway.sendRequest(resend, "map", client.CallIDHeader, "second").requireStatus(http.StatusAccepted)
	gateway.sendRequest("POST /v1/messages?sender=s00/maps&to=site&resend_of=", "map").checkProblem(http.StatusBadRequest, "resend_of")
}

func TestDelayedCopyOfATransferLeavesAReturnedRobotInItsSite(t *testing.T) {
	running, gateway := startFleet(t)
	// Each copy of a call has the tickets of its first.
	tickets := map[string]string{}
	transferRobot := func(origin, destination string) response {
		if tickets[origin] == "" {
			tickets[origin] = gateway.getTicketsOfBothSites()
		}
		return gateway.sendRequest("POST /v1/members/"+origin+"%2Fs00-robot-0001/transfer", `{"off_site": true, "site": "`+destination+`"}`,
			client.CallIDHeader, origin, client.TicketHeader, tickets[origin])
	}
	transferRobot("s00", "s01").requireStatus(http.StatusOK)
	transferRobot("s00", "s01").requireStatus(http.StatusOK)
	transferRobot("s01", "s00").requireStatus(http.StatusOK)
	transferRobot("s00", "s01")
	list, err := running.Client.ListMembers(t.Context(), "name=s00-robot-0001")
	requireNoError(t, err)
	if len(list.Members) != 1 || list.Members[0].Site != "s00" {
		t.Errorf("the members with the robot's name are %+v, expected one in s00", list.Members)
	}
}
