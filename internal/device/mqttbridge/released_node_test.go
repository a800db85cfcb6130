package mqttbridge

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestNodeWithoutZonesIsForwarded(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	nodePath, proxy, mux := f.config.SocketPath, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "localhost"}), http.NewServeMux()
	proxy.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", nodePath) }}
	mux.Handle("/", proxy)
	mux.Handle("/v1/zones", http.NotFoundHandler())
	f.config.SocketPath += "2"
	listener, err := local.Listen(f.config.SocketPath)
	fleettest.RequireSuccess(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux}}
	server.Start()
	t.Cleanup(server.Close)
	id, robot := f.Publish(ledger.Publish{}, nil), f.connectConsumer("#")
	defer f.startBridge()()
	robot.acknowledgeEntries(id)
	f.WaitUntilApplied(id)
}
