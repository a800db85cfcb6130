package main

import (
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestGatewayReinstalledFromTheFleetDirectoryKnowsAnAddedSite(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, fleetWithClassSettings))
	o.addSite("s01", "")
	o.addSite("s02", "")
	for _, name := range []string{"s00-gateway-0000", "s01-gateway-0000", "s02-gateway-0000"} {
		if rosters := o.loadNode(name).Rosters; len(rosters) != 3 || roster.FindSite("s02", rosters) == nil {
			t.Errorf("the rosters file of %s has %d sites, expected s00, s01 and s02", name, len(rosters))
		}
	}
}
