package mqttbridge

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// serveReleasedAPI gives the bridge a socket that, like that of 0.4.0, has no membership and no committed ranges.
func (f *fixture) serveReleasedAPI() {
	nodePath, mux := f.config.SocketPath, http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", "localhost"
		},
		Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", nodePath)
		}},
		FlushInterval: -1,
	})
	mux.Handle("/v1/commit/{site}/{name}", http.NotFoundHandler())
	mux.HandleFunc("/v1/health", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(local.Health{Name: f.node.Name(), Site: f.node.Site()})
	})
	f.config.SocketPath = filepath.Join(filepath.Dir(nodePath), "proxy")
	listener, err := net.Listen("unix", f.config.SocketPath)
	fleettest.RequireSuccess(f.t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux}}
	server.Start()
	f.t.Cleanup(server.Close)
}

func TestBridgeForwardsTheEntriesOfAReleasedNode(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.serveReleasedAPI()
	robot, _, last := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil), f.Publish(protocol.Publish{}, nil)
	defer f.startBridge()()
	robot.consumeThrough(storedCursors{}, last)
	f.WaitUntilApplied(last)
}
