//go:build !linux

package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// minReadTimeout lets a Receive with a past deadline read what has already arrived.
const minReadTimeout = 50 * time.Microsecond

// Socket is a UDP socket that implements daemon.Transport, with one system call per datagram.
type Socket struct {
	connection  *net.UDPConn
	bufferBytes uint64
	slot        []byte
	received    [1]datagram.Datagram
	isWoken     atomic.Bool
}

// Listen opens a socket.
func Listen(config Config) (*Socket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(config.Address))
	if err != nil {
		return nil, fmt.Errorf("listen on UDP address %s: %w", config.Address, err)
	}
	socket := &Socket{connection: connection, bufferBytes: config.BufferBytes, slot: make([]byte, config.computeSlotBytes())}
	// These systems refuse a size above their limit instead of reducing it.
	for socket.bufferBytes > 0 && connection.SetReadBuffer(int(socket.bufferBytes*kernelBytesPerUsableByte)) != nil {
		socket.bufferBytes /= 2
	}
	return socket, nil
}

// Address returns the local address, with the port that the kernel selected.
func (s *Socket) Address() netip.AddrPort { return s.connection.LocalAddr().(*net.UDPAddr).AddrPort() }

// BufferBytes returns Config.BufferBytes, or less if the kernel limits the buffer.
func (s *Socket) BufferBytes() uint64 { return s.bufferBytes }

// Receive blocks until a datagram arrives, Wake is called, or the deadline
// passes; the zero deadline never does. The result is valid until the next Receive.
func (s *Socket) Receive(deadline time.Time) ([]datagram.Datagram, error) {
	earliest := time.Now().Add(minReadTimeout)
	if !deadline.IsZero() && deadline.Before(earliest) {
		deadline = earliest
	}
	_ = s.connection.SetReadDeadline(deadline) // It fails only after Close, which the read reports.
	if s.isWoken.Swap(false) {
		_ = s.connection.SetReadDeadline(earliest)
	}
	length, source, err := s.connection.ReadFromUDPAddrPort(s.slot)
	switch {
	case errors.Is(err, net.ErrClosed):
		return nil, net.ErrClosed
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.isWoken.Store(false)
		return nil, nil
	case err != nil || length == len(s.slot): // An ICMP error, or a truncated datagram.
		return nil, nil
	}
	s.received[0] = datagram.Datagram{Address: netip.AddrPortFrom(source.Addr().Unmap(), source.Port()), Data: s.slot[:length]}
	return s.received[:], nil
}

// Sleep returns at once, because this socket cannot wait without listening.
func (s *Socket) Sleep(time.Time) {}

// Send sends the datagrams, and drops those that the kernel refuses.
func (s *Socket) Send(datagrams []datagram.Datagram) {
	for _, outgoing := range datagrams {
		_, _ = s.connection.WriteToUDPAddrPort(outgoing.Data, outgoing.Address)
	}
}

// Wake makes the current Receive return, or else the next one.
func (s *Socket) Wake() {
	s.isWoken.Store(true)
	_ = s.connection.SetReadDeadline(expiredDeadline)
}

// Close closes the socket. A concurrent Receive returns net.ErrClosed.
func (s *Socket) Close() error { return s.connection.Close() }
