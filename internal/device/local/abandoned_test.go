package local

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// closeReportingListener sends to connectionClosed when the server closes a connection.
type closeReportingListener struct {
	net.Listener
	connectionClosed chan struct{}
}

type closeReportingConnection struct {
	*net.UnixConn
	closed chan<- struct{}
}

func (l closeReportingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return closeReportingConnection{connection.(*net.UnixConn), l.connectionClosed}, nil
}

func (c closeReportingConnection) Close() error {
	select {
	case c.closed <- struct{}{}:
	default:
	}
	return c.UnixConn.Close()
}

// serveQueuedRequest sends a request that waits in the socket, as it does while the node is paused, and then serves it.
func serveQueuedRequest(t *testing.T, fleet *fleettest.Fleet, node Node, requestLine, body string, finishRequest func(*net.UnixConn) error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "socket")
	listener, err := net.Listen("unix", path)
	fleettest.RequireSuccess(t, err)
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	fleettest.RequireSuccess(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", requestLine, len(body), body)
	fleettest.RequireSuccess(t, cmp.Or(err, finishRequest(connection)))
	reporting := closeReportingListener{listener, make(chan struct{}, 1)}
	stop := fleet.RunInBackground(func(ctx context.Context) error { return NewServer(node, NewDecoders(ctx)).Serve(ctx, reporting) })
	<-reporting.connectionClosed
	stop()
}

func openDevice(t *testing.T) (*fleettest.Fleet, Node) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node, err := OpenNode(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)))
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = node.Close() })
	return fleet, node
}

// A client that has given up may already have read the earlier commit, and resumed from it.
func TestCommitIsDroppedIfItsClientHasClosedTheConnection(t *testing.T) {
	fleet, node := openDevice(t)
	for _, test := range []struct {
		finishRequest func(*net.UnixConn) error
		expectedState string
	}{{(*net.UnixConn).Close, ""}, {(*net.UnixConn).CloseWrite, "new"}} {
		serveQueuedRequest(t, fleet, node, "PUT /v1/commit", `{"cursor": "", "state": "bmV3"}`, test.finishRequest)
		if _, state := node.Committed(); string(state) != test.expectedState {
			t.Errorf("state is %q, expected %q", state, test.expectedState)
		}
	}
}

func TestSubscriptionOfAClosedConnectionReplacesNoOther(t *testing.T) {
	fleet, node := openDevice(t)
	live, err := node.Subscribe(kernwick.Cursor{})
	fleettest.RequireSuccess(t, err)
	serveQueuedRequest(t, fleet, node, "POST /v1/subscribe", "{}", (*net.UnixConn).Close)
	fleet.Publish(protocol.Publish{}, nil)
	_, err = live.Next(fleet.Context)
	fleettest.RequireSuccess(t, err)
}
