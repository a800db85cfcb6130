package daemon

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// Transport exchanges datagrams with the network. *udp.Socket implements it.
type Transport interface {
	// Receive blocks until datagrams arrive, Wake is called, or the deadline
	// passes; the zero deadline never does. With a deadline in the past it
	// returns the datagrams that have already arrived. The result is valid until
	// the next Receive. Only one goroutine calls it. An error is final.
	Receive(deadline time.Time) ([]datagram.Datagram, error)
	// Sleep blocks until Wake is called or the deadline passes, and leaves arriving
	// datagrams in the socket. It may return early. The goroutine of Receive calls it.
	Sleep(deadline time.Time)
	// Send never blocks and retains nothing. It drops what it cannot send. Calls
	// are serialized, but may overlap a Receive.
	Send(datagrams []datagram.Datagram)
	// Wake makes the current Receive or Sleep return, or else the next one. Any goroutine may call it.
	Wake()
	// Close makes Receive return an error.
	Close() error
}
