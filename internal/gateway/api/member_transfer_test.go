package api_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api"
	fleetfiles "github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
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

func TestTransferThatHasRemovedItsMemberDoesNotClaimToHaveChangedNothing(t *testing.T) {
	fleet, gateway := startFleet(t)
	tickets := gateway.getTicketsOfBothSites()
	// This outdates the destination's ticket for every name that it lacks.
	_, _ = fleet.Client.RemoveMember(t.Context(), "s01/"+robot1)
	gateway.sendRequest("POST /v1/members/"+robot1+"/transfer", `{"site": "s01", "off_site": true}`, client.TicketHeader, tickets).
		requireStatus(http.StatusConflict)
	_, err := fleet.Client.TransferMember(t.Context(), "s00/"+robot1, client.Transfer{Site: "s01"})
	requireNoError(t, err)
}

func TestSecondCopyOfATransferDoesNotClaimToHaveChangedNothing(t *testing.T) {
	fleet, gateway := startFleet(t)
	tickets := gateway.getTicketsOfBothSites()
	_, _ = fleet.Client.RemoveMember(t.Context(), "s01/"+robot1) // This outdates the destination's ticket.
	for range 2 {
		gateway.sendRequest("POST /v1/members/s00:"+robot1+"/transfer", `{"site": "s01", "off_site": true, "unless_removed": true}`,
			client.TicketHeader, tickets, client.CallIDHeader, "transfer").requireStatus(http.StatusConflict)
	}
}

// relabelingGateway changes a label just before it passes on a removal.
type relabelingGateway struct {
	api.Gateway
	changeLabel func()
}

func (g relabelingGateway) Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	if _, isRemoval := request.Operation.(*protocol.Remove); isRemoval {
		g.changeLabel()
	}
	return g.Gateway.Call(ctx, site, request, handle)
}

func TestTransferKeepsALabelThatChangesBeforeItsRemoval(t *testing.T) {
	fleet, gateway := startFleet(t)
	const gatewayName = "s00-gateway-0000"
	node, err := config.Load(fleetfiles.GetConfigPath(fleet.Directory, gatewayName))
	requireNoError(t, err)
	relabeling := relabelingGateway{Gateway: fleet.GetDaemon(gatewayName), changeLabel: func() {
		gateway.sendRequest("PATCH /v1/members/"+robot1, `{"labels": {"recall": "yes"}}`, client.TicketHeader, gateway.getTicketsOfBothSites()).
			requireStatus(http.StatusOK)
	}}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go func() {
		_ = api.ServeListener(t.Context(), listener, relabeling, node, slog.New(slog.DiscardHandler))
	}()
	transferring, err := client.New(client.Config{Addresses: []string{"http://" + listener.Addr().String()}, Token: fleet.AdminToken})
	requireNoError(t, err)
	defer transferring.Close()
	member, err := transferring.TransferMember(t.Context(), robot1, client.Transfer{Site: "s01", OffSite: true})
	requireNoError(t, err)
	checkEqual(t, "label", member.Labels["recall"], "yes")
}
