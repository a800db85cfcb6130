package aio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connectThroughWrappedListener(t *testing.T) (server net.Conn, client *net.TCPConn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	client, err = net.DialTCP("tcp", nil, inner.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	server, err = WrapListener(inner).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Close(), client.Close() })
	return server, client
}

func TestWrappedConnectionEchoesMoreThanItsBuffersHold(t *testing.T) {
	server, client := connectThroughWrappedListener(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	results := make(chan error, 1)
	go func() {
		received, readErr := io.ReadAll(server)
		_, writeErr := server.Write(received)
		results <- errors.Join(readErr, writeErr, server.Close())
	}()
	_, err := client.Write(expected)
	writeErr := errors.Join(err, client.CloseWrite())
	actual, err := io.ReadAll(client)
	if err := errors.Join(err, writeErr, <-results); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the echo has %d bytes and the error %v, expected the same %d bytes", len(actual), err, len(expected))
	}
}

func TestWrappedConnectionReportsTimeoutsAndResets(t *testing.T) {
	server, client := connectThroughWrappedListener(t)
	buffer := make([]byte, 1)
	_ = server.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := server.Read(buffer); !os.IsTimeout(err) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read returned %v, expected a timeout", err)
	}
	if err := errors.Join(server.SetReadDeadline(time.Time{}), client.SetLinger(0), client.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read returned %v, expected ECONNRESET", err)
	}
	if _, err := server.Write(buffer); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Write returned %v, expected EPIPE", err)
	}
}
