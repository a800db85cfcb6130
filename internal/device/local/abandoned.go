package local

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"
)

// errAbandoned answers a commit or a subscription whose client has closed its connection.
var errAbandoned = errors.New("the client closed the connection before the request was executed")

// connectionKey is the context key of a request's net.Conn.
type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// isAbandoned reports whether the client has closed the connection of request in both directions.
// The request's context shows that only later, and also ends if the client has merely finished sending.
func isAbandoned(request *http.Request) bool {
	connection, hasDescriptor := request.Context().Value(connectionKey{}).(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := connection.SyscallConn()
	if err != nil {
		return true
	}
	polled := make([]unix.PollFd, 1)
	err = raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		for isInterrupted := true; isInterrupted; {
			_, err := unix.Poll(polled, 0)
			isInterrupted = errors.Is(err, unix.EINTR)
		}
	})
	return err != nil || polled[0].Revents&unix.POLLHUP != 0
}
