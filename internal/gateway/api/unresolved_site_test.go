package api_test

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestEventStreamStaysOpenWhileASiteIsUnresolved(t *testing.T) {
	fleet := apitest.StartFleet(t)
	gateways := []string{"s01-gateway-0000", "s01-gateway-0001", "s01-gateway-0002"}
	for _, name := range gateways {
		fleet.StopNode(name)
	}
	// followMessage calls change after the first event, and describes the last one and the final status.
	followMessage := func(change func(id string)) string {
		status, err := fleet.Client.Publish(t.Context(), client.Publication{Sender: "s00/closures", To: "site=s01,zone=z01"})
		if err != nil {
			t.Fatal(err)
		}
		var last *client.Progress
		for event, err := range fleet.Client.WatchPeers(t.Context(), status.ID, client.WatchOptions{}) {
			if err != nil {
				t.Fatal(err)
			}
			if last == nil {
				checkEqual(t, "first event", fmt.Sprint(event.Progress), "&{pending 0 [s01]}")
				change(status.ID)
			}
			if event.Progress != nil {
				last = event.Progress
			}
		}
		if status, err = fleet.Client.GetStatus(t.Context(), status.ID, ""); err != nil {
			t.Fatal(err)
		}
		return fmt.Sprintf("%v %d %v %s", last, status.Required.Delivered, status.UnresolvedSites, status.Cause)
	}
	expired := followMessage(func(id string) {
		if _, err := fleet.Client.Expire(t.Context(), id); err != nil {
			t.Fatal(err)
		}
	})
	checkEqual(t, "end after the expiry", expired, "&{failed 0 [s01]} 0 [s01] expired_unresolved")
	resolved := followMessage(func(string) {
		for _, name := range gateways {
			fleet.StartNode(name)
		}
	})
	checkEqual(t, "end after the site's return", resolved, "&{complete 0 []} 1 [] ")
}
