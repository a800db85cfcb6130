package api_test

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestTransferDoesNotEndAParking(t *testing.T) {
	fleet, gateway := startFleet(t)
	transferRobot := func() response {
		return gateway.sendRequest("POST /v1/members/"+robot1+"/transfer", `{"site": "s01", "zones": ["z01"], "off_site": true}`,
			client.TicketHeader, gateway.getTicketsOfBothSites())
	}
	_, err := fleet.Client.ParkMember(t.Context(), robot1, "repair")
	requireNoError(t, err)
	transferRobot().checkProblem(http.StatusConflict, "name")
	_, err = fleet.Client.UnparkMember(t.Context(), robot1)
	requireNoError(t, err)
	transferRobot().requireStatus(http.StatusOK)
}
