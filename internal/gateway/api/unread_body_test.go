package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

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
