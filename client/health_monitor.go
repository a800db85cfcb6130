package client

import (
	"context"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

const healthPath = "/healthz"

// healthMonitor requests healthPath of one gateway on behalf of all of its streams that have infrequent
// heartbeats. A proxy answers pings itself, so only a request shows that the gateway behind it has stopped.
type healthMonitor struct {
	cancel  context.CancelFunc
	streams map[*streamReader]struct{}
}

// monitorHealth aborts stream if its gateway stops answering before stop is called.
func (c *Client) monitorHealth(stream *streamReader) (stop func()) {
	if stream.reply.maxSilence <= silenceTimeout {
		return func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	gatewayIndex := stream.reply.gatewayIndex
	monitor := c.routes[gatewayIndex].healthMonitor
	if monitor == nil || len(monitor.streams) == 0 {
		ctx, cancel := context.WithCancel(context.Background())
		monitor = &healthMonitor{cancel: cancel, streams: map[*streamReader]struct{}{}}
		c.routes[gatewayIndex].healthMonitor = monitor
		timeout := hedge.PingInterval + c.failoverDelay
		if connection := stream.reply.connection; connection != nil {
			timeout = connection.closeTimeout
		}
		go c.pollHealth(ctx, monitor, gatewayIndex, timeout+HeartbeatInterval)
	}
	monitor.streams[stream] = struct{}{}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if delete(monitor.streams, stream); len(monitor.streams) == 0 {
			monitor.cancel()
		}
	}
}

// pollHealth accepts any response, because a proxy need not forward this path. It has its own connection, where no events queue ahead of it.
func (c *Client) pollHealth(ctx context.Context, monitor *healthMonitor, gatewayIndex int, timeout time.Duration) {
	probe := &request{method: http.MethodGet, target: healthPath}
	for sleepUnlessDone(ctx, HeartbeatInterval); ctx.Err() == nil; sleepUnlessDone(ctx, HeartbeatInterval) {
		probeContext, cancel := context.WithTimeout(ctx, timeout)
		if c.sendAttempt(probeContext, &reply{gatewayIndex: gatewayIndex}, probe, nil) != nil && probeContext.Err() != nil {
			c.abortSilentStreams(monitor)
		}
		cancel()
	}
}

// abortSilentStreams keeps a stream that receives bytes, since those may be what delays the answer.
func (c *Client) abortSilentStreams(monitor *healthMonitor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for stream := range monitor.streams {
		if startedAt := stream.readStartedAt.Load(); startedAt != nil && time.Since(*startedAt) >= silenceTimeout {
			stream.reply.cancel()
		}
	}
}
