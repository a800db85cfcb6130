package kernwick_test

import (
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestLateCursorEndsTheClearanceOfItsGap(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, "{zone_state: false}")
	gateways, _ := fleet.ServeAPI()
	node := openNode(t, fleet)
	missed := fleet.Publish(ledger.Publish{Priority: message.Safety, Subject: fleettest.Zone}, nil).String()
	getClearance := func() *client.Clearance {
		clearance, err := gateways.GetClearance(fleet.Context, missed, fleettest.Zone, client.LevelDelivered)
		fleettest.RequireSuccess(t, err)
		return clearance
	}
	fleet.WaitUntil("the zone is clear", func() bool { return getClearance().Clear })
	var cursor kernwick.Cursor
	fleettest.RequireSuccess(t, cursor.UnmarshalText([]byte(missed+":1")))
	subscribe(t, node, cursor)
	fleet.WaitUntil("the robot blocks the zone as refused", func() bool {
		blocking := getClearance().Blocking
		return len(blocking) == 1 && blocking[0].Cause == string(ledger.CauseRefused)
	})
}
