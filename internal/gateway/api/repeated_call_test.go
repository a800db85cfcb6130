package api_test

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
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

func TestKeyOfAResendCoversItsScopeAndItsStatedPrecondition(t *testing.T) {
	_, gateway := startFleet(t)
	const publish = "sender=s00/maps&to=site=s00,class=robot&subject=map"
	id := gateway.publishMessage(publish, http.StatusAccepted).ID
	resend := "POST /v1/messages?" + publish + "&resend_of=" + id + "&resend_to="
	gateway.sendRequest(resend+"unapplied", "payload", "Idempotency-Key", "key").requireStatus(http.StatusAccepted)
	for _, other := range []string{"undelivered", "unapplied&keep_required=true", "unapplied&if_latest=" + id} {
		gateway.sendRequest(resend+other, "payload", "Idempotency-Key", "key").checkProblem(http.StatusUnprocessableEntity, "Idempotency-Key")
	}
	gateway.sendRequest(resend+"unapplied&if_latest="+id, "payload").checkProblem(http.StatusPreconditionFailed, "if_latest")
}

func TestTransferDoesNotEnrollAMemberThatAnotherCallHasRemoved(t *testing.T) {
	running, _ := startFleet(t)
	requireNoError(t, discardResult(running.Client.RemoveMember(t.Context(), robot1)))
	for name, transfer := range map[string]client.Transfer{robot1: {Site: "s01"}, "s00/" + robot1: {Site: "s01", UnlessRemoved: true}} {
		_, err := running.Client.TransferMember(t.Context(), name, transfer)
		checkEqual(t, "status of the transfer of "+name, client.GetStatusCode(err), http.StatusConflict)
	}
	requireNoError(t, discardResult(running.Client.TransferMember(t.Context(), "s00/"+robot1, client.Transfer{Site: "s01"})))
}

func TestRemovalByNameRefusesADelayedEnrollmentInAnotherSite(t *testing.T) {
	running, gateway := startFleet(t)
	issued := gateway.getTicket("s01")
	requireNoError(t, discardResult(running.Client.RemoveMember(t.Context(), robot1)))
	enrollment := `{"name": "` + robot1 + `", "class": "scanner", "public_key": "` + base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32))) + `"}`
	gateway.sendRequest("POST /v1/sites/s01/members", enrollment, client.TicketHeader, issued).checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
	apitest.WaitUntil(t, "s01 has imported the removal, and enrolls the name with a new ticket", func() bool {
		return gateway.sendWithTicket("POST /v1/sites/s01/members", enrollment).statusCode == http.StatusOK
	})
}
