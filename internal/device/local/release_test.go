package local

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestFrameAfterAReleaseHasItInItsPosition(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	body, err := sendJSON(fleet.Context, client, http.MethodPost, "/v1/subscribe", subscribeBody{})
	fleettest.RequireSuccess(t, err)
	defer body.Close()
	var frame Description
	frames, released := json.NewDecoder(body), fleet.Publish(ledger.Publish{}, nil)
	fleettest.RequireSuccess(t, frames.Decode(&frame))
	fleettest.RequireSuccess(t, client.Release(fleet.Context, kernwick.NewCursor(frame.ID)))
	later := fleet.Publish(ledger.Publish{}, nil)
	fleettest.RequireSuccess(t, frames.Decode(&frame))
	if expected := released.String() + ":released," + later.String() + ":handled"; frame.Position != expected {
		t.Errorf("position = %s, expected %s", frame.Position, expected)
	}
}
