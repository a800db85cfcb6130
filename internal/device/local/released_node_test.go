package local

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestClientCommitsAtANodeThatParsesOnlyBareIDs(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "socket"), kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 2}
	listener, err := Listen(path)
	fleettest.RequireSuccess(t, err)
	var committedCursor atomic.Value
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Cursor string }
		switch {
		case request.URL.Path == zonesPath:
			writer.WriteHeader(http.StatusNotFound)
		case request.Method == http.MethodGet:
			writeJSON(writer, http.StatusOK, Health{Name: "robot", Site: "s"})
		case json.NewDecoder(request.Body).Decode(&body) != nil || strings.Contains(body.Cursor, ":") || !strings.HasSuffix(body.Cursor, id.String()):
			writer.WriteHeader(http.StatusBadRequest)
		default:
			committedCursor.Store(body.Cursor)
		}
	})}}
	server.Start()
	defer server.Close()
	client := NewClient(path)
	defer client.Close()
	var cursor kernwick.Cursor
	cursor.Advance(id)
	fleettest.RequireSuccess(t, client.Commit(t.Context(), cursor))
	if actual := committedCursor.Load(); actual != id.String() {
		t.Errorf("cursor = %v, expected %s", actual, id)
	}
	cursor.Advance(kernwick.ID{Sender: id.Sender, Epoch: 1, Sequence: 1, GapStart: 1, GapExpired: true})
	fleettest.RequireSuccess(t, client.Commit(t.Context(), cursor))
}
