package client

import (
	"context"
	"net/http"
	"time"
)

const healthPath = "/healthz"

// healthMonitor requests healthPath of one gateway on behalf of all of its streams that have infrequent
// heartbeats. A proxy answers pings itself, so only a request shows that the gateway behind it has stopped.
type healthMonitor struct {
	// ctx ends when a request times out, or when no stream is left.
	ctx         context.Context
	cancel      context.CancelFunc
	streamCount int
}

// monitorHealth aborts stream if its gateway stops answering before stop is called.
func (c *Client) monitorHealth(stream *reply) (stop func()) {
	if stream.maxSilence <= silenceTimeout {
		return func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monitor := c.healthMonitors[stream.gatewayIndex]
	if monitor == nil || monitor.ctx.Err() != nil {
		monitor = &healthMonitor{}
		monitor.ctx, monitor.cancel = context.WithCancel(context.Background())
		c.healthMonitors[stream.gatewayIndex] = monitor
		go c.pollHealth(monitor, stream.gatewayIndex, stream.connection.closeTimeout+HeartbeatInterval)
	}
	monitor.streamCount++
	stopAbort := context.AfterFunc(monitor.ctx, stream.cancel)
	return func() {
		stopAbort()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if monitor.streamCount--; monitor.streamCount == 0 {
			monitor.cancel()
		}
	}
}

// pollHealth accepts any response, because a proxy need not forward this path.
func (c *Client) pollHealth(monitor *healthMonitor, gatewayIndex int, timeout time.Duration) {
	probe := &request{method: http.MethodGet, target: healthPath, isMultiplexed: true}
	for sleepUnlessDone(monitor.ctx, HeartbeatInterval); monitor.ctx.Err() == nil; sleepUnlessDone(monitor.ctx, HeartbeatInterval) {
		timer := time.AfterFunc(timeout, monitor.cancel)
		_ = c.sendAttempt(monitor.ctx, &reply{gatewayIndex: gatewayIndex}, probe, nil)
		timer.Stop()
	}
}
