package kernwick_test

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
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

func TestMessageInTheGapOfALateCursorIsNotDelivered(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	missed, node := fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	fleet.WaitUntilResolved(missed)
	requireNeverApplied(t, fleet, node, parseCursor(t, missed.String()+":1"), missed)
	var symptom error
	if fleet.GetPeer(missed).State == ledger.PeerDelivered {
		symptom = errors.New("a message that the program got only as a gap is delivered")
	}
	knownbug.ExpectFailure(t, "K5", symptom)
}
