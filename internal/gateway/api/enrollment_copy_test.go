package api_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestCopyOfAnEnrollmentSucceedsAfterARemovalOrATransfer(t *testing.T) {
	running, gateway := startFleet(t)
	for routeIndex, route := range []struct {
		requestLine, bodyFormat string
		conflictStatus          int
	}{
		{"POST /v1/sites/s00/members/batch", `{"members": [%s]}`, http.StatusUnprocessableEntity},
		{"POST /v1/sites/s00/members", "%s", http.StatusConflict},
	} {
		for _, isTransfer := range []bool{false, true} {
			name := fmt.Sprintf("scanner-%d-%t", routeIndex, isTransfer)
			body := fmt.Sprintf(route.bodyFormat, fmt.Sprintf(`{"name": %q, "class": "scanner", "public_key": %q}`, name, base64.StdEncoding.EncodeToString(make([]byte, 32))))
			callHeaders := []string{client.CallIDHeader, name, client.TicketHeader, gateway.getTicket("s00")}
			gateway.sendRequest(route.requestLine, body, callHeaders...).requireStatus(http.StatusOK)
			var expectedSites, sites []string
			if isTransfer {
				expectedSites = []string{"s01"}
				gateway.sendWithTicket("POST /v1/members/"+name+"/transfer", `{"site": "s01"}`).requireStatus(http.StatusOK)
				gateway.sendRequest(route.requestLine, body, client.CallIDHeader, "other-"+name).requireStatus(route.conflictStatus)
			} else {
				gateway.sendRequest("DELETE /v1/members/"+name, "").requireStatus(http.StatusOK)
			}
			gateway.sendRequest(route.requestLine, body, callHeaders...).requireStatus(http.StatusOK)
			list, err := running.Client.ListMembers(t.Context(), "name="+name)
			requireNoError(t, err)
			for _, member := range list.Members {
				sites = append(sites, member.Site)
			}
			checkEqual(t, "sites of "+name, sites, expectedSites)
		}
	}
}
