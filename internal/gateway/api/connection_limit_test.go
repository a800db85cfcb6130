package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

type namedConnection struct {
	net.Conn
	name        string
	closedNames *[]string
}

func (c namedConnection) Close() error {
	*c.closedNames = append(*c.closedNames, c.name)
	return nil
}

func TestFullConnectionTableClosesAnonymousThenIdleThenNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &connectionTable{maxCount: 3, entries: map[net.Conn]*connectionEntry{}}
		var closedNames []string
		openConnection := func(name string, isAuthorized bool, state http.ConnState) {
			connection := namedConnection{name: name, closedNames: &closedNames}
			if ctx := table.addConnection(t.Context(), connection); isAuthorized {
				table.markAuthorized(ctx)
			}
			table.handleStateChange(connection, state)
			synctest.Wait()
		}
		openConnection("ended", true, http.StateClosed)
		openConnection("stream 1", true, http.StateActive)
		openConnection("idle", true, http.StateIdle)
		openConnection("anonymous", false, http.StateIdle)
		for _, name := range []string{"stream 2", "stream 3", "stream 4"} {
			openConnection(name, true, http.StateActive)
		}
		if expected := []string{"anonymous", "idle", "stream 4"}; !slices.Equal(closedNames, expected) {
			t.Errorf("the table closed %q, expected %q", closedNames, expected)
		}
	})
}

func TestIdleConnectionsLeaveAQuarterOfTheTableToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &connectionTable{maxCount: 12, entries: map[net.Conn]*connectionEntry{}}
		var closedNames []string
		for index := range table.maxCount {
			connection := namedConnection{name: fmt.Sprint("idle ", index), closedNames: &closedNames}
			table.markAuthorized(table.addConnection(t.Context(), connection))
			table.handleStateChange(connection, http.StateIdle)
		}
		for index := range 5 {
			table.addConnection(t.Context(), namedConnection{name: fmt.Sprint("new ", index), closedNames: &closedNames})
			synctest.Wait()
		}
		if expected := []string{"idle 0", "idle 1", "idle 2", "new 0", "new 1"}; !slices.Equal(closedNames, expected) {
			t.Errorf("the table closed %q, expected %q", closedNames, expected)
		}
	})
}

// pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l *pipeListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		err = net.ErrClosed
	}
	return connection, err
}

func (l *pipeListener) Close() error { return nil }

func TestRejectedRequestWithASilentBodyIsAnswered(t *testing.T) {
	handler := newServer(nil, &config.Node{Credentials: identity.Credentials{}}, nil).buildHandler()
	synctest.Test(t, func(t *testing.T) {
		caller, accepted := net.Pipe()
		defer caller.Close()
		_ = http.Serve(&pipeListener{connection: accepted}, handler)
		_ = caller.SetDeadline(time.Now().Add(2 * uploadBaseTimeout))
		_, _ = io.WriteString(caller, "POST /unknown HTTP/1.1\r\nHost: gateway\r\nContent-Length: 100\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(caller), nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		time.Sleep(time.Minute) // The server lingers before it closes the connection.
	})
}
