package local

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestPositionOfAFrameStatesNoEarlierFrameAsHandled(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	body, err := sendJSON(fleet.Context, client, http.MethodPost, "/v1/subscribe", subscribeBody{})
	fleettest.RequireSuccess(t, err)
	defer body.Close()
	var frame Description
	frames, ignored, later := json.NewDecoder(body), fleet.Publish(ledger.Publish{}, nil), fleet.Publish(ledger.Publish{}, nil)
	for range 2 {
		fleettest.RequireSuccess(t, frames.Decode(&frame))
	}
	if expected := ignored.String() + ":skipped," + later.String(); frame.Position != expected {
		t.Errorf("position = %s, expected %s", frame.Position, expected)
	}
	commit := map[string]string{"cursor": frame.Position}
	if err := putJSON(fleet.Context, client, "/v1/release", commit); err == nil || !strings.Contains(err.Error(), "ID:skipped") {
		t.Errorf("a release gave the error %v, expected one that names its replacement", err)
	}
	fleettest.RequireSuccess(t, putJSON(fleet.Context, client, "/v1/commit", commit))
	fleet.WaitUntilApplied(later)
	if peer := fleet.GetPeer(ignored); peer.State != ledger.PeerDelivered || peer.Applied {
		t.Errorf("the ignored message has the state %+v", peer)
	}
}
