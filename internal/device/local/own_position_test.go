package local

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// startPositionServer returns a function that sends PUT /v1/position to the socket of a robot of robotClass, once that has its key.
func startPositionServer(t *testing.T, robotClass string) (*fleettest.Fleet, func(body string) (int, positionAnswer)) {
	path, fleet := filepath.Join(t.TempDir(), "socket"), fleettest.StartRobotWith(t, robotClass)
	serveDevice(t, fleet, path)
	client := NewClient(path)
	t.Cleanup(func() { client.Close() })
	fleet.CloseZone("door", protocol.ZonePayload{})
	fleet.WaitUntil("the robot has confirmed", func() bool { return fleet.GetZoneClearance(protocol.LevelDelivered).Clear })
	return fleet, func(body string) (status int, answer positionAnswer) {
		request, _ := http.NewRequestWithContext(fleet.Context, http.MethodPut, "http://localhost/v1/position", strings.NewReader(body))
		response, err := client.http.Do(request)
		fleettest.RequireSuccess(t, err)
		fleettest.RequireSuccess(t, json.NewDecoder(response.Body).Decode(&answer))
		fleettest.RequireSuccess(t, response.Body.Close())
		return response.StatusCode, answer
	}
}

func TestSocketReportsThePositionOrNamesTheCause(t *testing.T) {
	t.Parallel()
	fleet, putPosition := startPositionServer(t, "{zone_state: true, reports_position: true}")
	for _, test := range []struct {
		body           string
		expectedStatus int
		expectedDetail string
	}{
		{`{"as_of": TICKET, "zones": [ZONE], "ttl": "1m", "lookahead": "3.1s"}`, 200, ""},
		{`{"zones": [ZONE]}`, 400, "as_of is required"},
		{`{"as_of": TICKET, "zone": ZONE}`, 400, `unknown field "zone"`},
		{`{"as_of": TICKET, "zones": [ZONE], "ttl": "0s"}`, 400, "positive duration"},
		{`{"as_of": TICKET, "zones": [ZONE], "lookahead": "-1s"}`, 400, "lookahead -1s"},
		{`{"as_of": TICKET, "zones": [ZONE], "lookahead": "3"}`, 400, `lookahead "3"`},
		{`{"as_of": TICKET, "zones": [ZONE], "ttl": "61s"}`, 409, "ttl 1m1s"},
		{`{"as_of": TICKET, "zones": ["undeclared"]}`, 409, "undeclared"},
		{`{"as_of": "17", "zones": [ZONE]}`, 409, "not a ticket"},
		{`{"as_of": TICKET, "zones": []}`, 200, ""},
	} {
		_, ticket := putPosition("")
		status, answer := putPosition(strings.NewReplacer("TICKET", `"`+ticket.LedgerTime+`"`, "ZONE", `"`+fleettest.Zone+`"`).Replace(test.body))
		if status != test.expectedStatus || !strings.Contains(answer.Detail, test.expectedDetail) || status == http.StatusOK && answer.LedgerTime == "" {
			t.Errorf("%s gives %d %+v, expected %d %q", test.body, status, answer, test.expectedStatus, test.expectedDetail)
		}
	}
	if clearance := fleet.GetZoneClearance(protocol.LevelDelivered); len(clearance.Blocking) != 1 || clearance.Blocking[0].Cause != protocol.CauseUnknownPosition {
		t.Errorf("clearance after a report without zones = %+v, expected the cause unknown_position", clearance)
	}
}

func TestSocketRefusesThePositionOfAnUndeclaredClass(t *testing.T) {
	t.Parallel()
	_, putPosition := startPositionServer(t, "{zone_state: true}")
	_, ticket := putPosition("")
	status, answer := putPosition(fmt.Sprintf(`{"as_of": %q, "zones": [%q]}`, ticket.LedgerTime, fleettest.Zone))
	if status != http.StatusConflict || !strings.Contains(answer.Detail, "--reports-position") {
		t.Errorf("the report gives %d %+v, expected 409 and the flag that allows it", status, answer)
	}
}
