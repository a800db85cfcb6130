package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// pipeListener accepts in-memory connections, on which the clock of a synctest bubble can advance.
type pipeListener struct {
	connections chan net.Conn
	done        <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// startGateways returns a client with one address for each handler. Call it in a synctest bubble:
// the number of copies of a request depends on time, so in real time it would depend on the machine's load.
func startGateways(t *testing.T, handlers ...http.HandlerFunc) *Client {
	// Time stops when the bubble's cleanups end, so handlers that sleep must return before that.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	var config Config
	listeners := map[string]pipeListener{}
	for index, handler := range handlers {
		address := fmt.Sprintf("127.0.0.1:%d", index+1)
		config.Addresses = append(config.Addresses, address)
		listener := pipeListener{make(chan net.Conn), t.Context().Done()}
		listeners[address] = listener
		server := &http.Server{Handler: answerAsGateway(handler), Protocols: new(http.Protocols)}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	client, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	client.readClock = func() monotonic.Time { return monotonic.Time(time.Since(client.createdAt)) }
	client.dial = func(_ context.Context, _, address string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		select {
		case listeners[address].connections <- serverEnd:
			return clientEnd, nil
		case <-listeners[address].done: // The dial of an abandoned attempt can outlive the test.
			return nil, net.ErrClosed
		}
	}
	return withLastingTicket(client)
}

// startVirtualGateways returns a client of three gateways that all run handler.
func startVirtualGateways(t *testing.T, handler http.HandlerFunc) *Client {
	return startGateways(t, handler, handler, handler)
}

// withLastingTicket spares the gateways of a test the request for a ticket of site s00.
func withLastingTicket(client *Client) *Client {
	client.tickets.storeTicket("s00~test", monotonic.Never)
	return client
}

// answerAsGateway marks the responses of handler as a gateway does.
func answerAsGateway(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(AnswerToHeader, request.Header.Get(RequestIDHeader))
		handler(writer, request)
	}
}

func staySilent(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func respondWith(statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}
}

func sendThenStaySilent(events string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, events)
		_ = http.NewResponseController(writer).Flush()
		staySilent(writer, request)
	}
}
