package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestResendMessageIsRepeatableAfterThePurgeOfItsOriginal(t *testing.T) {
	fleet, gateway := startFleet(t)
	fleet.StopNode(robot1)
	id := gateway.publishMessage("sender=s00/maps&to=name="+robot1, http.StatusAccepted).ID
	gateway.sendRequest("POST /v1/messages/"+id+"/expire", "").requireStatus(http.StatusOK)
	resend := client.Resend{ID: id, Payload: []byte("payload")}
	first, err := fleet.Client.ResendMessage(t.Context(), resend)
	requireNoError(t, err)
	gateway.sendWithTicket("PUT /v1/sites/s00/settings", `{"robot_classes": ["robot"], "history": "1s"}`).requireStatus(http.StatusOK)
	for deadline := time.Now().Add(apitest.Timeout); gateway.sendRequest("GET /v1/messages/"+id, "").statusCode != http.StatusGone; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("message %s is not purged", id)
		}
	}
	repeated, err := fleet.Client.ResendMessage(t.Context(), resend)
	requireNoError(t, err)
	checkEqual(t, "ID of the repetition", repeated.ID, first.ID)
	resend.IdempotencyKey = "other"
	_, err = fleet.Client.ResendMessage(t.Context(), resend)
	checkEqual(t, "status code of a new resend", client.GetStatusCode(err), http.StatusGone)
}
