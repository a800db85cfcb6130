package aio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapListener returns a listener whose TCP connections read and write with raw system calls, which never block on them.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, isTCP := accepted.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &connection{tcp, raw}, nil
		}
	}
	return accepted, err
}

type connection struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var result transferResult
	err := c.raw.Read(func(descriptor uintptr) bool { return result.transferBytes(unix.SYS_READ, descriptor, buffer) })
	if err == nil && result == (transferResult{}) {
		return 0, io.EOF
	}
	return result.byteCount, c.selectError("read", err, result.errno)
}

func (c *connection) Write(data []byte) (int, error) {
	var result transferResult
	err := c.raw.Write(func(descriptor uintptr) bool {
		for result.byteCount < len(data) && result.errno == 0 {
			if !result.transferBytes(unix.SYS_WRITE, descriptor, data[result.byteCount:]) {
				return false
			}
		}
		return true
	})
	return result.byteCount, c.selectError("write", err, result.errno)
}

// selectError returns errno as package net would, or else pollErr.
func (c *connection) selectError(operation string, pollErr error, errno unix.Errno) error {
	if errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

type transferResult struct {
	byteCount int
	errno     unix.Errno
}

// transferBytes adds the result of one read or write. It reports false if the socket is not ready.
func (r *transferResult) transferBytes(trap, descriptor uintptr, data []byte) (isReady bool) {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), maxInlineBytes)))
		switch errno {
		case unix.EINTR:
			continue
		case unix.EAGAIN:
			return false
		case 0:
			r.byteCount += int(count)
		}
		r.errno = errno
		return true
	}
}
