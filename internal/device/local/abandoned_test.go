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

// A client that has given up may already have read the earlier commit, and resumed from it.
func TestCommitIsDroppedIfItsClientHasClosedTheConnection(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node, err := kernwick.Open(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)))
	fleettest.RequireSuccess(t, err)
	defer node.Close()
	for _, test := range []struct {
		finishRequest func(*net.UnixConn) error
		expectedState string
	}{{(*net.UnixConn).Close, ""}, {(*net.UnixConn).CloseWrite, "new"}} {
		path := filepath.Join(t.TempDir(), "socket")
		listener, err := net.Listen("unix", path)
		fleettest.RequireSuccess(t, err)
		// The request waits in the socket, as it does while the node is paused.
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
		fleettest.RequireSuccess(t, err)
		const body = `{"cursor": "", "state": "bmV3"}`
		_, err = fmt.Fprintf(connection, "PUT /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		fleettest.RequireSuccess(t, cmp.Or(err, test.finishRequest(connection)))

		reporting := closeReportingListener{listener, make(chan struct{}, 1)}
		stop := fleet.RunInBackground(func(ctx context.Context) error { return NewServer(node, NewDecoders(ctx)).Serve(ctx, reporting) })
		<-reporting.connectionClosed
		stop()
		_ = connection.Close()
		if _, state := node.Committed(); string(state) != test.expectedState {
			t.Errorf("state is %q, expected %q", state, test.expectedState)
		}
	}
}
