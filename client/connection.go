package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// streamConnection is a connection of the stream transport that notices when the gateway falls silent.
// The transport's pings keep a healthy one from being idle, so thousands of streams need no frequent heartbeats.
type streamConnection struct {
	net.Conn
	silenceTimeout time.Duration
	// closeTimer closes the connection after closeTimeout without a byte.
	closeTimer   *time.Timer
	closeTimeout time.Duration
	// checkPreface, if set, gets the first byte that is read.
	checkPreface func(firstByte byte) error

	mutex    sync.Mutex
	silence  silence
	isClosed bool
}

// silence is the current or next silence of a connection.
type silence struct {
	// timer cancels start, and the next byte after that cancels end.
	start, end context.Context
	timer      *time.Timer
	cancelEnd  context.CancelFunc
}

func newSilence(timeout time.Duration) silence {
	start, cancelStart := context.WithCancel(context.Background())
	end, cancelEnd := context.WithCancel(context.Background())
	return silence{start: start, end: end, timer: time.AfterFunc(timeout, cancelStart), cancelEnd: cancelEnd}
}

func (c *Client) dialStreamConnection(ctx context.Context, network, address string) (*streamConnection, error) {
	startedAt := time.Now()
	connection, err := c.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// The dial took a round trip, as each ping does.
	roundTrip := time.Since(startedAt)
	timeout, closeTimeout := hedge.ComputeSilenceTimeout(c.failoverDelay)+roundTrip, hedge.PingInterval+c.failoverDelay+2*roundTrip
	return &streamConnection{
		Conn: connection, silenceTimeout: timeout, silence: newSilence(timeout),
		closeTimeout: closeTimeout, closeTimer: time.AfterFunc(closeTimeout, func() { _ = connection.Close() }),
	}, nil
}

// unwrapStreamConnection returns nil for a connection of the other transport.
func unwrapStreamConnection(connection net.Conn) *streamConnection {
	if outer, isTLS := connection.(*tls.Conn); isTLS {
		return unwrapStreamConnection(outer.NetConn())
	}
	inner, _ := connection.(*streamConnection)
	return inner
}

func (c *streamConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if check := c.checkPreface; check != nil && byteCount > 0 {
		c.checkPreface = nil
		if err = check(buffer[0]); err != nil {
			byteCount = 0
		}
	}
	c.closeTimer.Reset(c.closeTimeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch wasSilent := !c.silence.timer.Stop(); {
	case err != nil:
		c.isClosed = true
		c.closeTimer.Stop()
	case wasSilent:
		c.silence.cancelEnd()
		c.silence = newSilence(c.silenceTimeout)
	default:
		c.silence.timer.Reset(c.silenceTimeout)
	}
	return byteCount, err
}

// getSilence returns a silence that never starts if c is nil, as for a stream over HTTP/1.1, which has no pings.
func (c *streamConnection) getSilence() silence {
	if c == nil {
		return silence{start: context.Background(), end: context.Background()}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.silence
}

func (c *streamConnection) isSilent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isClosed && c.silence.start.Err() != nil
}
