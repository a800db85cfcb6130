package api_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
)

// delayCall ends call with an unknown outcome and repeats it. It returns the function that delivers the first request.
func (c *lossyClient) delayCall(t *testing.T, gateway endpoint, call func(context.Context) error) (deliver func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	deliveries := make(chan func(), 100)
	handle := func(request *http.Request, _ http.Handler) {
		body, _ := io.ReadAll(request.Body)
		requestLine, callID := request.Method+" "+request.RequestURI, request.Header.Get(client.CallIDHeader)
		tickets := request.Header.Get(client.TicketHeader)
		deliveries <- func() {
			gateway.sendRequest(requestLine, string(body), client.CallIDHeader, callID, client.TicketHeader, tickets)
		}
		cancel()
	}
	c.handleLost.Store(&handle)
	_ = call(ctx)
	c.handleLost.Store(nil)
	requireNoError(t, call(t.Context()))
	return <-deliveries
}

func TestDelayedEnrollmentOrTransferHasNoEffectAfterItsRepetition(t *testing.T) {
	fleet, gateway := startFleet(t)
	lossy := startLossyClient(t, fleet)
	transferRobot := func(ctx context.Context, origin, destination string) error {
		_, err := lossy.TransferMember(ctx, origin+"/"+robot1, client.Transfer{Site: destination, OffSite: true})
		return err
	}
	deliveries := []func(){lossy.delayCall(t, gateway, func(ctx context.Context) error { return transferRobot(ctx, "s00", "s01") })}
	requireNoError(t, transferRobot(t.Context(), "s01", "s00"))
	for _, name := range []string{"single", "batch"} {
		enrollment := client.Enrollment{Name: name, Class: "display", PublicKey: []byte(strings.Repeat(name[:1], 32))}
		deliveries = append(deliveries, lossy.delayCall(t, gateway, func(ctx context.Context) (err error) {
			if name == "single" {
				_, err = lossy.EnrollMember(ctx, "s00", enrollment)
			} else {
				_, err = lossy.EnrollMembers(ctx, "s00", []client.Enrollment{enrollment})
			}
			return err
		}))
		_, err := lossy.RemoveMember(t.Context(), name)
		requireNoError(t, err)
	}
	for _, deliver := range deliveries {
		deliver()
	}
	list, err := fleet.Client.ListMembers(t.Context(), "name in (single,batch,"+robot1+")")
	requireNoError(t, err)
	if len(list.Members) != 1 || list.Members[0].Site != "s00" || list.Members[0].Name != robot1 {
		t.Errorf("members are %+v, expected only %s in s00", list.Members, robot1)
	}
}

func TestDelayedEnrollmentOfAnotherProcessDoesNotReviveAKey(t *testing.T) {
	fleet, gateway := startFleet(t)
	earlierTickets := gateway.getTicketsOfBothSites()
	enrollment := client.Enrollment{Name: "stolen", Class: "display", PublicKey: []byte(strings.Repeat("k", 32))}
	_, err := fleet.Client.EnrollMember(t.Context(), "s00", enrollment)
	requireNoError(t, err)
	_, err = fleet.Client.RemoveMember(t.Context(), enrollment.Name)
	requireNoError(t, err)
	body, err := json.Marshal(enrollment)
	requireNoError(t, err)
	gateway.sendRequest("POST /v1/sites/s00/members", string(body), client.TicketHeader, earlierTickets).checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
}

func TestDelayedTransferOfAnotherProcessDoesNotRemoveARobotThatHasReturned(t *testing.T) {
	fleet, gateway := startFleet(t)
	earlierTickets := gateway.getTicketsOfBothSites()
	for _, sites := range [][2]string{{"s00", "s01"}, {"s01", "s00"}} {
		_, err := fleet.Client.TransferMember(t.Context(), sites[0]+"/"+robot1, client.Transfer{Site: sites[1], OffSite: true})
		requireNoError(t, err)
	}
	gateway.sendRequest("POST /v1/members/s00%2F"+robot1+"/transfer", `{"site": "s01", "off_site": true}`, client.TicketHeader, earlierTickets).
		checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
}

func TestDelayedTransferDoesNotReviveAKeyThatWasRemovedMeanwhile(t *testing.T) {
	fleet, gateway := startFleet(t)
	earlierTickets := gateway.getTicketsOfBothSites()
	_, err := fleet.Client.RemoveMemberOffSite(t.Context(), robot1)
	requireNoError(t, err)
	gateway.sendRequest("POST /v1/members/s00%2F"+robot1+"/transfer", `{"site": "s01"}`, client.TicketHeader, earlierTickets).
		checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
}

func TestRejectionOfANewSiteIsNeverFinal(t *testing.T) {
	_, gateway := startFleet(t)
	body, err := json.Marshal(client.NewSite{Name: "s01", Voters: []string{"new-gateway"}, Members: []client.Enrollment{
		{Name: "new-gateway", Class: "gateway", Role: "gateway", Address: "127.0.0.1:9", PublicKey: []byte(strings.Repeat("k", 32))},
	}})
	requireNoError(t, err)
	problem := gateway.sendRequest("POST /v1/sites", string(body), client.CallIDHeader, "copy").checkProblem(http.StatusConflict, "site")
	checkEqual(t, "final", problem.Final, false)
}

func TestRemovalOfAnUnknownNameStopsItsDelayedEnrollment(t *testing.T) {
	fleet, gateway := startFleet(t)
	for _, name := range []string{"stolen", "s01/stolen"} {
		body, err := json.Marshal(client.Enrollment{Name: "stolen", Class: "display", PublicKey: []byte(strings.Repeat("k", 32))})
		requireNoError(t, err)
		earlierTickets := gateway.getTicketsOfBothSites()
		_, err = fleet.Client.RemoveMember(t.Context(), name)
		checkEqual(t, "status of the removal of "+name, client.GetStatusCode(err), http.StatusNotFound)
		gateway.sendRequest("POST /v1/sites/s01/members", string(body), client.TicketHeader, earlierTickets).
			checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
	}
}
