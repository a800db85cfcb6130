package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

// socketBacklog keeps a stall in effect for one socket until the server has read what was queued there,
// which takes any time behind other requests. stallMonitor.mutex guards it.
type socketBacklog struct {
	hasUnreadInput func() bool
	// stalledAt precedes the arrival of each request that a stall may have delayed in the socket, or is 0.
	stalledAt monotonic.Time
	// drainedAt is when the socket was first empty since stalledAt was set, or 0. drainedTickCount counts the ticks since.
	drainedAt        monotonic.Time
	drainedTickCount int
	// isStalledAgain means that one of those ticks followed a stall.
	isStalledAgain bool
}

// recordTick takes the start of a recent stall, or 0. now must precede the call.
func (b *socketBacklog) recordTick(now, stalledAt monotonic.Time) {
	b.stalledAt = cmp.Or(b.stalledAt, stalledAt)
	switch {
	case b.stalledAt == 0:
	case b.drainedAt == 0:
		if !b.hasUnreadInput() {
			b.drainedAt, b.drainedTickCount, b.isStalledAgain = now, 0, false
		}
	default:
		b.drainedTickCount, b.isStalledAgain = b.drainedTickCount+1, b.isStalledAgain || stalledAt != 0
		if b.drainedTickCount < stallTickCount {
			return
		}
		// The handler of each request from before drainedAt has started.
		if b.stalledAt = 0; b.isStalledAgain {
			b.stalledAt = b.drainedAt
		}
		b.drainedAt = 0
	}
}

// pollSocket reports whether socket has bytes to read or connections to accept. It assumes so after an error.
func pollSocket(socket syscall.Conn) (hasInput bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			readyCount, pollErr := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			hasInput = pollErr != nil || readyCount > 0
		})
	}
	return err != nil || hasInput
}

// addSocket monitors a listener, or a connection that inherits the backlog of its listener.
func (m *stallMonitor) addSocket(socket any, listener *socketBacklog) *socketBacklog {
	pollable, isPollable := socket.(syscall.Conn)
	backlog := &socketBacklog{hasUnreadInput: func() bool { return isPollable && pollSocket(pollable) }}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if listener != nil {
		backlog.stalledAt = listener.stalledAt
	}
	if m.sockets == nil {
		m.sockets = map[*socketBacklog]struct{}{}
	}
	m.sockets[backlog] = struct{}{}
	return backlog
}

func (m *stallMonitor) removeSocket(backlog *socketBacklog) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.sockets, backlog)
}

// monitorListener is aio.WrapListener for a server whose ConnContext is addSocketBacklog.
func (m *stallMonitor) monitorListener(listener net.Listener) net.Listener {
	return &monitoredListener{Listener: aio.WrapListener(listener), monitor: m, backlog: m.addSocket(listener, nil)}
}

type monitoredListener struct {
	net.Listener
	monitor *stallMonitor
	backlog *socketBacklog
}

func (l *monitoredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &monitoredConnection{Conn: accepted, monitor: l.monitor, backlog: l.monitor.addSocket(accepted, l.backlog)}, nil
}

type monitoredConnection struct {
	net.Conn
	monitor *stallMonitor
	backlog *socketBacklog
}

func (c *monitoredConnection) Close() error {
	c.monitor.removeSocket(c.backlog)
	return c.Conn.Close()
}

// CloseWrite lets package http deliver a rejection before it closes a connection with an unread body.
func (c *monitoredConnection) CloseWrite() error {
	if tcp, isTCP := c.Conn.(interface{ CloseWrite() error }); isTCP {
		return tcp.CloseWrite()
	}
	return nil
}

// socketBacklogKey is the context key of a connection's *socketBacklog.
type socketBacklogKey struct{}

func addSocketBacklog(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, socketBacklogKey{}, connection.(*monitoredConnection).backlog)
}
